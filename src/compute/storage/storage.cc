#include "compute/storage/storage.h"

#include <climits>
#include <utility>

#include "compute/log/unlogged_creations.h"
#include "compute/prefetch/prefetch.h"
#include "compute/spec.h"
#include "compute/storage/catalog_preload.h"
#include "compute/storage/file_cache.h"
#include "compute/storage/omitted_files.h"
#include "compute/storage/page_reader.h"
#include "compute/storage/partition_prefetch.h"
#include "compute/storage/replica_redo.h"
#include "compute/storage/shared_state.h"
#include "compute/storage/slru_segments.h"
#include "compute/storage/spill_file.h"
#include "compute/storage/storage_manager.h"
#include "compute/storage/unlogged_relations.h"
// clang-format off
#include "compute/storage/postgres_storage_api.h"
// clang-format on

extern "C" {
#include "access/xact.h"
#include "funcapi.h"
#include "utils/builtins.h"
}

namespace baton::compute {
namespace {

void define_settings() {
  StorageSettings& settings = storage_settings;
  DefineCustomIntVariable("baton.size_cache_entries", "Number of cached relation fork sizes.", nullptr,
                          &settings.size_cache_entries, settings.size_cache_entries, 1, 1 << 24,
                          PGC_POSTMASTER, 0, nullptr, nullptr, nullptr);
  DefineCustomIntVariable("baton.readahead_blocks", "Maximum distance of requests ahead of a scan.", nullptr,
                          &settings.readahead_blocks, settings.readahead_blocks, 0, 1024, PGC_USERSET,
                          GUC_UNIT_BLOCKS, nullptr, nullptr, nullptr);
  DefineCustomIntVariable("baton.cold_read_blocks", "Size of the group that a new compute requests per miss.",
                          nullptr, &settings.cold_read_blocks, settings.cold_read_blocks, 0, 32, PGC_SIGHUP,
                          GUC_UNIT_BLOCKS, nullptr, nullptr, nullptr);
  DefineCustomIntVariable("baton.pageserver_timeout", "Time after which a read without a reply fails.",
                          "0 disables the timeout.", &settings.pageserver_timeout_ms,
                          settings.pageserver_timeout_ms, 0, INT_MAX, PGC_USERSET, GUC_UNIT_MS, nullptr,
                          nullptr, nullptr);
  DefineCustomIntVariable("baton.file_cache_size", "Size of the local file that caches pages.", nullptr,
                          &settings.file_cache_blocks, settings.file_cache_blocks, -1, INT_MAX,
                          PGC_POSTMASTER, GUC_UNIT_BLOCKS, nullptr, nullptr, nullptr);
  // Detects page state that the WAL does not carry. Off because every page write then waits for the page
  // server's replay; turn it on to test a new index type or PostgreSQL version (journal/compute-storage.md).
  DefineCustomBoolVariable("baton.verify_pages", "Compares written pages with the page server's.", nullptr,
                           &settings.verify_pages, settings.verify_pages, PGC_SIGHUP, 0, nullptr, nullptr,
                           nullptr);
}

void register_size_cache() {
  const size_t entry_count = storage_settings.size_cache_entries;
  register_shared_memory(
      "baton size cache", [=] { return SizeCache::get_memory_bytes(entry_count); },
      [=](std::span<char> memory) { storage.size_cache = new SizeCache(memory.data(), entry_count); });
}

void handle_transaction_event(XactEvent event, void*) {
  if (event == XACT_EVENT_COMMIT || event == XACT_EVENT_ABORT) discard_prefetched_pages();
}

}  // namespace

void init_storage() {
  storage.is_replica = get_spec().is_replica();
  define_settings();
  register_zeroed_memory("baton storage", &storage.shared);
  register_size_cache();
  init_file_cache();
  init_spill_files();
  init_omitted_files();
  if (!storage.is_replica) init_saved_fork_list();
  init_unlogged_creations();
  init_slru_segments();
  init_catalog_preload();
  init_prefetch();
  init_partition_prefetch();
  RegisterXactCallback(handle_transaction_event, nullptr);
  install_storage_manager();
  if (storage.is_replica) install_replica_redo_hooks();
}

extern "C" {

PG_FUNCTION_INFO_V1(baton_get_storage_statistics);

Datum baton_get_storage_statistics(PG_FUNCTION_ARGS) {
  InitMaterializedSRF(fcinfo, 0);
  if (!storage.shared) return 0;
  const StorageCounters& counters = storage.shared->counters;
  const std::pair<const char*, uint64_t> rows[] = {
      {"pages_read", counters.pages_read},
      {"pages_prefetched", counters.pages_prefetched},
      {"file_cache_hits", counters.file_cache_hits},
      {"pages_filled", counters.pages_filled},
      {"sizes_fetched", counters.sizes_fetched},
      {"round_trips", counters.round_trips},
      {"pages_spilled", counters.pages_spilled},
      {"pages_verified", counters.pages_verified},
      {"page_mismatches", counters.page_mismatches},
      {"pageserver_failovers", storage.shared->route_preferences.failover_count},
  };
  auto* result = reinterpret_cast<ReturnSetInfo*>(fcinfo->resultinfo);
  for (const auto& [name, value] : rows) {
    Datum values[] = {CStringGetTextDatum(name), UInt64GetDatum(value)};
    bool nulls[] = {false, false};
    tuplestore_putvalues(result->setResult, result->setDesc, values, nulls);
  }
  return 0;
}

}  // extern "C"

}  // namespace baton::compute
