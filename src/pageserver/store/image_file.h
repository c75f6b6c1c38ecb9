#pragma once

#include <sys/uio.h>

#include <atomic>
#include <mutex>
#include <optional>
#include <vector>

#include "pageserver/layer/layer_store.h"
#include "pageserver/store/value_cache.h"
#include "runtime/async.h"

namespace baton::pageserver {

/// Current page images on the disk, in a direct-mapped file. A read stores each page that took more than two
/// blocks. The slots' keys and checksums are in memory only. Thread-safe.
class ImageFile {
 public:
  struct Slot {
    TimelineId timeline;
    PageKey key;
    ValueCache::Validity validity;
    LayerRange range;
  };

  ImageFile(DiskCache& cache, uint64_t size_bytes) : cache_(cache), slots_(size_bytes / kPageSize) {
    proto::LayerInfo info;
    info.set_id(1);
    info.set_first_key(std::string(sizeof(PageKey), 0));
    info.set_last_key(info.first_key());
    layer_ = std::make_shared<Layer>(info, cache.get_file(info.id()));
    layer_->file->is_pinned = true;
  }

  [[nodiscard]] const LayerPtr& get_layer() const { return layer_; }

  std::optional<Slot> find_slot(TimelineId timeline, const PageKey& key, Lsn lsn) {
    const std::lock_guard lock(mutex_);
    const Slot& slot = slots_[get_index(timeline, key)];
    if (slot.timeline != timeline || slot.key != key || slot.validity.version_lsn > lsn) return std::nullopt;
    return slot;
  }

  /// Writes in the background, and drops the page if too many writes are queued.
  void insert_page(TimelineId timeline, const PageKey& key, ValueCache::Validity validity,
                   std::string_view page) {
    if (queued_count_ > 1024) return;
    ++queued_count_;
    asio::post(writer_, [this, timeline, key, validity, bytes = std::string(page)] {
      const size_t index = get_index(timeline, key);
      const DescriptorPtr descriptor = cache_.find_descriptor(*layer_->file);
      const Status status = descriptor
                                ? write_at(descriptor->get(), bytes, index * kPageSize)
                                : cache_.write(*layer_->file, bytes, index * kPageSize, WriteMode::kOnDemand);
      --queued_count_;
      if (!status.ok()) return;
      const std::lock_guard lock(mutex_);
      slots_[index] = {timeline, key, validity, {index * kPageSize, kPageSize, compute_layer_crc(1, bytes)}};
    });
  }

 private:
  /// Consecutive pages get consecutive slots, so one relation does not collide with itself.
  [[nodiscard]] size_t get_index(TimelineId timeline, const PageKey& key) const {
    return ((hash_key(wal::get_size_key(key)) ^ timeline.value) % slots_.size() + key.block) % slots_.size();
  }

  DiskCache& cache_;
  LayerPtr layer_;
  std::mutex mutex_;
  std::vector<Slot> slots_;
  std::atomic<size_t> queued_count_ = 0;
  asio::thread_pool writer_{1};
};

}  // namespace baton::pageserver
