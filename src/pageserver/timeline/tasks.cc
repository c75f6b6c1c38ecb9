#include "pageserver/timeline/tasks.h"

#include <spdlog/spdlog.h>

#include "pageserver/low_priority.h"
#include "pageserver/remote/layer_copies.h"
#include "pageserver/remote/restoration.h"
#include "pageserver/store/compaction.h"
#include "pageserver/timeline/missing_shards.h"
#include "runtime/metrics.h"

namespace baton::pageserver {
namespace {

constexpr Duration kRetryDelay = 500ms;
/// A follower waits this long for the owner's upload to make a memtable redundant.
constexpr Duration kFollowerSealDelay = 10s;
constexpr size_t kFollowerSealBacklog = 3;

Task<Status> load_stored_manifest(TimelinePtr timeline) {
  const Status status = co_await timeline->refresh_manifest();
  Context& context = timeline->context;
  const ShardKey key = timeline->key;
  if (timeline->get_role() == Role::kUnassigned) co_return status;
  if (is_snapshot_missing(status)) {
    co_return co_await context.upload_pool.run(
        key.timeline, [&] { return add_intact_position(*context.objects, key, status); });
  }
  if (!absl::IsNotFound(status)) co_return status;
  CO_ASSIGN_OR_RETURN(const catalog::TenantPtr tenant, co_await context.upload_pool.run(key.timeline, [&] {
    return read_assigned_record(context, key);
  }));
  CO_RETURN_IF_ERROR(co_await recreate_missing_shards(&context, &timeline->client, tenant, key.shard));
  co_return co_await timeline->refresh_manifest();
}

Task<Status> load_layers(TimelinePtr timeline) {
  proto::LocalTimeline stored;
  const Status status = co_await timeline->context.read_pool.run(timeline->key.timeline, [&]() -> Status {
    RETURN_IF_ERROR(read_message_file(get_local_state_path(timeline->context, timeline->key), stored));
    return check_manifest(stored.manifest());
  });
  if (!status.ok()) {
    if (!absl::IsNotFound(status))
      spdlog::warn("{}: ignoring the local state: {}", to_string(timeline->key), status);
    co_return co_await load_stored_manifest(timeline);
  }
  timeline->layers.load(stored);
  timeline->advance_read_position(stored.read_position());
  if (timeline->phase == Timeline::Phase::kDiscarded) timeline->layers.release_files();
  timeline->restart_lsn = timeline->layers.get_sealed_lsn();
  timeline->publish_layers();
  co_return OkStatus();
}

TimePoint get_seal_time(const Timeline& timeline) {
  const auto& frozen = timeline.layers.get_frozen_memtables();
  if (frozen.empty()) return TimePoint::max();
  const bool should_wait = timeline.get_role() != Role::kOwner && frozen.size() < kFollowerSealBacklog &&
                           !timeline.sync.is_object_storage_failing &&
                           Memtable::get_total_bytes() < timeline.context.options.total_memtable_bytes;
  return frozen.front().frozen_at + (should_wait ? kFollowerSealDelay : 0s);
}

Task<StatusOr<RunPtr>> write_memtable(TimelinePtr timeline, MemtablePtr memtable) {
  static auto& duration =
      metrics::get_latency_histogram("baton_pageserver_seal_seconds", "Time to write a memtable");
  Context& context = timeline->context;
  const ViewPtr view = timeline->layers.make_view();
  const RunJob job{context.storage, *view, make_seal_handler(context.layers, *memtable),
                   !timeline->sync.is_object_storage_failing};
  const bool is_keeping_up = timeline->layers.get_frozen_memtables().size() == 1;
  co_return co_await context.seal_pool.run(timeline->key.timeline, [&] {
    const LowPriority priority(is_keeping_up);
    const TimePoint start_time = Clock::now();
    auto run = seal_memtable(job, *memtable);
    duration.Observe(to_seconds(Clock::now() - start_time));
    if (absl::IsResourceExhausted(run.status()))
      context.full_disk.record_failure(memtable->get_size_bytes(), Clock::now());
    return run;
  });
}

}  // namespace

void ErrorLog::record_result(const Status& status) {
  if (std::exchange(last_code_, status.code()) == status.code()) return;
  if (status.ok()) {
    spdlog::info("{} recovered", subject_);
  } else {
    spdlog::warn("{} failed: {}", subject_, status);
  }
}

Task<> run_timeline(TimelinePtr timeline) {
  if (const Status status = co_await load_layers(timeline); !status.ok()) {
    spdlog::warn("cannot attach {}: {}", to_string(timeline->key), status);
    const StatusCode code = absl::IsNotFound(status) ? StatusCode::kUnavailable : status.code();
    timeline->stop(Timeline::Phase::kDiscarded,
                   make_error(code, "cannot attach {}: {}", to_string(timeline->key), status));
  }
  if (!timeline->is_running()) co_return;
  spdlog::info("attached {} at {}", to_string(timeline->key), timeline->layers.get_sealed_lsn());
  for (const auto run_task :
       {run_ingest, run_sealing, run_persistence, run_sync, run_compaction, run_warming}) {
    spawn(timeline->executor, run_task(timeline));
  }
}

Task<> run_sealing(TimelinePtr timeline) {
  ErrorLog log(timeline->key, "sealing");
  while (timeline->is_running()) {
    if (const TimePoint seal_time = get_seal_time(*timeline); seal_time > Clock::now()) {
      co_await timeline->changed.wait(seal_time);
      continue;
    }
    // Two memtables at a time let sealing keep up with ingest during a catch-up.
    std::vector<Task<StatusOr<RunPtr>>> writes;
    for (const auto& frozen : timeline->layers.get_frozen_memtables()) {
      if (writes.size() < 2) writes.push_back(write_memtable(timeline, frozen.memtable));
    }
    Status status;
    for (const auto& run : co_await await_all(std::move(writes))) {
      status.Update(run.status());
      if (run.ok()) timeline->add_local_run(*run);
    }
    log.record_result(status);
    if (!status.ok()) co_await sleep_for(kRetryDelay);
  }
}

Task<> run_persistence(TimelinePtr timeline) {
  ErrorLog log(timeline->key, "writing the local state");
  const std::filesystem::path path = get_local_state_path(timeline->context, timeline->key);
  // These references keep the files that the state file lists.
  RunList persisted_runs = timeline->layers.get_all_runs();
  while (timeline->is_running()) {
    const uint64_t change_count = timeline->run_change_count;
    if (change_count == timeline->persisted_change_count) {
      co_await timeline->changed.wait();
      continue;
    }
    proto::LocalTimeline stored = timeline->layers.encode();
    stored.set_next_maintenance_us(timeline->get_next_maintenance_us());
    *stored.mutable_read_position() = timeline->read_position;
    RunList runs = timeline->layers.get_all_runs();
    const Status status = co_await timeline->context.seal_pool.run(
        timeline->key.timeline, [&] { return write_message_file(path, stored); });
    log.record_result(status);
    if (timeline->phase == Timeline::Phase::kDiscarded) remove_tree(path).IgnoreError();
    if (status.ok()) {
      timeline->persisted_change_count = change_count;
      timeline->restart_lsn = runs.back()->end_lsn;
      persisted_runs = std::move(runs);
    } else {
      // On a full disk, removing those files is what makes room.
      persisted_runs.clear();
      co_await sleep_for(kRetryDelay);
    }
  }
}

}  // namespace baton::pageserver
