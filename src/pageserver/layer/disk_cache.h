#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>
#include <shared_mutex>

#include "common/file.h"
#include "pageserver/layer/format.h"

namespace baton::pageserver {

using DescriptorPtr = std::shared_ptr<const FileDescriptor>;
using IndexPtr = std::shared_ptr<const LayerIndex>;

enum class FileUse {
  kCurrent,
  /// Current, but another node owns the shard, so the extents without a hit are evicted before an owner's.
  kFollowed,
  /// A pending base run has the file's pages, so it is evicted when the cache needs room.
  kSuperseded,
  /// Only reads of old positions need the file, so it is evicted when they stop.
  kHistory,
};

enum class WriteMode {
  /// Small disk requests, one at a time, which barely delay a keeper on the same disk.
  kBackground,
  /// The same, and the data leaves the kernel's page cache.
  kBackgroundUncached,
  /// A part of a sparse file, for which a client waits. The write does not wait for the disk.
  kOnDemand,
};

/// The local copy of one layer: a sparse file that holds any part of it. Holes fail their checksums,
/// so nothing else records which parts are present.
class CachedFile {
 public:
  explicit CachedFile(uint64_t layer_id) : id(layer_id) {}
  CachedFile(const CachedFile&) = delete;
  ~CachedFile() { delete hit_counts_.load(); }

  /// Records that shard `user` has the file among its runs, whether or not it stays attached.
  void set_use(uint64_t user, FileUse use);
  /// Ends that use. A file without users is removed once nothing refers to it.
  void release(uint64_t user);
  void discard_if_unused() { release(0); }
  /// Protects a byte range from the next pass of the eviction.
  void record_hit(uint64_t offset, uint64_t size_bytes);

  [[nodiscard]] bool is_reclaimable() const { return is_reclaimable_; }
  [[nodiscard]] uint64_t get_disk_bytes() const { return disk_bytes_; }
  /// Returns the size of the file's first part that has no hole.
  [[nodiscard]] uint64_t get_contiguous_bytes() const { return contiguous_bytes_; }

  const uint64_t id;
  /// The only copy, which is never evicted.
  std::atomic<bool> is_pinned = false;

 private:
  friend class DiskCache;

  /// The unit of eviction.
  static constexpr uint64_t kExtentBytes = 64 * kKiB;
  /// By extent. The last element stands for the rest of the file.
  using HitCounts = std::array<std::atomic<uint8_t>, 1024>;

  void update_flags();

  /// Allocated at the first hit.
  std::atomic<HitCounts*> hit_counts_ = nullptr;
  /// Written as a whole since the eviction's last pass.
  std::atomic<bool> is_new_ = false;
  /// Serializes the updates of `disk_bytes_`, which wait for the file system. Locked before `mutex_`.
  std::mutex size_mutex_;
  std::shared_mutex mutex_;
  absl::flat_hash_map<uint64_t, FileUse> uses_;
  std::atomic<bool> is_obsolete_ = false;
  std::atomic<bool> is_history_ = false;
  /// No use is kCurrent or kFollowed.
  std::atomic<bool> is_reclaimable_ = false;
  /// A use is kFollowed, and none is kCurrent.
  std::atomic<bool> is_followed_ = false;
  DescriptorPtr descriptor_;
  IndexPtr index_;
  std::atomic<uint64_t> disk_bytes_ = 0;
  std::atomic<uint64_t> contiguous_bytes_ = 0;
  std::atomic<uint64_t> last_use_tick_ = 0;
  /// Sweeps since the last use.
  std::atomic<uint32_t> unused_sweep_count_ = 0;
};

using FilePtr = std::shared_ptr<CachedFile>;

struct DiskCacheLimits {
  uint64_t disk_bytes = UINT64_MAX;
  /// The cache shrinks while its file system has less space available.
  uint64_t min_available_bytes = 0;
  uint64_t index_bytes = kGiB;
  size_t open_file_count = 4096;
};

/// The layer files of all timelines on this node's disk, with their descriptors and indexes. Evicts the
/// files that no current run needs, then the extents of followed files that have no hit, then extents by the
/// CLOCK algorithm. Thread-safe.
class DiskCache {
 public:
  DiskCache(std::filesystem::path directory, DiskCacheLimits limits)
      : directory_(std::move(directory)), limits_(limits) {}

  /// Adopts the files of `referenced_ids` that an earlier process left, and removes the others.
  Status load(const absl::flat_hash_set<uint64_t>& referenced_ids);

  /// Performs no I/O.
  FilePtr get_file(uint64_t layer_id);

  /// Both count as a use and return null if the file is closed.
  DescriptorPtr find_descriptor(CachedFile& file);
  IndexPtr find_index(CachedFile& file);
  void set_index(CachedFile& file, IndexPtr index);

  /// Returns NotFound if no part of the file is on disk.
  StatusOr<DescriptorPtr> open_descriptor(CachedFile& file);

  /// Evicts other files as needed. Pinned files may exceed the size limit.
  Status write(CachedFile& file, std::string_view bytes, uint64_t offset,
               WriteMode mode = WriteMode::kBackground);
  /// Removes the local copy unless it is pinned.
  void evict(CachedFile& file);

  /// Returns whether `size_bytes` more fit without evicting a current file, except, for an owner, followed
  /// files that have had no hit.
  [[nodiscard]] bool has_room(uint64_t size_bytes, bool is_owner = false) const;
  [[nodiscard]] bool has_evicted_recently() const;
  /// The file system's available space at the last sweep.
  [[nodiscard]] uint64_t get_available_bytes() const { return available_bytes_; }
  [[nodiscard]] uint64_t get_disk_bytes() const { return disk_bytes_; }
  [[nodiscard]] const DiskCacheLimits& get_limits() const { return limits_; }

  /// Removes obsolete files, closes unused ones and enforces the limits. Call it about once a second.
  void sweep();

 private:
  [[nodiscard]] std::filesystem::path get_path(const CachedFile& file) const;
  StatusOr<DescriptorPtr> open_with_flags(CachedFile& file, int flags);
  void record_use(CachedFile& file);
  Status try_write(CachedFile& file, std::string_view bytes, uint64_t offset, WriteMode mode);
  std::vector<FilePtr> list_least_recent_first();
  void update_reclaimable_bytes();
  void update_size(CachedFile& file, int descriptor);
  /// Removes the extents without a hit. With `advances_clock` it spares a new file, and decrements the other
  /// extents' counts.
  void evict_cold_extents(CachedFile& file, bool advances_clock);
  /// Without `should_wait`, returns at once if another thread is evicting.
  void shrink_to(uint64_t target_bytes, bool should_wait = true);
  void release_unreferenced_files();
  void close_excess_files();

  std::filesystem::path directory_;
  DiskCacheLimits limits_;
  std::atomic<uint64_t> disk_bytes_ = 0;
  /// The size of the reclaimable files at the last sweep or eviction.
  std::atomic<uint64_t> reclaimable_bytes_ = 0;
  /// Likewise of the followed files that have had no hit.
  std::atomic<uint64_t> unread_followed_bytes_ = 0;
  /// The size limit, lowered while the file system is nearly full.
  std::atomic<uint64_t> capacity_bytes_ = limits_.disk_bytes;
  std::atomic<uint64_t> available_bytes_ = UINT64_MAX;
  std::atomic<uint64_t> tick_ = 1;
  std::atomic<TimePoint> eviction_time_{TimePoint::min()};
  std::mutex eviction_mutex_;
  /// The id of the file that the eviction visited last.
  uint64_t clock_hand_ = 0;
  std::mutex mutex_;
  absl::flat_hash_map<uint64_t, FilePtr> files_;
};

}  // namespace baton::pageserver
