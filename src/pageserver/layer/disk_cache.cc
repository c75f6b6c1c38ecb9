#include "pageserver/layer/disk_cache.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <ranges>

#include "common/background_io.h"
#include "common/crypto.h"
#include "pageserver/low_priority.h"
#include "runtime/metrics.h"

namespace baton::pageserver {
namespace {

constexpr uint32_t kIdleSweepCount = 30;
constexpr uint64_t kStatBlockBytes = 512;
constexpr uint8_t kMaxHitCount = 3;
constexpr Duration kRecentEvictionPeriod = 60s;

/// Evictions free a tenth of the cache at once, which amortizes sorting its files, but at most 1 GiB.
uint64_t get_low_watermark(uint64_t capacity_bytes) {
  return capacity_bytes - std::min(capacity_bytes / 10, kGiB);
}

/// `disk_bytes` alone would not do: it includes the blocks of extent trees and preallocation.
uint64_t find_contiguous_bytes(int descriptor, uint64_t disk_bytes) {
  return std::min<uint64_t>(std::max<off_t>(::lseek(descriptor, 0, SEEK_HOLE), 0), disk_bytes);
}

Status write_bytes(int descriptor, std::string_view bytes, uint64_t offset, WriteMode mode) {
  const auto file_offset = static_cast<off_t>(offset);
  // Readahead would fill the page cache with the zeros of a sparse file's holes.
  ::posix_fadvise(descriptor, 0, 0, mode == WriteMode::kOnDemand ? POSIX_FADV_RANDOM : POSIX_FADV_NORMAL);
  if (mode == WriteMode::kOnDemand) {
    RETURN_IF_ERROR(write_at(descriptor, bytes, offset));
    ::sync_file_range(descriptor, file_offset, std::ssize(bytes), SYNC_FILE_RANGE_WRITE);
    return OkStatus();
  }
  RETURN_IF_ERROR(write_in_small_requests(descriptor, bytes, offset));
  if (mode == WriteMode::kBackgroundUncached)
    ::posix_fadvise(descriptor, file_offset, std::ssize(bytes), POSIX_FADV_DONTNEED);
  return OkStatus();
}

}  // namespace

void CachedFile::set_use(uint64_t user, FileUse use) {
  const std::lock_guard lock(mutex_);
  uses_[user] = use;
  update_flags();
}

void CachedFile::release(uint64_t user) {
  const std::lock_guard lock(mutex_);
  uses_.erase(user);
  update_flags();
}

void CachedFile::record_hit(uint64_t offset, uint64_t size_bytes) {
  HitCounts* counts = hit_counts_;
  if (counts == nullptr) {
    auto new_counts = std::make_unique<HitCounts>();
    if (hit_counts_.compare_exchange_strong(counts, new_counts.get())) counts = new_counts.release();
  }
  for (uint64_t extent = offset / kExtentBytes; extent * kExtentBytes < offset + size_bytes; ++extent) {
    std::atomic<uint8_t>& count = (*counts)[std::min<uint64_t>(extent, counts->size() - 1)];
    if (const uint8_t value = count.load(std::memory_order_relaxed); value < kMaxHitCount)
      count.store(value + 1, std::memory_order_relaxed);
  }
}

void CachedFile::update_flags() {
  is_obsolete_ = uses_.empty();
  is_history_ = std::ranges::all_of(uses_, [](const auto& use) { return use.second == FileUse::kHistory; });
  const auto has_use = [this](FileUse use) {
    return std::ranges::any_of(uses_, [&](const auto& entry) { return entry.second == use; });
  };
  is_followed_ = !has_use(FileUse::kCurrent) && has_use(FileUse::kFollowed);
  is_reclaimable_ = !has_use(FileUse::kCurrent) && !has_use(FileUse::kFollowed);
}

Status DiskCache::load(const absl::flat_hash_set<uint64_t>& referenced_ids) {
  RETURN_IF_ERROR(make_directories(directory_));
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, error)) {
    const std::string name = entry.path().filename();
    uint64_t id = 0;
    std::from_chars(name.data(), name.data() + name.size(), id, 16);
    struct stat attributes{};
    if (!referenced_ids.contains(id) || ::stat(entry.path().c_str(), &attributes) != 0) {
      RETURN_IF_ERROR(remove_tree(entry.path()));
      continue;
    }
    const FilePtr file = get_file(id);
    disk_bytes_ += file->disk_bytes_ = attributes.st_blocks * kStatBlockBytes;
    if (const auto descriptor = open_file(entry.path(), O_RDONLY); descriptor.ok())
      file->contiguous_bytes_ = find_contiguous_bytes(descriptor->get(), file->disk_bytes_);
  }
  return error ? make_errno_error(error.value(), "cannot list " + directory_.string()) : OkStatus();
}

FilePtr DiskCache::get_file(uint64_t layer_id) {
  const std::lock_guard lock(mutex_);
  FilePtr& file = files_[layer_id];
  if (!file) file = std::make_shared<CachedFile>(layer_id);
  return file;
}

std::filesystem::path DiskCache::get_path(const CachedFile& file) const {
  return directory_ / fmt::format("{:016x}", file.id);
}

void DiskCache::record_use(CachedFile& file) {
  const uint64_t tick = tick_.load(std::memory_order_relaxed);
  if (file.last_use_tick_.load(std::memory_order_relaxed) == tick) return;
  file.last_use_tick_ = tick;
  file.unused_sweep_count_ = 0;
}

DescriptorPtr DiskCache::find_descriptor(CachedFile& file) {
  record_use(file);
  const std::shared_lock lock(file.mutex_);
  return file.descriptor_;
}

IndexPtr DiskCache::find_index(CachedFile& file) {
  record_use(file);
  const std::shared_lock lock(file.mutex_);
  return file.index_;
}

void DiskCache::set_index(CachedFile& file, IndexPtr index) {
  const std::lock_guard lock(file.mutex_);
  file.index_ = std::move(index);
}

StatusOr<DescriptorPtr> DiskCache::open_descriptor(CachedFile& file) { return open_with_flags(file, O_RDWR); }

StatusOr<DescriptorPtr> DiskCache::open_with_flags(CachedFile& file, int flags) {
  if (DescriptorPtr descriptor = find_descriptor(file)) return descriptor;
  const std::lock_guard lock(file.mutex_);
  if (!file.descriptor_) {
    ASSIGN_OR_RETURN(FileDescriptor descriptor, open_file(get_path(file), flags | O_NOATIME));
    file.descriptor_ = std::make_shared<FileDescriptor>(std::move(descriptor));
  }
  return file.descriptor_;
}

Status DiskCache::write(CachedFile& file, std::string_view bytes, uint64_t offset, WriteMode mode) {
  ++tick_;
  record_use(file);
  const bool is_on_demand = mode == WriteMode::kOnDemand;
  if (!is_on_demand) file.is_new_ = true;
  const auto is_full = [&] { return disk_bytes_ + bytes.size() > capacity_bytes_; };
  if (is_full()) shrink_to(get_low_watermark(capacity_bytes_), !is_on_demand);
  if (is_on_demand && is_full()) return absl::ResourceExhaustedError("the disk cache is full");
  Status status = try_write(file, bytes, offset, mode);
  if (!absl::IsResourceExhausted(status)) return status;
  shrink_to(get_low_watermark(disk_bytes_));
  return try_write(file, bytes, offset, mode);
}

Status DiskCache::try_write(CachedFile& file, std::string_view bytes, uint64_t offset, WriteMode mode) {
  ASSIGN_OR_RETURN(const DescriptorPtr descriptor, open_with_flags(file, O_RDWR | O_CREAT));
  Status status = write_bytes(descriptor->get(), bytes, offset, mode);
  update_size(file, descriptor->get());
  return status;
}

void DiskCache::update_size(CachedFile& file, int descriptor) {
  const std::lock_guard lock(file.size_mutex_);
  struct stat attributes{};
  struct stat path_attributes{};
  // The file may have been evicted since `descriptor` was opened.
  if (::fstat(descriptor, &attributes) != 0 || ::stat(get_path(file).c_str(), &path_attributes) != 0 ||
      attributes.st_ino != path_attributes.st_ino) {
    return;
  }
  const uint64_t disk_bytes = attributes.st_blocks * kStatBlockBytes;
  disk_bytes_ += disk_bytes - file.disk_bytes_.exchange(disk_bytes);
  file.contiguous_bytes_ = find_contiguous_bytes(descriptor, disk_bytes);
}

void DiskCache::evict_cold_extents(CachedFile& file, bool advances_clock) {
  if (file.is_pinned || file.disk_bytes_ == 0 || (advances_clock && file.is_new_.exchange(false))) return;
  CachedFile::HitCounts* counts = file.hit_counts_;
  if (counts == nullptr || std::ranges::all_of(*counts, [](const auto& count) { return count == 0; }))
    return evict(file);
  const StatusOr<FileDescriptor> descriptor = open_file(get_path(file), O_RDWR);
  if (!descriptor.ok()) return evict(file);
  for (size_t begin = 0, extent = 0; extent <= counts->size(); ++extent) {
    if (extent < counts->size() && (*counts)[extent] == 0) continue;
    if (begin < extent) {
      ::fallocate(descriptor->get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                  static_cast<off_t>(begin * CachedFile::kExtentBytes),
                  static_cast<off_t>((extent - begin) * CachedFile::kExtentBytes));
    }
    if (advances_clock && extent < counts->size()) --(*counts)[extent];
    begin = extent + 1;
  }
  update_size(file, descriptor->get());
}

void DiskCache::evict(CachedFile& file) {
  if (file.is_pinned || file.disk_bytes_ == 0) return;
  // Renaming moves the release of the blocks out of the lock that readers take.
  const std::filesystem::path path = directory_ / fmt::format("removed-{:016x}", generate_random_id());
  {
    const std::lock_guard size_lock(file.size_mutex_);
    const std::lock_guard lock(file.mutex_);
    if (::rename(get_path(file).c_str(), path.c_str()) != 0) ::unlink(get_path(file).c_str());
    file.descriptor_.reset();
    disk_bytes_ -= file.disk_bytes_.exchange(0);
    file.contiguous_bytes_ = 0;
  }
  remove_file_in_steps(path).IgnoreError();
}

bool DiskCache::has_room(uint64_t size_bytes, bool is_owner) const {
  const uint64_t evictable_bytes = reclaimable_bytes_ + (is_owner ? unread_followed_bytes_.load() : 0);
  return disk_bytes_ + size_bytes <= get_low_watermark(capacity_bytes_) + evictable_bytes;
}

bool DiskCache::has_evicted_recently() const {
  return Clock::now() < eviction_time_.load() + kRecentEvictionPeriod;
}

void DiskCache::update_reclaimable_bytes() {
  const std::lock_guard lock(mutex_);
  uint64_t reclaimable_bytes = 0;
  uint64_t unread_followed_bytes = 0;
  for (const auto& [id, file] : files_) {
    if (file->is_pinned) continue;
    if (file->is_reclaimable_) reclaimable_bytes += file->disk_bytes_;
    if (file->is_followed_ && file->hit_counts_ == nullptr) unread_followed_bytes += file->disk_bytes_;
  }
  reclaimable_bytes_ = reclaimable_bytes;
  unread_followed_bytes_ = unread_followed_bytes;
}

std::vector<FilePtr> DiskCache::list_least_recent_first() {
  std::vector<std::pair<uint64_t, FilePtr>> ranked_files;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [id, file] : files_) {
      ranked_files.emplace_back(file->last_use_tick_, file);
    }
  }
  std::ranges::sort(ranked_files);
  std::vector<FilePtr> files;
  files.reserve(ranked_files.size());
  for (auto& [rank, file] : ranked_files) files.push_back(std::move(file));
  return files;
}

void DiskCache::shrink_to(uint64_t target_bytes, bool should_wait) {
  static auto& evictions =
      metrics::get_counter("baton_pageserver_evicted_bytes_total", "Bytes evicted from the disk cache");
  std::unique_lock lock(eviction_mutex_, std::try_to_lock);
  if (!lock && should_wait) lock.lock();
  if (!lock || disk_bytes_ <= target_bytes) return;
  const auto evict_from = [&](CachedFile& file, bool advances_clock = false) {
    const uint64_t previous_bytes = file.disk_bytes_;
    file.is_reclaimable_ ? evict(file) : evict_cold_extents(file, advances_clock);
    evictions.Increment(
        static_cast<double>(previous_bytes - std::min(previous_bytes, file.disk_bytes_.load())));
  };
  std::vector<FilePtr> files = list_least_recent_first();
  std::erase_if(files, [](const FilePtr& file) { return file->is_pinned || file->disk_bytes_ == 0; });
  for (const FilePtr& file : files) {
    if (file->is_reclaimable_ && disk_bytes_ > target_bytes) evict_from(*file);
  }
  for (const FilePtr& file : files) {
    if (!file->is_followed_ || disk_bytes_ <= target_bytes) continue;
    evict_from(*file);
    eviction_time_ = Clock::now();
  }
  // The subtraction wraps around, so the file after the hand comes first.
  std::ranges::sort(files, {}, [&](const FilePtr& file) { return file->id - clock_hand_ - 1; });
  for (size_t step = 0; step < (kMaxHitCount + 2) * files.size() && disk_bytes_ > target_bytes; ++step) {
    CachedFile& file = *files[step % files.size()];
    evict_from(file, /*advances_clock=*/true);
    clock_hand_ = file.id;
    eviction_time_ = Clock::now();
  }
  update_reclaimable_bytes();
}

void DiskCache::release_unreferenced_files() {
  std::vector<FilePtr> removed_files;
  std::vector<FilePtr> unreferenced_files;
  {
    const std::lock_guard lock(mutex_);
    absl::erase_if(files_, [&](const auto& entry) {
      const FilePtr& file = entry.second;
      if (file.use_count() > 1) return false;
      const bool is_removed = file->is_obsolete_ || (file->disk_bytes_ == 0 && !file->is_pinned);
      (is_removed ? removed_files : unreferenced_files).push_back(file);
      return is_removed;
    });
  }
  for (const FilePtr& file : removed_files) {
    file->is_pinned = false;
    file->descriptor_.reset();
    if (file->disk_bytes_ == 0) ::unlink(get_path(*file).c_str());
    evict(*file);
  }
  for (const FilePtr& file : unreferenced_files) {
    const std::lock_guard lock(file->mutex_);
    file->descriptor_.reset();
    file->index_.reset();
  }
}

void DiskCache::close_excess_files() {
  uint64_t index_bytes = 0;
  size_t open_file_count = 0;
  const std::vector<FilePtr> files = list_least_recent_first();
  for (const FilePtr& file : std::views::reverse(files)) {
    if (++file->unused_sweep_count_ > kIdleSweepCount && file->is_history_) evict(*file);
    std::unique_lock lock(file->mutex_);
    if (file->unused_sweep_count_ > kIdleSweepCount) file->descriptor_.reset();
    if (file->descriptor_ && ++open_file_count > limits_.open_file_count) file->descriptor_.reset();
    IndexPtr index = file->index_;
    lock.unlock();
    if (!index) continue;
    // The other half is for summaries, which cover 20 times as much data per byte.
    if (!index->is_summary() && index_bytes + index->get_memory_bytes() > limits_.index_bytes / 2)
      set_index(*file, index = std::make_shared<LayerIndex>(index->make_summary(file->id)));
    index_bytes += index->get_memory_bytes();
    if (index_bytes > limits_.index_bytes) set_index(*file, nullptr);
  }
}

void DiskCache::sweep() {
  static auto& size_gauge = metrics::get_gauge("baton_pageserver_cache_bytes", "Size of the disk cache");
  const LowPriority priority(has_room(0));
  ++tick_;
  release_unreferenced_files();
  close_excess_files();
  update_reclaimable_bytes();
  std::error_code error;
  const auto space = std::filesystem::space(directory_, error);
  if (!error) {
    available_bytes_ = space.available;
    const uint64_t usable_bytes = disk_bytes_ + space.available;
    capacity_bytes_ =
        std::min(limits_.disk_bytes, usable_bytes - std::min(usable_bytes / 2, limits_.min_available_bytes));
  }
  if (disk_bytes_ > capacity_bytes_) shrink_to(get_low_watermark(capacity_bytes_));
  size_gauge.Set(static_cast<double>(disk_bytes_));
}

}  // namespace baton::pageserver
