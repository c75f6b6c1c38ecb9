#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <mutex>
#include <vector>

#include "pageserver/layer/format.h"
#include "wal/ingest/ingester.h"

namespace baton::pageserver {

/// What a sealed position records of the ingester.
struct IngestState {
  /// Fails if the snapshot is too large for a version.
  static StatusOr<IngestState> capture(const wal::Ingester& ingester);

  Lsn lsn;
  std::string snapshot;
  int64_t commit_time_us = 0;
  uint64_t logical_bytes = 0;
};

/// The versions of one shard in (start_lsn, end_lsn], as one list per key, newest first. One thread
/// adds versions; any thread reads the published ones.
class Memtable final : public wal::VersionSink {
 public:
  /// Immutable once published. The version's bytes follow it.
  struct Entry {
    const Entry* previous;
    Lsn lsn;
    uint32_t size_bytes : 30;
    uint32_t kind : 2;
    /// Numbers the memtable's keys in the order of their first versions.
    uint32_t key_number;

    [[nodiscard]] Version get_version() const {
      return {lsn, static_cast<VersionKind>(kind), {reinterpret_cast<const char*>(this + 1), size_bytes}};
    }
  };

  struct SortedEntries {
    /// By key, then by ascending LSN.
    std::vector<const Entry*> entries;
    /// Each key, with the index in `entries` at which its versions end.
    std::vector<std::pair<PageKey, uint32_t>> keys;
  };

  Memtable(ShardId shard, Lsn start_lsn) : shard_(shard), start_lsn_(start_lsn) {}
  Memtable(const Memtable&) = delete;
  ~Memtable() override;

  /// Ignores the keys of other shards.
  void add_version(const PageKey& key, const Version& version) override;
  /// Records that a version of another shard was withheld from add_version.
  void mark_ignored_version() { has_ignored_version_ = true; }
  /// Makes every added version visible to readers.
  void publish();
  /// Adds the state from which ingest resumes. No version may follow.
  void freeze(const IngestState& state);

  /// Returns the newest version of `key`, or null. Thread-safe.
  [[nodiscard]] const Entry* find(const PageKey& key) const;
  /// Only after `freeze`.
  [[nodiscard]] SortedEntries sort_entries() const;

  [[nodiscard]] Lsn get_start_lsn() const { return start_lsn_; }
  /// Only after `freeze`.
  [[nodiscard]] Lsn get_end_lsn() const { return end_lsn_; }
  [[nodiscard]] bool has_ignored_version() const { return has_ignored_version_; }
  [[nodiscard]] uint64_t get_logical_bytes() const { return logical_bytes_; }
  [[nodiscard]] uint64_t get_size_bytes() const { return size_bytes_; }

  /// The memory of all memtables of the process.
  static uint64_t get_total_bytes();

 private:
  struct Chunk {
    std::unique_ptr<char[]> memory;
    size_t capacity_bytes = 0;
    size_t used_bytes = 0;
  };
  struct KeyState {
    const Entry* newest_entry = nullptr;
    uint32_t key_number = 0;
    uint32_t entry_count = 0;
  };

  char* allocate(size_t size_bytes);

  ShardId shard_;
  bool has_ignored_version_ = false;
  Lsn start_lsn_;
  Lsn end_lsn_;
  uint64_t logical_bytes_ = 0;
  uint64_t size_bytes_ = 0;
  /// The entries, in the order in which they were added.
  std::vector<Chunk> chunks_;
  std::vector<std::pair<PageKey, Entry*>> unpublished_;

  struct KeyHash {
    size_t operator()(const PageKey& key) const { return hash_key(key); }
  };
  mutable std::mutex mutex_;
  absl::flat_hash_map<PageKey, KeyState, KeyHash> keys_;
};

using MemtablePtr = std::shared_ptr<const Memtable>;

}  // namespace baton::pageserver
