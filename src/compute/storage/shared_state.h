#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "compute/storage/last_written_lsns.h"
#include "compute/storage/pageserver_client.h"
#include "compute/storage/size_cache.h"

namespace baton::compute {

/// The settings baton.*; docs/configuration/compute-storage.md describes them.
struct StorageSettings {
  int size_cache_entries = 131072;
  int readahead_blocks = 512;
  int cold_read_blocks = 8;
  int pageserver_timeout_ms = 20000;
  int file_cache_blocks = -1;
  bool verify_pages = false;
};
inline StorageSettings storage_settings;

/// The result of baton.get_storage_statistics().
struct StorageCounters {
  std::atomic<uint64_t> pages_read;
  std::atomic<uint64_t> pages_prefetched;
  std::atomic<uint64_t> file_cache_hits;
  std::atomic<uint64_t> pages_filled;
  std::atomic<uint64_t> sizes_fetched;
  std::atomic<uint64_t> round_trips;
  std::atomic<uint64_t> pages_spilled;
  std::atomic<uint64_t> pages_verified;
  std::atomic<uint64_t> page_mismatches;
};

/// The multi-block record that a replica is replaying; see replica_redo.h.
struct ReplayingRecord {
  std::atomic<uint64_t> end_lsn;
  std::atomic<uint32_t> written_page_count;
  /// A ring of hashes of (page, end_lsn). A record has at most 33 blocks.
  std::array<std::atomic<uint64_t>, 128> written_pages;
};

/// Lives in shared memory. All zeros is the initial state, so untouched parts occupy no physical memory.
struct SharedStorageState {
  LastWrittenLsns last_written_lsns;
  alignas(64) RoutePreferences route_preferences;
  alignas(64) ReplayingRecord replaying_record;
  alignas(64) StorageCounters counters;
};

/// Set when shared memory is created, and inherited by every process.
struct StorageContext {
  SharedStorageState* shared = nullptr;
  SizeCache* size_cache = nullptr;
  bool is_replica = false;
};
inline StorageContext storage;

}  // namespace baton::compute
