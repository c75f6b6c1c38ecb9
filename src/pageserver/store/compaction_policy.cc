#include "pageserver/store/compaction_policy.h"

#include <algorithm>

namespace baton::pageserver {
namespace {

/// Bounds a merge's memory, which holds a read buffer per input.
constexpr size_t kMaxMergeWidth = 32;
/// A merge's output is at least this many times its largest input, which bounds write amplification.
constexpr uint64_t kGrowthFactor = 6;
/// Runs of very uneven sizes never reach that factor. Beyond this count a lower one is accepted.
constexpr size_t kMaxRunCount = 3 * kMergeWidth;
constexpr uint64_t kMinGrowthFactor = 3;

RunList choose_window(std::span<const RunPtr> runs, const BusyRuns& busy_runs, uint64_t growth_factor) {
  std::vector<uint64_t> sizes;
  for (const RunPtr& run : runs) sizes.push_back(sum_raw_bytes(run->get_merged_layers()));
  std::span<const RunPtr> best_window;
  uint64_t best_mean_bytes = UINT64_MAX;
  for (size_t begin = 0; begin < runs.size(); ++begin) {
    uint64_t total_bytes = 0;
    uint64_t max_bytes = 0;
    for (size_t end = begin; end < std::min(runs.size(), begin + kMaxMergeWidth);) {
      if (runs[end]->is_base || busy_runs.contains(runs[end]->end_lsn)) break;
      total_bytes += sizes[end];
      max_bytes = std::max(max_bytes, sizes[end]);
      const size_t width = ++end - begin;
      const bool is_balanced = max_bytes * growth_factor <= total_bytes;
      // Windows of about the same tier prefer the oldest start, so that no small run is left behind.
      const bool is_better = total_bytes / width < best_mean_bytes / 2 || best_window.data() == &runs[begin];
      if (width >= kMergeWidth && is_balanced && is_better) {
        best_window = runs.subspan(begin, width);
        best_mean_bytes = total_bytes / width;
      }
    }
  }
  return {best_window.begin(), best_window.end()};
}

}  // namespace

RunList choose_merge(std::span<const RunPtr> runs, const BusyRuns& busy_runs) {
  RunList window = choose_window(runs, busy_runs, kGrowthFactor);
  if (window.empty() && runs.size() > kMaxRunCount + busy_runs.size()) {
    window = choose_window(runs, busy_runs, kMinGrowthFactor);
  }
  return window;
}

bool should_build_base(std::span<const RunPtr> current_runs, uint32_t shard_count,
                       uint64_t min_garbage_bytes) {
  // Estimating from the previous base run accounts for uneven shards and for pages outside relations.
  const Run& base = *current_runs.front();
  const uint64_t logical_bytes = current_runs.back()->logical_bytes;
  const uint64_t expected_bytes =
      logical_bytes >= base.logical_bytes
          ? base.get_raw_bytes() + (logical_bytes - base.logical_bytes) / shard_count
          : static_cast<uint64_t>(__uint128_t{base.get_raw_bytes()} * logical_bytes / base.logical_bytes);
  uint64_t total_bytes = 0;
  for (const RunPtr& run : current_runs) total_bytes += run->get_raw_bytes();
  return total_bytes >= expected_bytes + std::max(expected_bytes, min_garbage_bytes);
}

}  // namespace baton::pageserver
