#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <span>
#include <vector>

#include "common/page_key.h"
#include "common/units.h"

namespace baton::pageserver {

/// Counts a shard's recent page reads by range of pages. The counts are halved every kHalfLife, and
/// whenever there are too many. Thread-safe.
class HeatMap {
 public:
  static constexpr uint32_t kRangePageCount = 32;
  static constexpr size_t kMaxRangeCount = 50'000;
  static constexpr Duration kHalfLife = 10min;

  struct Range {
    PageKey first_key;
    uint32_t read_count = 0;
  };

  /// Counts each page, so that the result is independent of how a compute batches them. Drops the request if
  /// another thread is using the map.
  void record_reads(std::span<const PageKey> keys);
  /// Raises the counts to those of another page server's `ranges`.
  void merge_ranges(const std::vector<Range>& ranges);
  /// Returns the ranges that were read more than once, hottest first.
  std::vector<Range> list_hot_ranges(TimePoint now);

 private:
  void halve_counts();

  std::mutex mutex_;
  absl::flat_hash_map<PageKey, uint32_t> read_counts_;
  TimePoint decay_time_ = Clock::now() + kHalfLife;
};

}  // namespace baton::pageserver
