#include "controller/recovery/tenant_recovery.h"

#include "cluster_status/events.h"
#include "common/crypto.h"
#include "consensus/quorum.h"
#include "controller/placement/placement.h"
#include "controller/recovery/surviving_wal.h"
#include "controller/tenant/branch_point.h"
#include "controller/tenant/tenant_creation.h"
#include "controller/tenant/tenant_deletion.h"
#include "protocol/pageserver.pb.h"

namespace baton::controller {
namespace {

using proto::TenantRecord;

constexpr Duration kRetryTimeout = 10s;
/// A keeper that has just started is live only after the next probe.
constexpr Duration kPlacementTimeout = 3s;
constexpr Duration kBranchTimeout = 30min;
constexpr Duration kConfirmationTimeout = 5s;
constexpr Duration kFenceTimeout = 3s;
constexpr std::string_view kMissingKeepersAdvice = "for the new log, first start keepers with empty disks";

/// Returns the nodes through which a client could reach the tenant's computes.
NodeIds list_serving_nodes(const Cluster& cluster, const TenantRecord& tenant) {
  NodeIds node_ids;
  for (const char* role : {"proxy", kAgent}) {
    for (const catalog::NodePtr& record : cluster.node.catalog->list_nodes(role)) {
      if (record->role() != kAgent || cluster_status::is_tenant_agent(tenant, record->node().id()))
        node_ids.push_back(record->node().id());
    }
  }
  return node_ids;
}

/// A proxy ends a timeline's sessions, and an agent kills its computes, when it leaves their catalog.
Task<Status> check_timeline_is_dropped(Cluster* cluster, std::string node_id, uint64_t timeline) {
  CO_ASSIGN_OR_RETURN(const auto snapshot, co_await cluster->call_node<proto::CatalogSnapshot>(
                                               node_id, proto::GetCatalogRequest(), kConfirmationTimeout));
  const bool is_listed = std::ranges::count(snapshot.tenants(), timeline, &TenantRecord::timeline) > 0;
  co_return is_listed ? absl::UnavailableError("the node's catalog is outdated") : OkStatus();
}

Task<NodeIds> list_unconfirmed_nodes(Cluster* cluster, TenantRecord old_tenant) {
  const NodeIds node_ids = list_serving_nodes(*cluster, old_tenant);
  std::vector<Task<Status>> checks;
  for (const std::string& node_id : node_ids) {
    checks.push_back(
        retry_until(Clock::now() + kConfirmationTimeout,
                    std::bind_front(check_timeline_is_dropped, cluster, node_id, old_tenant.timeline())));
  }
  const std::vector<Status> results = co_await await_all(std::move(checks));
  NodeIds unconfirmed_ids;
  for (size_t index = 0; index < results.size(); ++index) {
    if (!results[index].ok()) unconfirmed_ids.push_back(node_ids[index]);
  }
  co_return unconfirmed_ids;
}

/// Returns a record with a new timeline and its nodes, and nothing else.
StatusOr<TenantRecord> place_successor(const Cluster& cluster, const TenantRecord& tenant) {
  TenantRecord successor;
  successor.set_name(tenant.name());
  successor.set_timeline(generate_random_id());
  successor.set_controller_id(cluster.node.get_id());
  successor.set_created_at_us(get_unix_time_us());
  successor.set_size_bytes(tenant.size_bytes());
  Inventory inventory = cluster.make_inventory();
  inventory.count_assignments(tenant, -1);
  RETURN_IF_ERROR(place_tenant(inventory, tenant.shards_size(), successor));
  RETURN_IF_ERROR(place_replicas(inventory, tenant.replica_agents_size(), successor));
  if (!consensus::has_quorum(successor.keepers(), std::bind_front(&Cluster::is_live, &cluster))) {
    return make_error(StatusCode::kFailedPrecondition, "{}: too few of {} are running", kMissingKeepersAdvice,
                      fmt::join(list_ids(successor.keepers().members()), ", "));
  }
  return successor;
}

/// Keeps the name, the passwords and the options.
void adopt_successor(TenantRecord& tenant, const TenantRecord& successor) {
  tenant.clear_pending_successor();
  TenantRecord abandoned_record = tenant;
  *tenant.mutable_abandoned_record() = std::move(abandoned_record);
  tenant.add_former_timelines(tenant.timeline());
  tenant.set_timeline(successor.timeline());
  tenant.set_start_lsn(successor.start_lsn());
  tenant.set_created_at_us(get_unix_time_us());
  *tenant.mutable_keepers() = successor.keepers();
  *tenant.mutable_shards() = successor.shards();
  *tenant.mutable_agents() = successor.agents();
  *tenant.mutable_replica_agents() = successor.replica_agents();
  tenant.clear_keeper_change();
  tenant.clear_pending_shard_count();
  tenant.clear_obsolete_shard_counts();
}

Task<Status> reserve_successor(Cluster* cluster, TenantRecord tenant, TenantRecord successor) {
  const auto result = co_await cluster->modify_active_tenant(tenant, [&](TenantRecord& current) {
    if (current.has_pending_successor() && current.pending_successor().timeline() != successor.timeline())
      return absl::FailedPreconditionError("another request is restoring or recovering the tenant");
    *current.mutable_pending_successor() = successor;
    return OkStatus();
  });
  co_return result.status();
}

/// Creates the timeline and the log of `successor`, and sets its start_lsn.
Task<Status> create_successor(Cluster* cluster, TenantRecord tenant, proto::CreateTimelineRequest request,
                              TenantRecord* successor) {
  request.set_timeline(successor->timeline());
  request.set_shard_count(successor->shards_size());
  CO_ASSIGN_OR_RETURN(const auto branch, co_await cluster->call_any_pageserver<proto::TimelineCreated>(
                                             tenant, request, kBranchTimeout));
  successor->set_start_lsn(branch.start_lsn());
  co_return add_context(
      co_await retry_until(Clock::now() + kRetryTimeout, [&] { return create_log(cluster, *successor); }),
      kMissingKeepersAdvice);
}

/// A restore retains the replaced history. A forced recovery requires that its quorum is still lost.
Task<StatusOr<TenantRecord>> switch_timeline(Cluster* cluster, TenantRecord tenant,
                                             proto::CreateTimelineRequest source, bool is_restore) {
  if (tenant.has_abandoned_record()) CO_RETURN_IF_ERROR(co_await delete_abandoned_timeline(cluster, tenant));
  if (has_abandoned_successor(*cluster, tenant))
    CO_RETURN_IF_ERROR(co_await delete_pending_successor(cluster, tenant));
  const TimePoint deadline = Clock::now() + kPlacementTimeout;
  while (!place_successor(*cluster, tenant).ok() && Clock::now() < deadline) co_await sleep_for(100ms);
  CO_ASSIGN_OR_RETURN(TenantRecord successor, place_successor(*cluster, tenant));
  const BusyTimeline busy_timeline(*cluster, TimelineId(successor.timeline()));
  CO_RETURN_IF_ERROR(co_await reserve_successor(cluster, tenant, successor));
  Status status = co_await create_successor(cluster, tenant, std::move(source), &successor);
  if (status.ok() && !is_restore) status = co_await check_recovery_is_needed(cluster, tenant);
  if (!status.ok()) {
    *tenant.mutable_pending_successor() = successor;
    (co_await abandon_tenant(cluster, successor)).IgnoreError();
    (co_await delete_pending_successor(cluster, tenant)).IgnoreError();
    co_return status;
  }
  const auto replace_record = [&](OptionalTenant& current) {
    if (current && current->timeline() == successor.timeline()) return OkStatus();
    if (!current || current->pending_successor().timeline() != successor.timeline() ||
        current->state() != TenantRecord::ACTIVE)
      return absl::CancelledError("another request has deleted the tenant or its new timeline");
    adopt_successor(*current, successor);
    if (is_restore)
      current->mutable_abandoned_record()->mutable_history_end()->set_time_us(get_unix_time_us());
    return OkStatus();
  };
  const auto result = co_await cluster->modify_tenant(tenant.name(), replace_record);
  // After any other error, the write may still take effect.
  if (absl::IsCancelled(result.status())) (co_await abandon_tenant(cluster, successor)).IgnoreError();
  CO_RETURN_IF_ERROR(result.status());
  co_return **result;
}

Task<Status> replace_timeline(Cluster* cluster, TenantRecord tenant, proto::CreateTimelineRequest source,
                              bool is_restore, proto::TenantRecovery* recovery) {
  CO_ASSIGN_OR_RETURN(const TenantRecord result,
                      co_await switch_timeline(cluster, tenant, std::move(source), is_restore));
  const std::string description =
      fmt::format("timeline {} {}; timeline {} continues from {}", TimelineId(tenant.timeline()),
                  is_restore ? "was replaced by a restore" : "lost its keeper quorum",
                  TimelineId(result.timeline()), Lsn(result.start_lsn()));
  spdlog::warn("tenant {}: {}", tenant.name(), description);
  cluster->node.events->record_event(TimelineId(result.timeline()), is_restore ? "restore" : "recovery",
                                     description);
  // The repairer repeats this after a failure.
  (co_await delete_abandoned_timeline(cluster, result)).IgnoreError();
  // Sealing the replaced log fences a writer whose agent and proxies have an outdated catalog.
  if (is_restore) (co_await resume_deletions(cluster)).IgnoreError();
  recovery->set_old_timeline(tenant.timeline());
  recovery->set_new_timeline(result.timeline());
  recovery->set_end_lsn(result.start_lsn());
  for (const std::string& node_id : co_await list_unconfirmed_nodes(cluster, tenant))
    recovery->add_unconfirmed_nodes(node_id);
  if (!is_restore || recovery->unconfirmed_nodes().empty()) co_return OkStatus();
  if (result.abandoned_record().timeline() == tenant.timeline()) tenant = result.abandoned_record();
  const Status status =
      co_await retry_until(Clock::now() + kFenceTimeout, std::bind_front(fence_writers, cluster, tenant));
  if (status.ok()) co_return status;
  // A client would repeat the restore after a retryable error.
  co_return make_error(
      StatusCode::kFailedPrecondition,
      "tenant {:?} is restored, but {} may still acknowledge writes on the replaced timeline, "
      "whose log cannot be sealed yet ({}); stop these nodes or let them reach etcd",
      tenant.name(), fmt::join(recovery->unconfirmed_nodes(), ", "), status.message());
}

}  // namespace

Task<StatusOr<proto::TenantRecovery>> recover_tenant(Cluster* cluster, proto::RecoverTenantRequest request) {
  CO_RETURN_IF_ERROR(co_await cluster->refresh_catalog());
  CO_ASSIGN_OR_RETURN(const TenantRecord tenant, co_await cluster->read_active_tenant(request.name()));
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

  proto::CreateTimelineRequest source;
  source.set_source_timeline(tenant.timeline());
  source.set_source_lsn(wal.committed_lsn.value);
  source.set_source_tail_wal(std::move(wal.tail));
  CO_RETURN_IF_ERROR(
      co_await replace_timeline(cluster, tenant, std::move(source), /*is_restore=*/false, &recovery));
  co_return recovery;
}

Task<StatusOr<proto::TenantRecovery>> restore_tenant(Cluster* cluster, proto::RestoreTenantRequest request) {
  const proto::CreateTenantRequest& point = request.point();
  CO_RETURN_IF_ERROR(co_await cluster->refresh_catalog());
  CO_ASSIGN_OR_RETURN(const TenantRecord tenant, co_await cluster->read_active_tenant(point.source_name()));
  TenantRecord history = tenant;
  if (!point.has_source_lsn() && !point.has_source_time_us()) {
    CO_ASSIGN_OR_RETURN(const auto records, co_await list_retained_records(cluster, tenant.name()));
    if (records.empty() || tenant.former_timelines().empty() ||
        records[0].timeline() != *tenant.former_timelines().rbegin()) {
      co_return make_error(StatusCode::kNotFound, "tenant {:?} has no restore to undo within its retention",
                           tenant.name());
    }
    history = records[0];
  }
  CO_ASSIGN_OR_RETURN(auto source, co_await select_branch_point(cluster, history, point));
  proto::TenantRecovery recovery;
  CO_RETURN_IF_ERROR(
      co_await replace_timeline(cluster, tenant, std::move(source), /*is_restore=*/true, &recovery));
  co_return recovery;
}

bool has_abandoned_successor(const Cluster& cluster, const TenantRecord& tenant) {
  return tenant.has_pending_successor() && is_abandoned(cluster, tenant.pending_successor(), kBranchTimeout);
}

Task<Status> delete_pending_successor(Cluster* cluster, TenantRecord tenant) {
  CO_ASSIGN_OR_RETURN(const TenantRecord result,
                      co_await cluster->modify_active_tenant(tenant, [&](TenantRecord& current) {
                        if (!current.has_abandoned_record() &&
                            current.pending_successor().timeline() == tenant.pending_successor().timeline())
                          current.set_allocated_abandoned_record(current.release_pending_successor());
                        return OkStatus();
                      }));
  co_return result.has_abandoned_record() ? co_await delete_abandoned_timeline(cluster, result) : OkStatus();
}

Task<Status> delete_abandoned_timeline(Cluster* cluster, TenantRecord tenant) {
  CO_RETURN_IF_ERROR(co_await abandon_tenant(cluster, tenant.abandoned_record()));
  const auto result = co_await cluster->modify_active_tenant(tenant, [&](TenantRecord& current) {
    if (current.abandoned_record().timeline() == tenant.abandoned_record().timeline())
      current.clear_abandoned_record();
    return OkStatus();
  });
  co_return result.status();
}

}  // namespace baton::controller
