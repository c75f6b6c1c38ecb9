#include <spdlog/spdlog.h>

#include <mutex>

#include "pageserver/low_priority.h"
#include "pageserver/store/compaction.h"
#include "pageserver/timeline/tasks.h"
#include "runtime/metrics.h"

namespace baton::pageserver {
namespace {

/// One job may take long while the other merges the runs that arrive meanwhile.
constexpr size_t kMaxJobCount = 2;
/// A shard with more current runs is behind with its merges.
constexpr size_t kMaxLowPriorityRunCount = 4 * kMergeWidth;
constexpr Duration kFailureDelay = 10s;
/// The input of one unit, in memtable sizes. A step runs its units in parallel and commits them together. A
/// restart or an outage repeats at most one step, and other shards get a turn after each unit.
constexpr uint64_t kUnitSizeFactor = 8;
/// Garbage below this many memtable sizes never justifies a base run.
constexpr uint64_t kMinGarbageFactor = 2;

enum class JobKind { kLocalMerge, kMerge, kBase };

struct Plan {
  JobKind kind = JobKind::kMerge;
  RunList inputs;
  PageKey start_key;
};

BaseNeed get_base_need(const Timeline& timeline) {
  return assess_base_need(
      get_current_runs(timeline.layers.get_remote_runs()),
      {timeline.key.shard.count, kMinGarbageFactor * timeline.context.options.memtable_bytes,
       timeline.compaction.excess_read_count});
}

std::vector<Plan> list_pending_plans(const LayerSet& layers) {
  std::vector<Plan> plans;
  for (const proto::PendingRun& pending : layers.get_manifest().pending_runs()) {
    const proto::RunInfo& output = pending.run();
    Plan plan{output.is_base() ? JobKind::kBase : JobKind::kMerge, {}, decode_key(pending.next_key())};
    for (const RunPtr& run : get_current_runs(layers.get_remote_runs())) {
      const bool is_after_start = output.is_base() || run->end_lsn.value > output.start_lsn();
      if (is_after_start && run->end_lsn.value <= output.end_lsn()) plan.inputs.push_back(run);
    }
    if (!plan.inputs.empty()) plans.push_back(std::move(plan));
  }
  return plans;
}

/// Neither the inputs nor the output can be evicted, and seals need the disk more.
Plan choose_local_merge(const Timeline& timeline) {
  RunList inputs = choose_merge(timeline.layers.get_local_runs(), timeline.compaction.busy_runs);
  uint64_t input_bytes = 0;
  for (const RunPtr& run : inputs) input_bytes += sum_raw_bytes(run->get_merged_layers());
  if (input_bytes > timeline.context.cache.get_available_bytes() / 2) return {};
  return {JobKind::kLocalMerge, std::move(inputs)};
}

Plan choose_job(const Timeline& timeline) {
  if (timeline.compaction.job_count >= kMaxJobCount) return {};
  if (timeline.get_role() != Role::kOwner || timeline.sync.is_object_storage_failing) {
    return choose_local_merge(timeline);
  }
  BusyRuns reserved_runs = timeline.compaction.busy_runs;
  bool is_building_base = timeline.compaction.is_building_base;
  Plan resumed_plan;
  for (Plan& plan : list_pending_plans(timeline.layers)) {
    for (const RunPtr& run : plan.inputs) reserved_runs.insert(run->end_lsn);
    is_building_base |= plan.kind == JobKind::kBase;
    if (resumed_plan.inputs.empty() && !timeline.compaction.busy_runs.contains(plan.inputs.back()->end_lsn))
      resumed_plan = std::move(plan);
  }
  if (!resumed_plan.inputs.empty() && timeline.compaction.job_count == 0) return resumed_plan;
  const auto runs = get_current_runs(timeline.layers.get_remote_runs());
  if (!is_building_base && get_base_need(timeline) != BaseNeed::kNone) {
    // Merges finish first, because they replace the inputs.
    return reserved_runs.empty() ? Plan{JobKind::kBase, {runs.begin(), runs.end()}} : resumed_plan;
  }
  RunList inputs = choose_merge(runs, reserved_runs);
  return inputs.empty() ? resumed_plan : Plan{JobKind::kMerge, std::move(inputs)};
}

/// Uploads each file as it is completed, so that a job of any size fits in the cache.
Task<StatusOr<RunStep>> compact_remote_runs(Timeline* timeline, const Plan* plan, const View* view,
                                            uint64_t generation, bool is_keeping_up) {
  Context& context = timeline->context;
  FairPool& pool = context.compaction_pool;
  const StepLimits limits{plan->start_key, kUnitSizeFactor * context.options.memtable_bytes,
                          is_keeping_up ? 1 : context.options.compaction_thread_count};
  CO_ASSIGN_OR_RETURN(const std::vector<CompactionUnit> units, co_await pool.run(view->timeline, [&] {
    return plan_step(context.storage, *view, plan->inputs, limits);
  }));

  const std::string prefix = to_string(timeline->key);
  const ObjectOrigin origin{plan->inputs.back()->end_lsn, generation};
  const auto upload =
      make_uploader(context.layers, prefix, origin,
                    is_keeping_up ? timeline->transfer_rate.get_limit_bytes(Clock::now()) : 0);
  std::mutex mutex;
  std::vector<std::string> object_keys;
  const auto handle_layer = [&](const LayerPtr& layer) {
    {
      const std::lock_guard lock(mutex);
      object_keys.push_back(make_layer_key(prefix, origin, layer->info.id()));
    }
    return upload(layer);
  };
  std::vector<Task<StatusOr<RunStep>>> writes;
  writes.reserve(units.size());
  for (const CompactionUnit& unit : units) {
    writes.push_back(pool.run(view->timeline, [&, unit] {
      const LowPriority priority(is_keeping_up);
      const RunJob job{context.storage, *view, handle_layer, true, &timeline->compaction.is_cancelled, unit};
      return plan->kind == JobKind::kBase ? build_base_run(job, plan->inputs) : merge_runs(job, plan->inputs);
    }));
  }
  Status status;
  std::vector<RunStep> steps;
  for (StatusOr<RunStep>& step : co_await await_all(std::move(writes))) {
    status.Update(step.status());
    if (step.ok()) steps.push_back(*std::move(step));
  }
  if (timeline->compaction.is_cancelled) status.Update(absl::CancelledError("the compaction was cancelled"));
  if (status.ok()) co_return combine_steps(steps);
  for (const RunStep& step : steps) step.run->discard_files();
  // No manifest lists them. What this leaves behind, the next generation finds.
  if (!object_keys.empty())
    (co_await pool.run(view->timeline, [&] { return context.objects->remove(object_keys); })).IgnoreError();
  co_return status;
}

Task<StatusOr<RunStep>> write_step(Timeline* timeline, const Plan* plan, uint64_t generation) {
  Context& context = timeline->context;
  View view = *timeline->layers.make_view();
  // A long job would keep them in memory.
  view.memtables.clear();
  const bool has_few_runs = get_current_runs(view.runs).size() <= kMaxLowPriorityRunCount;
  if (plan->kind != JobKind::kLocalMerge) {
    const bool is_keeping_up = has_few_runs && get_base_need(*timeline) != BaseNeed::kUrgent;
    co_return co_await compact_remote_runs(timeline, plan, &view, generation, is_keeping_up);
  }
  co_return co_await context.compaction_pool.run(view.timeline, [&] {
    const LowPriority priority(has_few_runs);
    return merge_runs({context.storage, view, make_syncer(context.layers), false}, plan->inputs);
  });
}

Task<> run_job(TimelinePtr timeline, Plan plan) {
  static auto& written_bytes = metrics::get_counter("baton_pageserver_compacted_bytes_total",
                                                    "Uncompressed bytes written by compaction");
  const uint64_t generation = timeline->sync.owner.get_generation();
  const StatusOr<RunStep> step = co_await write_step(timeline.get(), &plan, generation);
  if (!step.ok()) {
    if (!absl::IsCancelled(step.status())) {
      spdlog::warn("{}: compaction failed: {}", to_string(timeline->key), step.status());
      timeline->handle_storage_error(step.status());
      co_await timeline->changed.wait_until([&] { return !timeline->is_running(); },
                                            Clock::now() + kFailureDelay);
    }
    co_return timeline->finish_compaction(plan.inputs);
  }
  written_bytes.Increment(static_cast<double>(sum_raw_bytes(step->run->get_merged_layers())));
  if (plan.kind == JobKind::kBase && !step->next_key) timeline->compaction.excess_read_count = 0;
  if (plan.kind == JobKind::kLocalMerge) {
    timeline->add_local_run(step->run);
  } else if (timeline->is_running() && timeline->sync.owner.get_generation() == generation) {
    timeline->compaction.results.push_back({*step, plan.start_key, std::move(plan.inputs), generation});
    co_return timeline->changed.notify_all();
  } else {
    step->run->discard_files();
  }
  timeline->finish_compaction(plan.inputs);
}

}  // namespace

Task<> run_compaction(TimelinePtr timeline) {
  while (timeline->is_running()) {
    Plan plan = choose_job(*timeline);
    const bool needs_generation =
        !plan.inputs.empty() && plan.kind != JobKind::kLocalMerge && !timeline->sync.owner.is_held();
    if (std::exchange(timeline->compaction.is_waiting, needs_generation) != needs_generation)
      timeline->changed.notify_all();
    if (plan.inputs.empty() || needs_generation) {
      co_await timeline->changed.wait();
      continue;
    }
    timeline->start_compaction(plan.inputs);
    spawn(timeline->executor, run_job(timeline, std::move(plan)));
  }
}

}  // namespace baton::pageserver
