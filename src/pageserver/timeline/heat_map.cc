#include "pageserver/timeline/heat_map.h"

#include <algorithm>
#include <tuple>

namespace baton::pageserver {
namespace {

/// A range that is no longer read leaves the map after at most 12 halvings.
constexpr uint32_t kMaxReadCount = 4095;

}  // namespace

void HeatMap::record_reads(std::span<const PageKey> keys) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return;
  for (PageKey key : keys) {
    key.block -= key.block % kRangePageCount;
    uint32_t& count = read_counts_[key];
    count = std::min(count + 1, kMaxReadCount);
  }
  while (read_counts_.size() > kMaxRangeCount) halve_counts();
}

void HeatMap::merge_ranges(const std::vector<Range>& ranges) {
  const std::lock_guard lock(mutex_);
  for (const Range& range : ranges) {
    uint32_t& count = read_counts_[range.first_key];
    count = std::clamp(range.read_count, count, kMaxReadCount);
  }
  while (read_counts_.size() > kMaxRangeCount) halve_counts();
}

std::vector<HeatMap::Range> HeatMap::list_hot_ranges(TimePoint now) {
  std::vector<Range> ranges;
  {
    const std::lock_guard lock(mutex_);
    for (; decay_time_ <= now; decay_time_ += kHalfLife) halve_counts();
    for (const auto& [key, count] : read_counts_) {
      if (count > 1) ranges.push_back({key, count});
    }
  }
  std::ranges::sort(ranges, [](const Range& first, const Range& second) {
    return std::tie(second.read_count, first.first_key) < std::tie(first.read_count, second.first_key);
  });
  return ranges;
}

void HeatMap::halve_counts() {
  for (auto& [key, count] : read_counts_) count /= 2;
  absl::erase_if(read_counts_, [](const auto& entry) { return entry.second == 0; });
}

}  // namespace baton::pageserver
