#include "pageserver/timeline/timeline.h"

#include <spdlog/spdlog.h>
#include "catalog/parameters.h"

#include <algorithm>

#include "log_client/stored_ends.h"
#include "object_store/store_clock.h"
#include "pageserver/remote/manifest_edit.h"
#include "pageserver/timeline/discarded_shard.h"

namespace baton::pageserver {
namespace {

constexpr uint64_t kDefaultRetentionSeconds = uint64_t{7} * 24 * 3600;
/// Keeps sums of times and the retention period from overflowing.
constexpr uint64_t kMaxRetentionSeconds = uint64_t{1000} * 365 * 24 * 3600;
constexpr Duration kMinSkipInterval = 250ms;

void update_file_uses(Timeline& timeline) {
  if (!timeline.is_running()) return;
  timeline.layers.set_is_followed(timeline.get_cache_role() == Role::kFollower);
  // A replica can have to start during an object storage outage, from a checkpoint below the last base run.
  if (timeline.ingester)
    timeline.layers.set_replica_start_lsn(timeline.get_replica_start_lsn(/*is_suspended=*/true));
}

}  // namespace

Role get_role(const proto::TenantRecord& tenant, ShardId shard, const std::string& node_id) {
  if (shard.count != static_cast<uint32_t>(tenant.shards_size())) return Role::kUnassigned;
  const auto& pageservers = tenant.shards(static_cast<int>(shard.index)).pageservers();
  const auto position = std::find(pageservers.begin(), pageservers.end(), node_id);
  if (position == pageservers.end()) return Role::kUnassigned;
  return position == pageservers.begin() ? Role::kOwner : Role::kFollower;
}

int64_t get_retention_us(const proto::TenantRecord& tenant) {
  const uint64_t seconds =
      tenant.retention_seconds() != 0 ? tenant.retention_seconds() : kDefaultRetentionSeconds;
  return static_cast<int64_t>(std::min(seconds, kMaxRetentionSeconds)) * 1'000'000;
}

std::filesystem::path get_local_state_path(const Context& context, const ShardKey& key) {
  return context.timeline_directory / fmt::format("{}-{}-{}", key.timeline, key.shard.index, key.shard.count);
}

Timeline::Timeline(Context& shared_context, ShardKey shard_key, rpc::Client& loop_client,
                   catalog::TenantPtr record, std::function<void(IdleState)> handle_stop)
    : context(shared_context),
      key(shard_key),
      executor(loop_client.get_executor()),
      client(loop_client),
      gate([this] {
        asio::post(executor, [self = shared_from_this()] { self->reader_waiting.notify_all(); });
      }),
      tenant(std::move(record)),
      changed(executor),
      reader_waiting(executor),
      layers(context.cache, key),
      handle_stop_(std::move(handle_stop)) {
  ++context.attached_timeline_count;
}

Timeline::~Timeline() { --context.attached_timeline_count; }

bool Timeline::is_idle() const {
  const Role role = get_role();
  // discard_shard retains only what the local state file lists.
  const bool is_writing =
      !layers.get_frozen_memtables().empty() || run_change_count != persisted_change_count;
  if (is_writing && std::max(restart_lsn, layers.get_uploaded_lsn()) < released_lsn_) return false;
  // A follower outlasts the owner, so that it sees the owner's last upload.
  const Duration timeout = context.options.idle_timeout * (role == Role::kFollower ? 2 : 1);
  return (role == Role::kUnassigned || !is_writer_active) && Clock::now() - last_activity_time >= timeout;
}

bool Timeline::is_uploading_for_split() const {
  return tenant->pending_shard_count() != 0 && get_role() == Role::kOwner && !sync.is_object_storage_failing;
}

bool Timeline::has_pending_work() const {
  if (!layers.get_frozen_memtables().empty() || run_change_count != persisted_change_count) return true;
  if (sync.is_rolled_back || sync.is_running || is_warming || compaction.is_waiting ||
      compaction.job_count > 0)
    return true;
  if (get_role() != Role::kOwner) return false;
  return !layers.get_local_runs().empty() || get_next_maintenance_us() <= get_unix_time_us();
}

Lsn Timeline::get_local_lsn() const {
  const auto& frozen = layers.get_frozen_memtables();
  return std::max({layers.get_sealed_lsn(), frozen.empty() ? Lsn() : frozen.back().memtable->get_end_lsn(),
                   ingester && ingest_error.ok() ? ingester->get_record_end_lsn() : Lsn()});
}

Lsn Timeline::get_replica_start_lsn(bool is_suspended) const {
  if (is_suspended && tenant->replica_agents().empty()) return Lsn(UINT64_MAX);
  return ingester ? ingester->get_checkpoint_redo_lsn() : Lsn();
}

Lsn Timeline::find_oldest_slot_lsn() const {
  if (ingester) return ingester->find_oldest_slot_lsn(key.timeline);
  return catalog::has_logical_wal(*tenant) ? Lsn() : Lsn(UINT64_MAX);
}

bool Timeline::should_offload_history(Lsn oldest_reader_lsn) const {
  return count_history_layers(layers.get_manifest(), oldest_reader_lsn) >=
         context.options.manifest_history_layer_count;
}

int64_t Timeline::get_next_maintenance_us() const {
  const proto::Manifest& manifest = layers.get_manifest();
  if (manifest.runs().empty()) return INT64_MAX;
  const Lsn oldest_reader_lsn = get_replica_start_lsn(!is_writer_active);
  if (!manifest.pending_runs().empty() || should_offload_history(oldest_reader_lsn)) return 0;
  int64_t time_us = get_next_expiry_time(manifest, object_store::get_earliest_unix_time_us(),
                                         get_retention_us(*tenant), oldest_reader_lsn)
                        .value_or(INT64_MAX);
  if (manifest.wal_deletion_time_us() != 0) time_us = std::min(time_us, manifest.wal_deletion_time_us());
  if (!manifest.unlinked_objects().empty()) {
    const int64_t delay_us = to_milliseconds(context.options.deletion_delay) * 1000;
    time_us = std::min(time_us, manifest.unlinked_objects(0).unix_time_us() + delay_us);
  }
  return time_us;
}

void Timeline::set_tenant(catalog::TenantPtr record) {
  const bool was_assigned = get_role() != Role::kUnassigned;
  tenant = std::move(record);
  is_move_target &= get_role() == Role::kUnassigned;
  if (was_assigned && get_role() == Role::kUnassigned && is_running()) {
    freeze_memtable();
    released_lsn_ = get_local_lsn();
  }
  update_file_uses(*this);
  compaction.is_cancelled = !is_running() || get_role() != Role::kOwner;
  changed.notify_all();
}

void Timeline::stop(Phase final_phase, const Status& reason) {
  if (!is_running()) return;
  phase = final_phase;
  compaction.is_cancelled = true;
  if (phase == Phase::kDiscarded) {
    discard_shard(context, client, key, layers.encode());
    layers.release_files();
  }
  handle_stop_({ingested_lsn, layers.get_local_runs().empty() ? get_next_maintenance_us() : 0});
  gate.publish_view(nullptr, Lsn());
  gate.set_error(reason);
  changed.notify_all();
  reader_waiting.notify_all();
}

void Timeline::publish_layers() {
  if (!is_running()) return;
  update_file_uses(*this);
  gate.publish_view(layers.make_view(), std::max(ingester ? ingested_lsn : Lsn(), layers.get_sealed_lsn()));
  changed.notify_all();
}

void Timeline::publish_ingested_lsn() {
  ingested_lsn = ingester->get_received_lsn();
  update_file_uses(*this);
  gate.publish_lsn(std::max(ingested_lsn, layers.get_sealed_lsn()));
}

void Timeline::advance_read_position(const proto::CommittedPosition& position) {
  log_client::advance_position(read_position, position);
}

void Timeline::add_local_run(const RunPtr& run) {
  if (!is_running()) return run->discard_files();
  layers.add_local_run(run);
  ++run_change_count;
  publish_layers();
}

void Timeline::start_compaction(const RunList& inputs) {
  ++compaction.job_count;
  compaction.is_building_base = compaction.is_building_base || inputs.front()->is_base;
  for (const RunPtr& run : inputs) compaction.busy_runs.insert(run->end_lsn);
}

void Timeline::finish_compaction(const RunList& inputs) {
  --compaction.job_count;
  compaction.is_building_base = compaction.is_building_base && !inputs.front()->is_base;
  for (const RunPtr& run : inputs) compaction.busy_runs.erase(run->end_lsn);
  changed.notify_all();
}

void Timeline::adopt_manifest(const proto::Manifest& manifest) {
  if (!is_running() || !layers.adopt_manifest(manifest)) return;
  advance_read_position(manifest.read_position());
  if (ingester) {
    const Lsn lsn = ingester->get_record_end_lsn();
    // Restoring skips WAL that the manifest covers, and which may no longer exist.
    const bool is_far_behind = lsn + context.options.memtable_bytes < layers.get_uploaded_lsn();
    if (is_far_behind || lsn.value < manifest.reclaimed_lsn()) ingester.reset();
  }
  if (!ingester) layers.reset_memtables(layers.get_sealed_lsn());
  ++run_change_count;
  publish_layers();
}

Task<Status> Timeline::refresh_manifest() {
  const ManifestVersion known = get_version(layers.get_manifest());
  const StatusOr<StoredManifest> stored = co_await context.download_pool.run(
      key.timeline, [&] { return read_active_manifest(*context.objects, key, known); });
  if (is_rollback(stored.status())) {
    sync.is_manifest_current = false;
    changed.notify_all();
  }
  CO_RETURN_IF_ERROR(stored.status());
  sync.is_manifest_current = true;
  adopt_manifest(stored->manifest);
  co_return OkStatus();
}

void Timeline::skip_uploaded_wal() {
  if (!is_running() || get_role() == Role::kOwner || !ingester || Clock::now() < next_skip_time_) return;
  next_skip_time_ = TimePoint::max();
  spawn(executor, [](TimelinePtr self) -> Task<> {
    // The sync task meets and reports the same errors.
    (co_await self->refresh_manifest()).IgnoreError();
    self->next_skip_time_ = Clock::now() + kMinSkipInterval;
  }(shared_from_this()));
}

void Timeline::freeze_memtable() {
  if (!ingester || !ingest_error.ok()) return;
  if (ingester->get_record_end_lsn() == layers.get_active_memtable().get_start_lsn()) return;
  const StatusOr<IngestState> state = IngestState::capture(*ingester);
  ingest_error = state.status();
  if (!state.ok()) return;
  layers.freeze_memtable(*state, Clock::now());
  publish_layers();
}

void Timeline::handle_storage_error(const Status& error) {
  if (!is_running() || !is_local_layer_lost(error) || layers.get_local_runs().empty()) return;
  spdlog::warn("{}: ingesting again from {}: {}", to_string(key), layers.get_uploaded_lsn(), error);
  layers.discard_local_runs();
  ingester.reset();
  layers.reset_memtables(layers.get_sealed_lsn());
  ++run_change_count;
  publish_layers();
}

}  // namespace baton::pageserver
