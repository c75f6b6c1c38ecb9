#pragma once

#include <atomic>
#include <optional>
#include <span>

#include "pageserver/layer/run_writer.h"
#include "pageserver/store/step_plan.h"

/// Builds runs. These functions block. They replace the newest record of a long chain by an image, so
/// that a read applies few records per run; an image that cannot be built is left out.
namespace baton::pageserver {

/// A run keeps at most this many records above a key's newest image.
inline constexpr size_t kImageChainLength = 64;
/// Reads of older positions apply at most this many records per run.
inline constexpr size_t kHistoryImageChainLength = 1024;

struct RunJob {
  const Storage& storage;
  /// Has every version up to the end of the new run.
  const View& view;
  RunWriter::LayerHandler handle_layer;
  /// Whether images are worth requests to object storage.
  bool may_download = true;
  /// Once set, merges return Cancelled.
  const std::atomic<bool>* is_cancelled = nullptr;
  /// The keys that a merge or a base run writes.
  CompactionUnit unit{};
};

/// The layers that consecutive units add to a run.
struct RunStep {
  RunPtr run;
  /// Set unless the run is complete.
  std::optional<PageKey> next_key;
};

/// Concatenates the results of consecutive units.
RunStep combine_steps(std::span<const RunStep> steps);

/// Returns the bulk layers of the delta `runs` in key order, or nullopt if those of two seals overlap.
std::optional<std::vector<LayerPtr>> collect_bulk_layers(std::span<const RunPtr> runs);

/// Writes a frozen memtable as a delta run.
StatusOr<RunPtr> seal_memtable(const RunJob& job, const Memtable& memtable);

/// Writes consecutive delta runs as one, keeping every version of the view's shard. The last unit adds
/// their bulk layers as they are, unless two overlap.
StatusOr<RunStep> merge_runs(const RunJob& job, std::span<const RunPtr> runs);

/// Writes a base run from a base run and the delta runs that follow it. It omits dropped and truncated
/// pages, and keeps the records of a page whose redo fails or whose older versions are in a kept layer.
StatusOr<RunStep> build_base_run(const RunJob& job, std::span<const RunPtr> runs);

}  // namespace baton::pageserver
