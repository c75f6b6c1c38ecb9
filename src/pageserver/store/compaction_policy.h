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

/// Returns whether `current_runs`, which start with a base run, are so much larger than a new base run
/// would be that it is worth writing.
bool should_build_base(std::span<const RunPtr> current_runs, uint32_t shard_count,
                       uint64_t min_garbage_bytes);

}  // namespace baton::pageserver
