#pragma once

#include <optional>
#include <span>
#include <vector>

#include "pageserver/store/view.h"

/// Divides a step of a compaction into key ranges that are written in parallel, and selects the layers that a
/// base run keeps instead of rewriting them.
namespace baton::pageserver {

/// The keys in [start_key, end_key). Each kept layer lies within one unit.
struct CompactionUnit {
  PageKey start_key;
  /// Unset for the last unit of a run.
  std::optional<PageKey> end_key;
  /// Input layers that the new base run lists as its bulk layers, in key order.
  std::vector<LayerPtr> kept_layers;
  /// Ascending keys at which a new layer starts, so that the next base run can keep the rewritten ranges.
  std::vector<PageKey> cut_keys;
};

struct StepLimits {
  PageKey start_key;
  /// Uncompressed input per unit.
  uint64_t unit_bytes = UINT64_MAX;
  size_t unit_count = 1;
};

/// Returns at least one unit; each starts where the previous one ends. The output is a base run if `runs`
/// start with one. Reads layer indexes and relation sizes from `view`, and blocks.
StatusOr<std::vector<CompactionUnit>> plan_step(const Storage& storage, const View& view,
                                                std::span<const RunPtr> runs, const StepLimits& limits);

}  // namespace baton::pageserver
