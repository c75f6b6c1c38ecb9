#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/synchronization/mutex.h>

#include <memory>
#include <vector>

#include "pageserver/layer/format.h"

namespace baton::pageserver {

/// The versions of one shard in (start_lsn, end_lsn], as one list per key, newest first. One thread
/// adds versions; any thread reads the published ones.
class Memtable final : public wal::VersionSink {
 public:
  /// Immutable once published. The version's bytes follow it.
  struct Entry {
    const Entry* previous;
    Lsn lsn;
    uint32_t size_bytes;
    VersionKind kind;

    [[nodiscard]] Version get_version() const {
      return {lsn, kind, {reinterpret_cast<const char*>(this + 1), size_bytes}};
    }
  };

  Memtable(ShardId shard, Lsn start_lsn) : shard_(shard), start_lsn_(start_lsn) {}
  Memtable(const Memtable&) = delete;
  ~Memtable() override;

  /// Ignores the keys of other shards.
  void add_version(const PageKey& key, const Version& version) override;
  /// Makes every added version visible to readers.
  void publish();
  /// Adds the state from which ingest resumes at `end_lsn`. No version may follow.
  void freeze(Lsn end_lsn, std::string_view snapshot, int64_t commit_time_us);

  /// Returns the newest version of `key`, or null. Thread-safe.
  [[nodiscard]] const Entry* find(const PageKey& key) const;
  /// Returns each key's newest version, in key order. Only after `freeze`.
  [[nodiscard]] std::vector<std::pair<PageKey, const Entry*>> list_sorted() const;

  [[nodiscard]] Lsn get_start_lsn() const { return start_lsn_; }
  /// Only after `freeze`.
  [[nodiscard]] Lsn get_end_lsn() const { return end_lsn_; }
  [[nodiscard]] uint64_t get_size_bytes() const { return size_bytes_; }

  /// The memory of all memtables of the process.
  static uint64_t get_total_bytes();

 private:
  char* allocate(size_t size_bytes);

  ShardId shard_;
  Lsn start_lsn_;
  Lsn end_lsn_;
  uint64_t size_bytes_ = 0;
  std::vector<std::unique_ptr<char[]>> chunks_;
  std::vector<std::unique_ptr<char[]>> oversized_chunks_;
  uint64_t allocated_bytes_ = 0;
  char* free_begin_ = nullptr;
  size_t free_bytes_ = 0;
  std::vector<std::pair<PageKey, Entry*>> unpublished_;

  struct KeyHash {
    size_t operator()(const PageKey& key) const { return hash_key(key); }
  };
  mutable absl::Mutex mutex_;
  absl::flat_hash_map<PageKey, const Entry*, KeyHash> newest_entries_;
};

using MemtablePtr = std::shared_ptr<const Memtable>;

}  // namespace baton::pageserver
