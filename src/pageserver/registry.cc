#include "pageserver/registry.h"

#include <spdlog/spdlog.h>

#include "node/catalog_peers.h"
#include "pageserver/timeline/discarded_shard.h"
#include "pageserver/timeline/tasks.h"
#include "runtime/metrics.h"

namespace baton::pageserver {
namespace {

constexpr Duration kMaintenanceInterval = 1s;
constexpr Duration kAttachRetryDelay = 2s;
/// Lets a request find and repair a rollback of an ARCHIVED timeline.
constexpr Duration kArchivedDetachDelay = 5s;
/// Shards attached per interval for maintenance alone, which spreads the work after a restart.
constexpr size_t kMaxMaintenanceAttachCount = 10;

struct LogActivity {
  bool is_writer_active = false;
  Lsn commit_lsn;
};

LogActivity get_log_activity(const consensus::QuorumView* view) {
  LogActivity activity;
  if (view == nullptr) return activity;
  for (const auto& [keeper_id, state] : view->get_states()) {
    const auto phase = state.writer().phase();
    const bool is_running = phase == proto::Writer::STARTING || phase == proto::Writer::READY;
    activity.is_writer_active |=
        is_running && !state.is_writer_silent() && state.status() == proto::LogState::ACTIVE;
    activity.commit_lsn = std::max(activity.commit_lsn, Lsn(state.commit_lsn()));
  }
  return activity;
}

bool is_served(const catalog::TenantPtr& tenant) {
  return tenant && tenant->state() != proto::TenantRecord::DELETING;
}

void discard_local_state(Context& context, rpc::Client& client, const ShardKey& key) {
  proto::LocalTimeline stored;
  LayerSet layers(context.cache, key);
  if (read_message_file(get_local_state_path(context, key), stored).ok()) layers.load(stored);
  discard_shard(context, client, key, layers.encode());
  layers.release_files();
}

/// Runs on the timeline's event loop.
void apply_end_state(Timeline& timeline, proto::TimelineState state, TimePoint detach_time) {
  timeline.is_writer_active = false;
  const Status reason = make_error(StatusCode::kNotFound, "timeline {} was deleted", timeline.key.timeline);
  if (state == proto::TIMELINE_PURGED) return timeline.stop(Timeline::Phase::kDiscarded, reason);
  const SyncState& sync = timeline.sync;
  const bool is_repairing =
      (sync.is_rolled_back || sync.is_checking_manifest || sync.is_running) && !absl::IsDataLoss(sync.error);
  if (state == proto::TIMELINE_ARCHIVED && Clock::now() >= detach_time && !is_repairing &&
      timeline.run_change_count == timeline.persisted_change_count)
    timeline.stop(Timeline::Phase::kDetached, reason);
}

IdleState get_idle_state(const proto::LocalTimeline& stored) {
  if (stored.local_runs().empty()) return {get_uploaded_lsn(stored.manifest()), stored.next_maintenance_us()};
  return {Lsn(stored.local_runs().rbegin()->end_lsn()), 0};
}

}  // namespace

Registry::Registry(Context& context, node::Node& node)
    : context_(context),
      node_(node),
      watcher_(node.executor, node.secret.get_cluster_credential(),
               [this](TimelineId timeline) { reconcile(timeline); }) {
  for (const Executor& executor : node::start_event_loops("ps-ingest", context.options.ingest_thread_count)) {
    clients_.push_back(std::make_unique<rpc::Client>(executor, node.secret.get_cluster_credential()));
  }
}

Status Registry::start() {
  RETURN_IF_ERROR(load_local_states());
  node_.catalog->add_tenant_listener(
      [this](const catalog::TenantPtr& previous, const catalog::TenantPtr& current) {
        asio::post(node_.executor, [this, previous, current] {
          if (previous && (!current || previous->timeline() != current->timeline()))
            reconcile(TimelineId(previous->timeline()));
          if (!current) return;
          const TimelineId timeline(current->timeline());
          if (previous && previous->retention_seconds() != current->retention_seconds()) {
            for (auto slot = slots_.lower_bound({timeline, {0, 0}});
                 slot != slots_.end() && slot->first.timeline == timeline; ++slot) {
              slot->second.idle.next_maintenance_us = 0;
            }
          }
          reconcile(timeline);
        });
      });
  spawn(node_.executor, run_maintenance());
  return OkStatus();
}

Status Registry::load_local_states() {
  RETURN_IF_ERROR(make_directories(context_.timeline_directory));
  absl::flat_hash_set<uint64_t> layer_ids;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(context_.timeline_directory, error)) {
    proto::LocalTimeline stored;
    const Status status = read_message_file(entry.path(), stored);
    const ShardKey key{TimelineId(stored.timeline()), {stored.shard_index(), stored.shard_count()}};
    if (!status.ok() || entry.path() != get_local_state_path(context_, key)) {
      spdlog::warn("removing {}, which is damaged or temporary", entry.path().string());
      RETURN_IF_ERROR(remove_tree(entry.path()));
      continue;
    }
    LayerSet layers(context_.cache, key);
    layers.load(stored);
    for (const RunPtr& run : layers.get_file_runs()) {
      for (const LayerPtr& layer : run->layers) layer_ids.insert(layer->info.id());
    }
    slots_[key].idle = get_idle_state(stored);
  }
  if (error) return make_errno_error(error.value(), "cannot list " + context_.timeline_directory.string());
  RETURN_IF_ERROR(resume_discarded_shards(context_, *node_.client, layer_ids));
  return context_.cache.load(layer_ids);
}

TimelinePtr Registry::find_timeline(const ShardKey& key) {
  const std::shared_lock lock(mutex_);
  const auto entry = attached_timelines_.find(key);
  return entry == attached_timelines_.end() ? nullptr : entry->second;
}

Task<StatusOr<TimelinePtr>> Registry::get_timeline(ShardKey key) {
  if (TimelinePtr timeline = find_timeline(key)) co_return timeline;
  co_return co_await run_on(node_.executor, attach_on_demand(key));
}

Task<StatusOr<catalog::TenantPtr>> Registry::get_tenant(
    TimelineId timeline, std::function<bool(const proto::TenantRecord&)> is_expected) {
  catalog::TenantPtr tenant = node_.catalog->find_tenant(timeline);
  if (!tenant && !node_.catalog->is_current()) {
    co_await run_on(node_.executor, fetch_peer_catalog());
    tenant = node_.catalog->find_tenant(timeline);
  }
  if (!tenant || !is_expected(*tenant)) {
    const Status status =
        co_await run_blocking(node_.blocking_executor, [this] { return node_.catalog->refresh(); });
    tenant = node_.catalog->find_tenant(timeline);
    if (!tenant) CO_RETURN_IF_ERROR(add_context(status, "cannot read the catalog"));
  }
  if (!is_served(tenant)) co_return make_error(StatusCode::kNotFound, "timeline {} does not exist", timeline);
  co_return tenant;
}

Task<> Registry::fetch_peer_catalog() {
  if (std::exchange(is_fetching_catalog_, true)) {
    co_await catalog_fetched_.wait();
    co_return;
  }
  co_await node::adopt_later_catalog(&node_);
  is_fetching_catalog_ = false;
  catalog_fetched_.notify_all();
}

Task<StatusOr<TimelinePtr>> Registry::attach_on_demand(ShardKey key) {
  // A smaller count names a shard from before a split, which serves until its manifest is deleted.
  const auto has_shard = [key](const proto::TenantRecord& tenant) {
    return key.shard.count <= static_cast<uint32_t>(tenant.shards_size());
  };
  CO_ASSIGN_OR_RETURN(const catalog::TenantPtr tenant, co_await get_tenant(key.timeline, has_shard));
  // Without etcd this node can have missed a split. The shard's manifest then decides whether it exists.
  if (!has_shard(*tenant) && node_.catalog->is_current()) {
    co_return make_error(StatusCode::kUnavailable, "timeline {} has {} shards, not {}", key.timeline,
                         tenant->shards_size(), key.shard.count);
  }
  Slot& slot = slots_[key];
  if (!slot.timeline) attach(key, slot, tenant);
  co_return slot.timeline;
}

TimelinePtr Registry::attach_ended_shard(const ShardKey& key, const catalog::TenantPtr& tenant) {
  ended_timelines_.request_read(key.timeline);
  Slot& slot = slots_[key];
  if (slot.timeline) {
    asio::post(slot.timeline->executor, [timeline = slot.timeline, tenant] { timeline->set_tenant(tenant); });
  } else {
    attach(key, slot, tenant);
    slot.detach_time = Clock::now() + kArchivedDetachDelay;
  }
  return slot.timeline;
}

void Registry::attach(const ShardKey& key, Slot& slot, catalog::TenantPtr tenant) {
  rpc::Client& client = *clients_[next_client_index_++ % clients_.size()];
  slot.timeline =
      std::make_shared<Timeline>(context_, key, client, std::move(tenant), [this, key](IdleState idle) {
        asio::post(node_.executor, [this, key, idle] { handle_stop(key, idle); });
      });
  slot.timeline->is_writer_active = slot.is_writer_active;
  slot.timeline->sync.is_checking_manifest = std::exchange(slot.should_check_manifest, false);
  spawn(client.get_executor(), run_timeline(slot.timeline));
  const std::lock_guard lock(mutex_);
  attached_timelines_[key] = slot.timeline;
}

void Registry::handle_stop(const ShardKey& key, IdleState idle) {
  {
    const std::lock_guard lock(mutex_);
    attached_timelines_.erase(key);
  }
  Slot& slot = slots_[key];
  slot.timeline = nullptr;
  slot.idle = idle;
  const bool has_failed = idle.ingested_lsn == Lsn();
  slot.retry_time = has_failed ? Clock::now() + kAttachRetryDelay : TimePoint();
  reconcile(key.timeline);
}

void Registry::reconcile(TimelineId timeline) {
  if (!node_.catalog->is_loaded()) return;
  const catalog::TenantPtr tenant = node_.catalog->find_tenant(timeline);
  bool is_assigned = false;
  if (tenant && tenant->state() == proto::TenantRecord::ACTIVE) {
    const auto shard_count = static_cast<uint32_t>(tenant->shards_size());
    for (ShardId shard{0, shard_count}; shard.index < shard_count; ++shard.index) {
      if (get_role(*tenant, shard, context_.node_id) == Role::kUnassigned) continue;
      slots_.try_emplace({timeline, shard});
      is_assigned = true;
    }
  }
  is_assigned ? watcher_.watch(timeline, tenant->keepers()) : watcher_.unwatch(timeline);
  bool has_slot = false;
  for (auto slot = slots_.lower_bound({timeline, {0, 0}});
       slot != slots_.end() && slot->first.timeline == timeline;) {
    const bool is_needed = is_served(tenant) ? reconcile_slot(slot->first, slot->second, tenant)
                                             : reconcile_ended_slot(slot->first, slot->second);
    has_slot |= is_needed;
    slot = is_needed ? std::next(slot) : slots_.erase(slot);
  }
  if (is_served(tenant) || !has_slot) ended_timelines_.forget_timeline(timeline);
}

bool Registry::reconcile_ended_slot(const ShardKey& key, Slot& slot) {
  const auto [state, tenant] = ended_timelines_.follow_timeline(key.timeline);
  slot.is_writer_active = false;
  slot.retry_time = {};
  const bool is_unassigned = tenant && get_role(*tenant, key.shard, context_.node_id) == Role::kUnassigned;
  if (slot.timeline) {
    asio::post(slot.timeline->executor, [=, timeline = slot.timeline, detach_time = slot.detach_time] {
      // This node may have missed a move or a split before the timeline's end.
      if (is_unassigned) timeline->set_tenant(tenant);
      apply_end_state(*timeline, state, detach_time);
    });
    return true;
  }
  if (state != proto::TIMELINE_PURGED && !is_unassigned) return true;
  discard_local_state(context_, *node_.client, key);
  return false;
}

bool Registry::reconcile_slot(const ShardKey& key, Slot& slot, const catalog::TenantPtr& tenant) {
  const LogActivity activity = get_log_activity(watcher_.find_view(key.timeline));
  slot.is_writer_active = activity.is_writer_active;
  if (slot.timeline) {
    asio::post(slot.timeline->executor, [timeline = slot.timeline, tenant, activity] {
      timeline->is_writer_active = activity.is_writer_active;
      timeline->set_tenant(tenant);
    });
    return true;
  }
  if (get_role(*tenant, key.shard, context_.node_id) == Role::kUnassigned) {
    discard_local_state(context_, *node_.client, key);
    return false;
  }
  const bool has_new_wal = activity.commit_lsn > std::max(slot.idle.ingested_lsn, Lsn(tenant->start_lsn()));
  if ((activity.is_writer_active || has_new_wal) && Clock::now() >= slot.retry_time) {
    slot.retry_time = {};
    attach(key, slot, tenant);
  }
  return true;
}

void Registry::request_manifest_check(Slot& slot) {
  slot.should_check_manifest = !slot.timeline;
  if (!slot.timeline) return;
  asio::post(slot.timeline->executor, [timeline = slot.timeline] {
    timeline->sync.is_checking_manifest = true;
    timeline->sync.is_manifest_current = false;
    timeline->changed.notify_all();
  });
}

Task<> Registry::run_maintenance() {
  auto& attached_gauge = metrics::get_gauge("baton_pageserver_attached_shards", "Timeline shards in memory");
  auto& memtable_gauge = metrics::get_gauge("baton_pageserver_memtable_bytes", "Memory of all memtables");
  for (bool has_checked_all = false;; co_await sleep_for(kMaintenanceInterval)) {
    attached_gauge.Set(static_cast<double>(context_.attached_timeline_count));
    memtable_gauge.Set(static_cast<double>(Memtable::get_total_bytes()));
    if (!node_.catalog->is_loaded()) continue;
    const int64_t now_us = get_unix_time_us();
    std::vector<TimelineId> timelines;
    size_t attach_count = 0;
    const bool should_check_manifests = context_.should_check_manifests.exchange(false);
    for (auto& [key, slot] : slots_) {
      if (should_check_manifests) request_manifest_check(slot);
      // The first pass finds the tenants that were deleted while this node was down.
      if (!has_checked_all || (slot.timeline ? !is_served(node_.catalog->find_tenant(key.timeline))
                                             : slot.retry_time != TimePoint()))
        timelines.push_back(key.timeline);
      const bool is_due = slot.should_check_manifest || slot.idle.next_maintenance_us <= now_us;
      if (slot.timeline || !is_due || attach_count == kMaxMaintenanceAttachCount) continue;
      catalog::TenantPtr tenant = node_.catalog->find_tenant(key.timeline);
      if (!is_served(tenant))
        tenant = slot.should_check_manifest ? ended_timelines_.follow_timeline(key.timeline).tenant : nullptr;
      const Role role = tenant ? get_role(*tenant, key.shard, context_.node_id) : Role::kUnassigned;
      if (role == Role::kUnassigned || (role == Role::kFollower && !slot.should_check_manifest)) continue;
      attach(key, slot, std::move(tenant));
      ++attach_count;
    }
    for (const TimelineId timeline : timelines) reconcile(timeline);
    has_checked_all = true;
  }
}

void Registry::collect_metrics(metrics::Snapshot& snapshot) const {
  for (const auto& [key, slot] : slots_) {
    const catalog::TenantPtr tenant = slot.timeline ? node_.catalog->find_tenant(key.timeline) : nullptr;
    if (!tenant || slot.timeline->lag_bytes == UINT64_MAX) continue;
    const prometheus::Labels labels = {{"tenant", tenant->name()},
                                       {"shard", fmt::format("{}/{}", key.shard.index, key.shard.count)}};
    snapshot.add_gauge("baton_pageserver_ingest_lag_bytes", "Committed WAL that this node has not ingested",
                       labels, slot.timeline->lag_bytes);
    snapshot.add_gauge("baton_pageserver_upload_lag_bytes",
                       "Ingested WAL whose pages are not in object storage", labels,
                       slot.timeline->upload_lag_bytes);
  }
}

std::vector<TimelinePtr> Registry::list_timelines() {
  const std::shared_lock lock(mutex_);
  std::vector<TimelinePtr> timelines;
  timelines.reserve(attached_timelines_.size());
  for (const auto& [key, timeline] : attached_timelines_) timelines.push_back(timeline);
  return timelines;
}

bool Registry::is_recovering() const {
  if (!node_.catalog->is_loaded()) return true;
  return std::ranges::any_of(slots_, [&](const auto& entry) {
    const auto& [key, slot] = entry;
    if (!slot.timeline) return slot.retry_time != TimePoint() && slot.is_writer_active;
    return slot.timeline->lag_bytes > kMaxCaughtUpLagBytes;
  });
}

}  // namespace baton::pageserver
