#pragma once

#include <memory>
#include <span>

#include "common/postgres_runtime.h"
#include "common/units.h"
#include "wal/version.h"

namespace baton::wal {

/// Rebuilds pages from versions. Thread-safe. Records without native redo block the calling thread on a
/// PostgreSQL redo process, which is started on demand, serves one timeline and exits after `idle_timeout`.
class PageRebuilder {
 public:
  explicit PageRebuilder(PostgresRuntime runtime, Duration idle_timeout = 30s);
  ~PageRebuilder();

  /// `versions` are in LSN order, and only the first is not a kRecord. Not for kRelationSize keys.
  /// Returns DataLoss if a record does not fit the page, and Unavailable if a redo process did not reply.
  Status rebuild_page(TimelineId timeline, const PageKey& key, std::span<const Version> versions,
                      std::span<char, kPageSize> page);

  /// Returns whether rebuild_page would use a redo process, and so must not run on an event loop.
  static bool needs_redo_process(const PageKey& key, std::span<const Version> versions);

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace baton::wal
