#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <mutex>

#include "common/ids.h"

namespace baton::pageserver {

/// Bounds the pages of the reads that wait for WAL or I/O, and with them queues and reply buffers. A
/// timeline may hold only a fraction of what is still free, so a few that flood leave room for the
/// others. Thread-safe.
class AdmissionControl {
 public:
  /// 1 GiB of reply buffers.
  static constexpr size_t kMaxPageCount = size_t{128} * 1024;

  /// Prefetches are refused at half the timeline's limit.
  bool try_admit(TimelineId timeline, size_t page_count, bool is_prefetch) {
    const size_t cost = get_cost(page_count);
    const std::lock_guard lock(mutex_);
    const auto entry = page_counts_.find(timeline);
    const size_t held_count = entry == page_counts_.end() ? 0 : entry->second;
    if (held_count + cost > (kMaxPageCount - total_page_count_) / (is_prefetch ? 16 : 8)) return false;
    page_counts_[timeline] += cost;
    total_page_count_ += cost;
    return true;
  }

  void release(TimelineId timeline, size_t page_count) {
    const size_t cost = get_cost(page_count);
    const std::lock_guard lock(mutex_);
    total_page_count_ -= cost;
    size_t& held_count = page_counts_[timeline];
    held_count -= cost;
    if (held_count == 0) page_counts_.erase(timeline);
  }

 private:
  static size_t get_cost(size_t page_count) { return std::max<size_t>(page_count, 1); }

  std::mutex mutex_;
  absl::flat_hash_map<TimelineId, size_t> page_counts_;
  size_t total_page_count_ = 0;
};

}  // namespace baton::pageserver
