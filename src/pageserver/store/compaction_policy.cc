#include "pageserver/store/compaction_policy.h"

#include <algorithm>

#include "pageserver/remote/manifest.h"
#include "pageserver/store/view.h"

namespace baton::pageserver {
namespace {

/// Bounds a merge's memory, which holds a read buffer per input.
constexpr size_t kMaxMergeWidth = 32;
/// A merge's output is at least this many times its largest input, which bounds write amplification.
constexpr uint64_t kGrowthFactor = 6;
/// Runs of very uneven sizes never reach that factor. Beyond this count a lower one is accepted.
constexpr size_t kMaxRunCount = 3 * kMergeWidth;
constexpr uint64_t kMinGrowthFactor = 3;
constexpr uint64_t kGarbageDivisor = 4;
/// Rewriting this many bytes is taken to cost as much as one random read.
constexpr uint64_t kBlockReadCostBytes = 4 * kKiB;
/// Reads cause a base run only if it carries over at most this many old bytes per new one.
constexpr uint64_t kMaxCarriedFactor = 4;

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

/// Estimating from the previous base run accounts for uneven shards and for pages outside relations.
uint64_t estimate_base_bytes(std::span<const RunPtr> current_runs, uint32_t shard_count) {
  const Run& base = *current_runs.front();
  const uint64_t logical_bytes = current_runs.back()->logical_bytes;
  if (logical_bytes >= base.logical_bytes)
    return base.get_raw_bytes() + (logical_bytes - base.logical_bytes) / shard_count;
  return static_cast<uint64_t>(__uint128_t{base.get_raw_bytes()} * logical_bytes / base.logical_bytes);
}

bool do_reads_justify_base(std::span<const RunPtr> current_runs, uint64_t total_bytes,
                           const BaseTriggers& triggers) {
  if (triggers.excess_read_count == 0) return false;
  uint64_t delta_bytes = 0;
  for (const RunPtr& run : current_runs.subspan(1)) delta_bytes += sum_raw_bytes(run->get_merged_layers());
  const LayerSpan kept_layers = current_runs.front()->get_bulk_layers();
  uint64_t carried_bytes = 0;
  for (const LayerPtr& layer : current_runs.front()->get_merged_layers()) {
    if (!find_layers(kept_layers, layer->first_key, layer->last_key).empty())
      carried_bytes += layer->info.raw_bytes();
  }
  const uint64_t cost_bytes =
      std::min(total_bytes, (100 / kMaxKeptGarbagePercent + 1) * delta_bytes + carried_bytes);
  return delta_bytes >= std::max(triggers.min_garbage_bytes, carried_bytes / kMaxCarriedFactor) &&
         triggers.excess_read_count * kBlockReadCostBytes >= cost_bytes;
}

}  // namespace

RunList choose_merge(std::span<const RunPtr> runs, const BusyRuns& busy_runs) {
  RunList window = choose_window(runs, busy_runs, kGrowthFactor);
  if (window.empty() && runs.size() > kMaxRunCount + busy_runs.size()) {
    window = choose_window(runs, busy_runs, kMinGrowthFactor);
  }
  return window;
}

uint64_t estimate_foreign_bytes(const Layer& layer, uint32_t shard_count) {
  if (shard_count == 1) return 0;
  const proto::LayerInfo& info = layer.info;
  const auto writer = parse_shard_key(info.original_key().empty() ? info.object_key() : info.original_key());
  if (!writer || writer->shard.count >= shard_count) return 0;
  return info.raw_bytes() - info.raw_bytes() * writer->shard.count / shard_count;
}

BaseNeed assess_base_need(std::span<const RunPtr> current_runs, const BaseTriggers& triggers) {
  if (current_runs.size() < 2) return BaseNeed::kNone;
  uint64_t total_bytes = 0;
  uint64_t foreign_bytes = 0;
  for (const RunPtr& run : current_runs) {
    total_bytes += run->get_raw_bytes();
    for (const LayerPtr& layer : run->layers)
      foreign_bytes += estimate_foreign_bytes(*layer, triggers.shard_count);
  }
  if (do_reads_justify_base(current_runs, total_bytes, triggers)) return BaseNeed::kUrgent;
  const uint64_t expected_bytes = estimate_base_bytes(current_runs, triggers.shard_count);
  const uint64_t garbage_bytes = total_bytes - std::min(total_bytes, expected_bytes);
  const uint64_t limit_bytes = std::max(expected_bytes / kGarbageDivisor, triggers.min_garbage_bytes);
  if (std::max(garbage_bytes, foreign_bytes) >=
      limit_bytes + std::max(limit_bytes / 4, triggers.min_garbage_bytes))
    return BaseNeed::kUrgent;
  return garbage_bytes >= limit_bytes || foreign_bytes >= triggers.min_garbage_bytes ? BaseNeed::kDue
                                                                                     : BaseNeed::kNone;
}

}  // namespace baton::pageserver
