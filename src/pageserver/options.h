#pragma once

#include "common/units.h"
#include "runtime/settings.h"

namespace baton::pageserver {

/// The role's settings, described in docs/configuration/pageserver.md.
struct Options {
  static Options read(Settings& settings);

  /// 0 selects 80% of the file system.
  uint64_t cache_bytes = 0;
  uint64_t page_cache_bytes = 256 * kMiB;
  uint64_t index_cache_bytes = kGiB;
  uint64_t memtable_bytes = 32 * kMiB;
  uint64_t total_memtable_bytes = 2 * kGiB;
  size_t manifest_history_layer_count = 256;
  size_t manifest_edit_layer_count = 128;
  Duration seal_interval = 30s;
  Duration idle_timeout = 30s;
  Duration deletion_delay = 60s;
  Duration read_wait_timeout = 5s;
  size_t serving_thread_count = 0;
  size_t ingest_thread_count = 0;
  size_t compaction_thread_count = 0;
  std::string postgres_user = "nobody";
};

}  // namespace baton::pageserver
