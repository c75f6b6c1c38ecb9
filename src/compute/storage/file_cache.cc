#include "compute/storage/file_cache.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>

#include "common/checksum.h"
#include "common/units.h"
#include "compute/storage/shared_state.h"
// clang-format off
#include "compute/storage/postgres_storage_api.h"
// clang-format on

extern "C" {
#include "storage/fd.h"
}

namespace baton::compute {
namespace {

constexpr const char* kFileName = "baton.cache";
constexpr int kLockCount = 256;
constexpr size_t kWayCount = 16;
/// The automatic size, as a multiple of shared buffers.
constexpr size_t kAutomaticSizeFactor = 8;
/// The automatic cache starts after this many random reads, or twice the number of shared buffers. A compute
/// whose working set fits in memory never writes the file.
constexpr int64_t kMinActivationReadCount = 32 * 1024;
/// It refuses new pages below this much available disk space, or a fifth of a smaller file system.
constexpr uint64_t kMinAvailableBytes = 8 * kGiB;
constexpr uint32_t kSpaceCheckInterval = 256;

/// Describes the page at the same index of the file. It is free while `fork.relation` is 0.
struct Entry {
  ForkId fork;
  uint32_t block;
  /// The relation's generation when the page was stored.
  uint32_t generation;
  uint32_t checksum;
  std::atomic<bool> is_referenced;
};

struct Bucket {
  std::array<Entry, kWayCount> entries;
  uint32_t clock_hand;
};

using Generations = std::array<std::atomic<uint32_t>, 4096>;

Bucket* buckets = nullptr;
Generations* generations = nullptr;
LWLockPadded* locks = nullptr;
/// Never reset. Until it is set the cache is empty, so a write has nothing to invalidate.
std::atomic<bool>* is_activated = nullptr;

bool is_automatic() { return storage_settings.file_cache_blocks < 0; }

size_t get_bucket_count() {
  return (is_automatic() ? kAutomaticSizeFactor * NBuffers : storage_settings.file_cache_blocks) / kWayCount;
}

bool is_active() { return buckets != nullptr && (!is_automatic() || *is_activated); }

bool try_activate() {
  if (buckets == nullptr) return false;
  const StorageCounters& counters = storage.shared->counters;
  const auto random_read_count = static_cast<int64_t>(counters.pages_read - counters.pages_prefetched);
  if (random_read_count < std::max(int64_t{2} * NBuffers, kMinActivationReadCount)) return false;
  *is_activated = true;
  return true;
}

std::atomic<uint32_t>& get_generation(const ForkId& fork) {
  return (*generations)[fork.get_main_fork().compute_hash() % generations->size()];
}

int get_descriptor() {
  static int descriptor = -1;
  if (descriptor < 0) {
    descriptor = BasicOpenFile(kFileName, O_RDWR | O_CREAT | O_CLOEXEC);
    // Neighbours in the file are unrelated pages.
    if (descriptor >= 0) posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM);
  }
  return descriptor;
}

bool has_disk_space() {
  static uint32_t call_count = 0;
  static bool has_space = false;
  if (struct statvfs disk{}; call_count++ % kSpaceCheckInterval == 0) {
    has_space =
        fstatvfs(get_descriptor(), &disk) == 0 &&
        disk.f_bavail * disk.f_frsize >= std::min(kMinAvailableBytes, disk.f_blocks * disk.f_frsize / 5);
  }
  return has_space;
}

uint32_t compute_page_checksum(const void* page) {
  return compute_crc32c({static_cast<const char*>(page), kPageSize});
}

/// Locks the bucket of one page, also during file I/O.
class LockedBucket {
 public:
  LockedBucket(const ForkId& fork, uint32_t block, LWLockMode mode)
      : fork_(fork), block_(block), index_(fork.compute_hash(block) % get_bucket_count()) {
    LWLockAcquire(get_lock(), mode);
  }
  LockedBucket(const LockedBucket&) = delete;
  ~LockedBucket() { LWLockRelease(get_lock()); }

  /// Returns the page's entry of any generation, or nullptr.
  [[nodiscard]] Entry* find_entry() const {
    for (Entry& entry : buckets[index_].entries) {
      if (entry.block == block_ && entry.fork == fork_) return &entry;
    }
    return nullptr;
  }

  [[nodiscard]] Entry* find_valid_entry() const {
    Entry* entry = find_entry();
    return entry && is_valid(*entry) ? entry : nullptr;
  }

  /// A page that is read only once, as by a scan, is replaced before any page that had a hit.
  Entry& choose_victim() {
    Bucket& bucket = buckets[index_];
    auto* free_entry = std::ranges::find_if_not(bucket.entries, is_valid);
    if (free_entry != bucket.entries.end()) return *free_entry;
    while (true) {
      Entry& entry = bucket.entries[bucket.clock_hand++ % kWayCount];
      if (!entry.is_referenced.exchange(false, std::memory_order_relaxed)) return entry;
    }
  }

  [[nodiscard]] off_t get_offset(const Entry& entry) const {
    return static_cast<off_t>((index_ * kWayCount + (&entry - buckets[index_].entries.data())) * kPageSize);
  }

 private:
  static bool is_valid(const Entry& entry) {
    return entry.fork.relation != 0 && entry.generation == get_generation(entry.fork);
  }
  [[nodiscard]] LWLock* get_lock() const { return &locks[index_ % kLockCount].lock; }

  ForkId fork_;
  uint32_t block_;
  size_t index_;
};

}  // namespace

void init_file_cache() {
  if (get_bucket_count() == 0) return;
  register_zeroed_memory("baton file cache", &buckets, get_bucket_count());
  register_zeroed_memory("baton file cache generations", &generations);
  register_zeroed_memory("baton file cache activation", &is_activated);
  register_locks("BatonFileCache", &locks, kLockCount);
}

bool is_page_cached(const ForkId& fork, uint32_t block) {
  return is_active() && LockedBucket(fork, block, LW_SHARED).find_valid_entry();
}

bool read_cached_page(const ForkId& fork, uint32_t block, void* page) {
  if (!is_active()) return false;
  const LockedBucket bucket(fork, block, LW_SHARED);
  Entry* entry = bucket.find_valid_entry();
  if (!entry || pread(get_descriptor(), page, kPageSize, bucket.get_offset(*entry)) != kPageSize ||
      compute_page_checksum(page) != entry->checksum) {
    return false;
  }
  entry->is_referenced.store(true, std::memory_order_relaxed);
  ++storage.shared->counters.file_cache_hits;
  return true;
}

void cache_page(const ForkId& fork, uint32_t block, const void* page, Lsn lsn) {
  if (!is_active() && !try_activate()) return;
  // Other processes may set hint bits in a page that is being written.
  PGAlignedBlock copy;
  std::memcpy(copy.data, page, kPageSize);
  const uint32_t checksum = compute_page_checksum(copy.data);

  LockedBucket bucket(fork, block, LW_EXCLUSIVE);
  const uint32_t generation = get_generation(fork);
  Entry* entry = bucket.find_entry();
  if (entry) entry->fork = {};
  if (storage.shared->last_written_lsns.get_page_lsn(fork, block) > lsn) return;
  if (!entry && is_automatic() && !has_disk_space()) return;
  if (!entry) entry = &bucket.choose_victim();
  const bool is_written =
      pwrite(get_descriptor(), copy.data, kPageSize, bucket.get_offset(*entry)) == kPageSize;
  entry->fork = is_written ? fork : ForkId();
  entry->block = block;
  entry->generation = generation;
  entry->checksum = checksum;
}

void invalidate_cached_page(const ForkId& fork, uint32_t block) {
  if (!is_active()) return;
  const LockedBucket bucket(fork, block, LW_EXCLUSIVE);
  if (Entry* entry = bucket.find_entry()) entry->fork = {};
}

void invalidate_cached_relation(const ForkId& fork) {
  if (buckets) ++get_generation(fork);
}

}  // namespace baton::compute
