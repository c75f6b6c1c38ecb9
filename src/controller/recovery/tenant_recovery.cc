#include "controller/recovery/tenant_recovery.h"

#include "common/cluster_time.h"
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
#include "controller/tenant/tenant_flush.h"
#include "protocol/pageserver.pb.h"

namespace baton::controller {
namespace {

using proto::TenantRecord;

/// A keeper that has just started is live only after the next probe.
constexpr Duration kPlacementTimeout = 3s;
constexpr Duration kBranchTimeout = 30min;
constexpr std::string_view kMissingKeepersAdvice = "for the new log, first start keepers with empty disks";

NodeIds list_stopped_nodes(const proto::RecoverTenantRequest& request) {
  return {request.stopped_nodes().begin(), request.stopped_nodes().end()};
}

/// Returns a record with a new timeline and its nodes, and nothing else.
StatusOr<TenantRecord> place_successor(const Cluster& cluster, const TenantRecord& tenant,
                                       uint32_t shard_count) {
  TenantRecord successor;
  successor.set_name(tenant.name());
  successor.set_id(catalog::get_tenant_id(tenant).value);
  successor.set_postgres_major_version(catalog::get_postgres_major_version(tenant));
  successor.set_timeline(generate_random_id());
  successor.set_controller_id(cluster.node.get_id());
  successor.set_created_at_us(get_cluster_time_us());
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

Task<Status> select_recovery_point(Cluster* cluster, TenantRecord tenant, proto::RecoverTenantRequest request,
                                   Observations* observations) {
  CO_RETURN_IF_ERROR(co_await check_nodes_are_stopped(cluster, list_stopped_nodes(request)));
  CO_ASSIGN_OR_RETURN(SurvivingWal wal, co_await find_surviving_wal(cluster, tenant));
  proto::TenantRecovery& recovery = observations->replacement;
  recovery.set_old_timeline(tenant.timeline());
  recovery.mutable_sources()->Assign(wal.sources.begin(), wal.sources.end());
  recovery.set_fork_lsn(wal.fork_lsn.value);
  recovery.set_committed_lsn(wal.committed_lsn.value);
  recovery.set_end_lsn(wal.get_end_lsn().value);
  proto::CreateTimelineRequest& source = observations->timeline_request;
  source.set_source_timeline(tenant.timeline());
  source.set_source_lsn(wal.committed_lsn.value);
  *source.mutable_source_sealed_position() = wal.sealed_position;
  source.set_source_tail_wal(std::move(wal.tail));
  co_return OkStatus();
}

Task<StatusOr<proto::CreateTimelineRequest>> select_restore_point(Cluster* cluster, TenantRecord tenant,
                                                                  proto::CreateTenantRequest point) {
  TenantRecord history = tenant;
  if (!point.has_source_lsn() && !point.has_source_time_us()) {
    CO_ASSIGN_OR_RETURN(history, co_await find_replaced_history(cluster, tenant));
  }
  CO_RETURN_IF_ERROR(co_await prepare_manifests_for_copy(cluster, tenant));
  co_return co_await select_branch_point(cluster, history, point);
}

}  // namespace

Task<StatusOr<proto::TenantRecovery>> preview_recovery(Cluster* cluster,
                                                       proto::RecoverTenantRequest request) {
  CO_ASSIGN_OR_RETURN(const TenantRecord tenant, co_await cluster->read_active_tenant(request.name()));
  Observations observations;
  CO_RETURN_IF_ERROR(co_await select_recovery_point(cluster, tenant, request, &observations));
  for (const std::string& node_id : list_serving_nodes(*cluster, tenant)) {
    if (!cluster->is_live(node_id)) observations.replacement.add_unconfirmed_nodes(node_id);
  }
  co_return observations.replacement;
}

Task<Status> plan_replacement(Cluster* cluster, const Records* records, Observations* observations) {
  const proto::Operation& operation = records->operation;
  const TenantRecord& tenant = *records->tenant;
  proto::CreateTimelineRequest& request = observations->timeline_request;
  if (operation.has_restore()) {
    CO_ASSIGN_OR_RETURN(request, co_await select_restore_point(cluster, tenant, operation.restore().point()));
  } else {
    CO_RETURN_IF_ERROR(co_await select_recovery_point(cluster, tenant, operation.recovery(), observations));
    if (operation.recovery().abandoned_timeline() != tenant.timeline())
      co_return absl::FailedPreconditionError("the tenant has changed its timeline since the plan was made");
  }
  request.set_shard_count(std::max(tenant.shards_size(), request.retained_source().shards_size()));
  const TimePoint deadline = Clock::now() + kPlacementTimeout;
  while (!place_successor(*cluster, tenant, request.shard_count()).ok() && Clock::now() < deadline)
    co_await sleep_for(100ms);
  CO_ASSIGN_OR_RETURN(observations->plan, place_successor(*cluster, tenant, request.shard_count()));
  request.set_timeline(observations->plan.timeline());
  co_return OkStatus();
}

Task<Status> create_successor_timeline(Cluster* cluster, const Records* records, Observations* observations) {
  co_await release_cold_wal(cluster, *records->tenant);
  CO_ASSIGN_OR_RETURN(const auto branch,
                      co_await cluster->call_any_pageserver<proto::TimelineCreated>(
                          *records->tenant, observations->timeline_request, kBranchTimeout));
  observations->plan.set_start_lsn(branch.start_lsn());
  observations->plan.set_family(branch.family());
  *observations->plan.mutable_origin() = branch.origin();
  co_return OkStatus();
}

Task<Status> create_successor_log(Cluster* cluster, TenantRecord successor) {
  co_return add_context(co_await create_log(cluster, successor), kMissingKeepersAdvice);
}

Task<Status> check_replacement(Cluster* cluster, const Records* records, Observations* observations) {
  const TenantRecord& tenant = *records->tenant;
  if (records->operation.has_recovery()) {
    CO_RETURN_IF_ERROR(
        co_await check_recovery_is_needed(cluster, tenant, Lsn(observations->timeline_request.source_lsn())));
  }
  co_return co_await check_writers_can_be_stopped(cluster, tenant, TimelineId(observations->plan.timeline()),
                                                  list_stopped_nodes(records->operation.recovery()));
}

Task<Status> read_replaced_verifiers(Cluster* cluster, const Records* records, Observations* observations) {
  const TenantRecord& tenant = *records->tenant;
  TenantRecord& successor = observations->plan;
  if (records->operation.has_restore()) {
    CO_ASSIGN_OR_RETURN(*successor.mutable_inherited_verifiers(),
                        co_await read_provisional_verifiers(cluster, tenant, successor));
  } else if (successor.start_lsn() == tenant.start_lsn() || tenant.inherited_verifiers().is_pending()) {
    *successor.mutable_inherited_verifiers() = tenant.inherited_verifiers();
  }
  co_return OkStatus();
}

Task<Status> stop_replaced_writers(Cluster* cluster, const Records* records, Observations* observations) {
  const proto::Operation& operation = records->operation;
  const proto::TenantRecovery& result = operation.replacement();
  const std::string description = fmt::format(
      "timeline {} {}; timeline {} continues from {}", TimelineId(result.old_timeline()),
      operation.has_restore() ? "was replaced by a restore" : "lost its keeper quorum or committed WAL",
      TimelineId(result.new_timeline()), Lsn(result.end_lsn()));
  spdlog::warn("tenant {}: {}", operation.tenant_name(), description);
  cluster->node.events->record_event(TimelineId(result.new_timeline()),
                                     operation.has_restore() ? "restore" : "recovery", description);
  CO_ASSIGN_OR_RETURN(
      const NodeIds node_ids,
      co_await stop_writers(cluster, operation.previous_record(), list_stopped_nodes(operation.recovery())));
  observations->replacement.mutable_unconfirmed_nodes()->Assign(node_ids.begin(), node_ids.end());
  co_return OkStatus();
}

}  // namespace baton::controller
