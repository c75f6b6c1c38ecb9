#pragma once

#include "pageserver/store/view.h"
#include "wal/redo/redo.h"

namespace baton::pageserver {

class PostgresRedo final : public Redo {
 public:
  PostgresRedo(PostgresRuntime runtime, Duration idle_timeout)
      : rebuilder_(std::move(runtime), idle_timeout) {}

  Status rebuild_page(TimelineId timeline, const PageKey& key, std::span<const Version> versions,
                      std::span<char, kPageSize> page) override {
    return rebuilder_.rebuild_page(timeline, key, versions, page);
  }
  [[nodiscard]] bool is_blocking(const PageKey& key, std::span<const Version> versions) const override {
    return wal::PageRebuilder::needs_redo_process(key, versions);
  }

 private:
  wal::PageRebuilder rebuilder_;
};

}  // namespace baton::pageserver
