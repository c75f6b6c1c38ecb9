#include "controller/recovery/tenant_recovery.h"

#include "common/crypto.h"
#include "consensus/quorum.h"
#include "controller/placement/placement.h"
#include "controller/recovery/serving_nodes.h"
#include "controller/recovery/surviving_wal.h"
#include "controller/tenant/branch_point.h"
#include "controller/tenant/deletion_records.h"
#include "controller/tenant/inherited_verifiers.h"
#include "controller/tenant/outdated_log.h"
#include "controller/tenant/tenant_creation.h"
#include "controller/tenant/tenant_deletion.h"
#include "controller/tenant/tenant_flush.h"
#include "controller/tenant/timeline_lifecycle.h"
#include "controller/tenant/unlogged_relations.h"
#include "protocol/pageserver.pb.h"

namespace baton::controller {
namespace {

using proto::TenantRecord;

constexpr Duration kRetryTimeout = 10s;
/// A keeper that has just started is live only after the next probe.
constexpr Duration kPlacementTimeout = 3s;
constexpr Duration kBranchTimeout = 30min;
constexpr std::string_view kMissingKeepersAdvice = "for the new log, first start keepers with empty disks";

struct Replacement {
  proto::CreateTimelineRequest source;
  /// A restore retains the replaced history. A forced recovery requires that it is still needed.
  bool is_restore = false;
  NodeIds stopped_ids;
};

/// Returns a record with a new timeline and its nodes, and nothing else.
StatusOr<TenantRecord> place_successor(const Cluster& cluster, const TenantRecord& tenant,
                                       uint32_t shard_count) {
  TenantRecord successor;
  successor.set_name(tenant.name());
  successor.set_id(catalog::get_tenant_id(tenant).value);
  successor.set_postgres_major_version(catalog::get_postgres_major_version(tenant));
  successor.set_timeline(generate_random_id());
  successor.set_controller_id(cluster.node.get_id());
  successor.set_created_at_us(get_unix_time_us());
  successor.set_size_bytes(tenant.size_bytes());
  Inventory inventory = cluster.make_inventory();
  inventory.count_assignments(tenant, -1);
  RETURN_IF_ERROR(place_tenant(inventory, shard_count, successor));
  RETURN_IF_ERROR(place_replicas(inventory, tenant.replica_agents_size(), successor));
  if (!consensus::has_quorum(successor.keepers(), std::bind_front(&Cluster::is_live, &cluster))) {
    return make_error(StatusCode::kFailedPrecondition, "{}: too few of {} are running", kMissingKeepersAdvice,
                      fmt::join(list_ids(successor.keepers().members()), ", "));
  }
  return successor;
}

/// Keeps the name, the passwords and the options.
void adopt_successor(TenantRecord& tenant, const TenantRecord& successor, const Replacement& replacement) {
  tenant.clear_pending_successor();
  TenantRecord abandoned_record = tenant;
  if (replacement.is_restore) abandoned_record.mutable_history_end()->set_time_us(get_unix_time_us());
  *tenant.mutable_abandoned_record() = std::move(abandoned_record);
  tenant.add_former_timelines(tenant.timeline());
  tenant.add_credentials_timelines(tenant.timeline());
  (*tenant.mutable_parent_timelines())[successor.timeline()] = replacement.source.source_timeline();
  tenant.set_id(successor.id());
  tenant.set_postgres_major_version(successor.postgres_major_version());
  tenant.set_timeline(successor.timeline());
  tenant.set_start_lsn(successor.start_lsn());
  tenant.set_created_at_us(get_unix_time_us());
  set_inherited_verifiers(tenant, successor.inherited_verifiers());
  *tenant.mutable_keepers() = successor.keepers();
  *tenant.mutable_shards() = successor.shards();
  *tenant.mutable_agents() = successor.agents();
  *tenant.mutable_replica_agents() = successor.replica_agents();
  tenant.clear_keeper_change();
  tenant.clear_replaced_pageservers();
  tenant.clear_pending_shard_count();
  tenant.clear_obsolete_shard_counts();
}

/// Names `successor` in the record before it has any data, which also excludes concurrent replacements.
Task<Status> reserve_successor(Cluster* cluster, TenantRecord tenant, TenantRecord successor) {
  if (has_abandoned_successor(*cluster, tenant))
    CO_RETURN_IF_ERROR(co_await abandon_tenant(cluster, tenant.pending_successor()));
  if (tenant.has_abandoned_record()) CO_RETURN_IF_ERROR(co_await store_deletions(cluster, tenant.name()));
  const auto result = co_await cluster->modify_active_tenant(tenant, [&](TenantRecord& current) {
    if (current.has_pending_successor() || current.has_abandoned_record())
      return absl::FailedPreconditionError("another request is restoring or recovering the tenant");
    *current.mutable_pending_successor() = successor;
    return OkStatus();
  });
  if (absl::IsNotFound(result.status()))
    co_return absl::CancelledError("another request has restored, recovered or deleted the tenant");
  co_return result.status();
}

/// Creates the timeline and the log of `successor`, and sets its start_lsn.
Task<Status> create_successor(Cluster* cluster, TenantRecord tenant, proto::CreateTimelineRequest request,
                              TenantRecord* successor) {
  request.set_timeline(successor->timeline());
  request.set_shard_count(successor->shards_size());
  co_await release_cold_wal(cluster, tenant);
  CO_ASSIGN_OR_RETURN(const auto branch, co_await cluster->call_any_pageserver<proto::TimelineCreated>(
                                             tenant, request, kBranchTimeout));
  successor->set_start_lsn(branch.start_lsn());
  co_return add_context(
      co_await retry_until(Clock::now() + kRetryTimeout, [&] { return create_log(cluster, *successor); }),
      kMissingKeepersAdvice);
}

/// Returns the record that has the reserved `successor` as its timeline.
Task<StatusOr<TenantRecord>> activate_successor(Cluster* cluster, TenantRecord tenant, TenantRecord successor,
                                                Replacement replacement) {
  CO_RETURN_IF_ERROR(co_await create_successor(cluster, tenant, replacement.source, &successor));
  if (!replacement.is_restore)
    CO_RETURN_IF_ERROR(
        co_await check_recovery_is_needed(cluster, tenant, Lsn(replacement.source.source_lsn())));
  CO_RETURN_IF_ERROR(co_await check_writers_can_be_stopped(cluster, tenant, TimelineId(successor.timeline()),
                                                           replacement.stopped_ids));
  if (replacement.is_restore) {
    CO_ASSIGN_OR_RETURN(*successor.mutable_inherited_verifiers(),
                        co_await read_provisional_verifiers(cluster, tenant, successor));
    co_await save_unlogged_relations(cluster, tenant);
  } else if (successor.start_lsn() == tenant.start_lsn() || tenant.inherited_verifiers().is_pending()) {
    *successor.mutable_inherited_verifiers() = tenant.inherited_verifiers();
  }
  const auto replace_record = [&](OptionalTenant& current) {
    if (!current || current->state() != TenantRecord::ACTIVE || current->timeline() != tenant.timeline() ||
        current->pending_successor().timeline() != successor.timeline() ||
        current->pending_successor().state() == TenantRecord::DELETING)
      return absl::CancelledError("another request has deleted the tenant or its new timeline");
    if (current->shards_size() != tenant.shards_size() ||
        current->replica_agents_size() != tenant.replica_agents_size())
      return absl::CancelledError("another request has changed the tenant's number of shards or replicas");
    adopt_successor(*current, successor, replacement);
    return OkStatus();
  };
  CO_ASSIGN_OR_RETURN(OptionalTenant result, co_await cluster->modify_tenant(tenant.name(), replace_record));
  co_return *std::move(result);
}

Task<StatusOr<TenantRecord>> switch_timeline(Cluster* cluster, TenantRecord tenant, Replacement replacement) {
  const uint32_t shard_count =
      std::max(tenant.shards_size(), replacement.source.retained_source().shards_size());
  const TimePoint deadline = Clock::now() + kPlacementTimeout;
  while (!place_successor(*cluster, tenant, shard_count).ok() && Clock::now() < deadline)
    co_await sleep_for(100ms);
  CO_ASSIGN_OR_RETURN(const TenantRecord successor, place_successor(*cluster, tenant, shard_count));
  const BusyTimeline busy_timeline(*cluster, TimelineId(successor.timeline()));
  CO_RETURN_IF_ERROR(co_await reserve_successor(cluster, tenant, successor));
  StatusOr<TenantRecord> result = co_await activate_successor(cluster, tenant, successor, replacement);
  // If this fails too, the repairer finds the pending successor.
  if (!result.ok()) (co_await discard_timeline(cluster, successor)).IgnoreError();
  co_return result;
}

Task<Status> replace_timeline(Cluster* cluster, TenantRecord tenant, Replacement replacement,
                              proto::TenantRecovery* recovery) {
  CO_ASSIGN_OR_RETURN(const TenantRecord result, co_await switch_timeline(cluster, tenant, replacement));
  const bool is_restore = replacement.is_restore;
  const std::string description =
      fmt::format("timeline {} {}; timeline {} continues from {}", TimelineId(tenant.timeline()),
                  is_restore ? "was replaced by a restore" : "lost its keeper quorum or committed WAL",
                  TimelineId(result.timeline()), Lsn(result.start_lsn()));
  spdlog::warn("tenant {}: {}", tenant.name(), description);
  cluster->node.events->record_event(TimelineId(result.timeline()), is_restore ? "restore" : "recovery",
                                     description);
  const StatusOr<NodeIds> unconfirmed_ids =
      co_await stop_writers(cluster, result.abandoned_record(), replacement.stopped_ids);
  // The repairer repeats these after a failure.
  const BusyTimeline busy_timeline(*cluster, TimelineId(tenant.timeline()));
  (co_await store_deletions(cluster, tenant.name())).IgnoreError();
  if (is_restore) (co_await continue_deletion(cluster, tenant)).IgnoreError();
  CO_RETURN_IF_ERROR(unconfirmed_ids.status());
  recovery->set_old_timeline(tenant.timeline());
  recovery->set_new_timeline(result.timeline());
  recovery->set_end_lsn(result.start_lsn());
  recovery->mutable_unconfirmed_nodes()->Assign(unconfirmed_ids->begin(), unconfirmed_ids->end());
  co_return OkStatus();
}

Task<Status> check_nodes_are_stopped(Cluster* cluster, NodeIds node_ids) {
  const auto statuses =
      co_await cluster->call_live_nodes<proto::NodeStatus>(node_ids, proto::GetNodeStatusRequest(), 2s);
  for (size_t index = 0; index < node_ids.size(); ++index) {
    const bool is_registered = cluster->node.catalog->find_node(node_ids[index]) != nullptr;
    if (is_registered && !statuses[index].ok()) continue;
    co_return make_error(StatusCode::kInvalidArgument, "node {:?} is named as stopped, but it is {}",
                         node_ids[index], is_registered ? "running" : "not registered");
  }
  co_return OkStatus();
}

/// Returns the record of the timeline that the latest restore replaced, if nothing has followed that restore.
Task<StatusOr<TenantRecord>> find_replaced_history(Cluster* cluster, TenantRecord tenant) {
  CO_ASSIGN_OR_RETURN(const auto records, co_await list_retained_records(cluster, tenant));
  for (const TenantRecord& record : records) {
    if (!tenant.former_timelines().empty() && record.timeline() == *tenant.former_timelines().rbegin() &&
        record.state() == TenantRecord::ACTIVE)
      co_return record;
  }
  co_return make_error(StatusCode::kNotFound, "tenant {:?} has no restore to undo within its retention",
                       tenant.name());
}

}  // namespace

Task<StatusOr<proto::TenantRecovery>> recover_tenant(Cluster* cluster, proto::RecoverTenantRequest request) {
  CO_ASSIGN_OR_RETURN(const TenantRecord tenant, co_await cluster->read_active_tenant(request.name()));
  Replacement replacement{.stopped_ids = {request.stopped_nodes().begin(), request.stopped_nodes().end()}};
  CO_RETURN_IF_ERROR(co_await check_nodes_are_stopped(cluster, replacement.stopped_ids));
  CO_ASSIGN_OR_RETURN(SurvivingWal wal, co_await find_surviving_wal(cluster, tenant));
  proto::TenantRecovery recovery;
  recovery.set_old_timeline(tenant.timeline());
  recovery.mutable_sources()->Assign(wal.sources.begin(), wal.sources.end());
  recovery.set_fork_lsn(wal.fork_lsn.value);
  recovery.set_committed_lsn(wal.committed_lsn.value);
  recovery.set_end_lsn(wal.committed_lsn.value + wal.tail.size());
  if (!request.has_abandoned_timeline()) {
    for (const std::string& node_id : list_serving_nodes(*cluster, tenant)) {
      if (!cluster->is_live(node_id)) recovery.add_unconfirmed_nodes(node_id);
    }
    co_return recovery;
  }
  if (request.abandoned_timeline() != tenant.timeline())
    co_return absl::FailedPreconditionError("the tenant has changed its timeline since the plan was made");

  replacement.source.set_source_timeline(tenant.timeline());
  replacement.source.set_source_lsn(wal.committed_lsn.value);
  *replacement.source.mutable_source_sealed_position() = wal.sealed_position;
  replacement.source.set_source_tail_wal(std::move(wal.tail));
  CO_RETURN_IF_ERROR(co_await replace_timeline(cluster, tenant, std::move(replacement), &recovery));
  co_return recovery;
}

Task<StatusOr<proto::TenantRecovery>> restore_tenant(Cluster* cluster, proto::RestoreTenantRequest request) {
  const proto::CreateTenantRequest& point = request.point();
  CO_ASSIGN_OR_RETURN(const TenantRecord tenant, co_await cluster->read_active_tenant(point.source_name()));
  TenantRecord history = tenant;
  if (!point.has_source_lsn() && !point.has_source_time_us()) {
    CO_ASSIGN_OR_RETURN(history, co_await find_replaced_history(cluster, tenant));
  }
  CO_RETURN_IF_ERROR(co_await prepare_manifests_for_copy(cluster, tenant));
  Replacement replacement{.is_restore = true};
  CO_ASSIGN_OR_RETURN(replacement.source, co_await select_branch_point(cluster, history, point));
  proto::TenantRecovery recovery;
  CO_RETURN_IF_ERROR(co_await replace_timeline(cluster, tenant, std::move(replacement), &recovery));
  co_return recovery;
}

bool has_abandoned_successor(const Cluster& cluster, const TenantRecord& tenant) {
  return tenant.has_pending_successor() && is_abandoned(cluster, tenant.pending_successor(), kBranchTimeout);
}

}  // namespace baton::controller
