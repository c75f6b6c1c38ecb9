#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>

#include "pageserver/layer/run.h"

/// Chooses what to compact. Performs no I/O. journal/page-store-layout.md explains the thresholds.
namespace baton::pageserver {

/// The number of similar runs that a merge waits for.
inline constexpr size_t kMergeWidth = 8;

/// The end LSNs of the delta runs that running jobs read.
using BusyRuns = absl::flat_hash_set<Lsn>;

/// Returns consecutive delta runs of `runs` to merge, the smallest tier first, or none.
RunList choose_merge(std::span<const RunPtr> runs, const BusyRuns& busy_runs);

/// Estimates the bytes of `layer` that belong to other shards, because a shard from before a split wrote it.
uint64_t estimate_foreign_bytes(const Layer& layer, uint32_t shard_count);

/// The base run alone costs a page at most this many block reads.
inline constexpr size_t kTargetBlockReadCount = 2;

enum class BaseNeed {
  kNone,
  kDue,
  /// Reads are slow or the garbage keeps growing, so the base run gets all threads and no rate limit.
  kUrgent,
};

struct BaseTriggers {
  uint32_t shard_count = 1;
  uint64_t min_garbage_bytes = 0;
  /// Block reads beyond kTargetBlockReadCount per page since the last base run.
  uint64_t excess_read_count = 0;
};

/// `current_runs` start with a base run. The next one is needed once they are a quarter larger than it would
/// be, or once the excess reads have cost as much as writing it.
BaseNeed assess_base_need(std::span<const RunPtr> current_runs, const BaseTriggers& triggers);

}  // namespace baton::pageserver
