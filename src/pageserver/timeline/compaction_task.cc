#include <spdlog/spdlog.h>

#include "pageserver/store/compaction.h"
#include "pageserver/timeline/tasks.h"
#include "runtime/metrics.h"

namespace baton::pageserver {
namespace {

/// One job may take long while the other merges the runs that arrive meanwhile.
constexpr size_t kMaxJobCount = 2;
constexpr Duration kFailureDelay = 10s;
constexpr Duration kBaseSlotPollInterval = 1s;
/// Garbage below this many memtable sizes never justifies a base run.
constexpr uint64_t kMinGarbageFactor = 2;

enum class JobKind { kLocalMerge, kMerge, kBase };

struct Plan {
  JobKind kind = JobKind::kMerge;
  RunList inputs;
};

Plan choose_job(const Timeline& timeline) {
  if (timeline.compaction_job_count >= kMaxJobCount) return {};
  if (timeline.get_role() != Role::kOwner || timeline.is_object_storage_failing) {
    return {JobKind::kLocalMerge, choose_merge(timeline.layers.get_local_runs(), timeline.busy_runs)};
  }
  const auto runs = get_current_runs(timeline.layers.get_remote_runs());
  const Context& context = timeline.context;
  const bool has_base_slot = context.base_job_count < (context.options.compaction_thread_count + 1) / 2;
  if (!timeline.is_building_base && has_base_slot &&
      should_build_base(runs, timeline.key.shard.count, kMinGarbageFactor * context.options.memtable_bytes)) {
    // Running merges finish first, because the base run must follow a run boundary.
    return timeline.busy_runs.empty() ? Plan{JobKind::kBase, {runs.begin(), runs.end()}} : Plan{};
  }
  return {JobKind::kMerge, choose_merge(runs, timeline.busy_runs)};
}

/// Uploads each file as it is completed, so that a job of any size fits in the cache.
StatusOr<RunPtr> compact_remote_runs(const Timeline& timeline, const Plan& plan, const View& view,
                                     uint64_t generation) {
  Context& context = timeline.context;
  std::vector<std::string> object_keys;
  const auto upload = make_uploader(context.layers, to_string(timeline.key), generation);
  const auto handle_layer = [&](const LayerPtr& layer) {
    object_keys.push_back(make_layer_key(to_string(timeline.key), generation, layer->info.id()));
    return upload(layer);
  };
  const RunJob job{context.storage, view, handle_layer, true, &timeline.is_compaction_cancelled};
  auto run = plan.kind == JobKind::kBase ? build_base_run(job, plan.inputs) : merge_runs(job, plan.inputs);
  if (run.ok() && timeline.is_compaction_cancelled) {
    (*run)->discard_files();
    run = absl::CancelledError("the compaction was cancelled");
  }
  // No manifest lists them. What this leaves behind, the next generation finds.
  if (!run.ok() && !object_keys.empty()) context.objects->remove(object_keys).IgnoreError();
  return run;
}

Task<> run_job(TimelinePtr timeline, Plan plan) {
  static auto& written_bytes = metrics::get_counter("baton_pageserver_compacted_bytes_total",
                                                    "Uncompressed bytes written by compaction");
  Context& context = timeline->context;
  const uint64_t generation = timeline->generation;
  // Without memtables, which a long job would keep in memory.
  const View view{timeline->key.timeline, timeline->key.shard, timeline->layers.get_all_runs()};
  const StatusOr<RunPtr> run = co_await context.compaction_pool.run(timeline->key.timeline, [&] {
    if (plan.kind != JobKind::kLocalMerge) return compact_remote_runs(*timeline, plan, view, generation);
    return merge_runs({context.storage, view, make_syncer(context.layers), false}, plan.inputs);
  });
  if (plan.kind == JobKind::kBase) --context.base_job_count;
  if (!run.ok()) {
    if (!absl::IsCancelled(run.status())) {
      spdlog::warn("{}: compaction failed: {}", to_string(timeline->key), run.status());
      timeline->handle_storage_error(run.status());
      co_await timeline->changed.wait_until([&] { return !timeline->is_running(); },
                                            Clock::now() + kFailureDelay);
    }
    co_return timeline->finish_compaction(plan.inputs);
  }
  written_bytes.Increment(static_cast<double>((*run)->get_raw_bytes()));
  if (plan.kind == JobKind::kLocalMerge) {
    timeline->add_local_run(*run);
  } else if (timeline->is_running() && timeline->generation == generation) {
    timeline->compaction_results.push_back({*run, std::move(plan.inputs), generation});
    co_return timeline->changed.notify_all();
  } else {
    (*run)->discard_files();
  }
  timeline->finish_compaction(plan.inputs);
}

}  // namespace

Task<> run_compaction(TimelinePtr timeline) {
  while (timeline->is_running()) {
    Plan plan = choose_job(*timeline);
    const bool needs_generation =
        !plan.inputs.empty() && plan.kind != JobKind::kLocalMerge && timeline->generation == 0;
    if (std::exchange(timeline->wants_compaction, needs_generation) != needs_generation)
      timeline->changed.notify_all();
    if (plan.inputs.empty() || needs_generation) {
      const bool awaits_slot = timeline->context.base_job_count > 0;
      co_await timeline->changed.wait(awaits_slot ? Clock::now() + kBaseSlotPollInterval : TimePoint::max());
      continue;
    }
    if (plan.kind == JobKind::kBase) ++timeline->context.base_job_count;
    timeline->start_compaction(plan.inputs);
    spawn(timeline->executor, run_job(timeline, std::move(plan)));
  }
}

}  // namespace baton::pageserver
