#include "controller/tenant/tenant_deletion.h"

#include "consensus/quorum.h"
#include "controller/recovery/log_sealing.h"
#include "controller/tenant/deleted_tenants.h"
#include "controller/tenant/inherited_verifiers.h"
#include "controller/tenant/outdated_log.h"
#include "controller/tenant/timeline_archival.h"
#include "controller/tenant/timeline_lifecycle.h"
#include "controller/tenant/unlogged_relations.h"
#include "log_client/log_reader.h"

namespace baton::controller {
namespace {

using proto::Deletion;
using proto::TenantRecord;

constexpr Duration kQuorumTimeout = 5s;
constexpr Duration kArchivalWaitTimeout = 3s;

/// Leaves a failure to resume_deletions.
Task<> attempt_deletion(Cluster* cluster, TenantRecord tenant) {
  const BusyTimeline busy_timeline(*cluster, TimelineId(tenant.timeline()));
  if (const Status status = co_await continue_deletion(cluster, tenant); !status.ok())
    spdlog::warn("the data of tenant {} will be archived or deleted later: {}", tenant.name(), status);
}

/// Starts the archival of a SEALED timeline, and waits briefly, so that it usually ends before the request
/// does.
Task<> start_archival(Cluster* cluster, TenantRecord tenant) {
  const auto finished = std::make_shared<AsyncCondition>(cluster->node.executor);
  const auto run_attempt = [](Cluster* own_cluster, TenantRecord record, auto condition) -> Task<> {
    co_await attempt_deletion(own_cluster, std::move(record));
    condition->notify_all();
  };
  spawn(cluster->node.executor, run_attempt(cluster, std::move(tenant), finished));
  co_await finished->wait(Clock::now() + kArchivalWaitTimeout);
}

/// Stores state DELETING in the record of `name` if it satisfies `is_selected`, and returns the result, or
/// NotFound. The same write ends the retention of a purged tenant's former timelines.
Task<StatusOr<TenantRecord>> mark_deleted(Cluster* cluster, std::string name, bool purges_history,
                                          std::function<bool(const TenantRecord&)> is_selected) {
  CO_ASSIGN_OR_RETURN(OptionalTenant marked,
                      co_await cluster->modify_tenant(name, [&](OptionalTenant& current) {
                        if (!current || !is_selected(*current)) return make_missing_tenant_error(name);
                        current->set_state(TenantRecord::DELETING);
                        current->clear_history_end();
                        if (purges_history) current->clear_retention_seconds();
                        if (current->retention_seconds() != 0)
                          current->mutable_history_end()->set_time_us(get_unix_time_us());
                        return OkStatus();
                      }));
  co_return *std::move(marked);
}

bool is_requested_tenant(const proto::DeleteTenantRequest& request, const TenantRecord& tenant) {
  return tenant.state() == TenantRecord::ACTIVE &&
         (!request.has_expected_timeline() || request.expected_timeline() == tenant.timeline()) &&
         (!request.has_tenant_id() || TenantId(request.tenant_id()) == catalog::get_tenant_id(tenant));
}

Task<Status> check_history_can_be_retained(Cluster* cluster, TenantRecord tenant) {
  if (tenant.retention_seconds() == 0) co_return OkStatus();
  const auto states = co_await log_client::read_quorum_states(
      cluster->node.client.get(), TimelineId(tenant.timeline()), tenant.keepers(), kQuorumTimeout);
  if (states.ok()) co_return OkStatus();
  co_return make_error(
      StatusCode::kUnavailable,
      "cannot seal the log of tenant {:?} to retain its history: {}; wait for these keepers, "
      "run `baton tenant recover`, or pass --purge",
      tenant.name(), states.status().message());
}

Task<Status> delete_and_retain(Cluster* cluster, proto::DeleteTenantRequest request) {
  CO_ASSIGN_OR_RETURN(TenantRecord tenant, co_await cluster->read_active_tenant(request.name()));
  CO_RETURN_IF_ERROR(co_await check_history_can_be_retained(cluster, tenant));
  if (!is_requested_tenant(request, tenant)) co_return make_missing_tenant_error(request.name());
  request.set_expected_timeline(tenant.timeline());
  if (tenant.retention_seconds() != 0) {
    // This only directs the operator to `tenant recover`. The history's end does not depend on it.
    const Status status = co_await check_log_is_current(cluster, tenant);
    if (absl::IsFailedPrecondition(status)) co_return status;
    co_await save_unlogged_relations(cluster, tenant);
  }
  const StatusOr<TenantRecord> marked = co_await mark_deleted(
      cluster, request.name(), /*purges_history=*/false, std::bind_front(is_requested_tenant, request));
  // With --if-exists, NotFound would count as success.
  if (absl::IsNotFound(marked.status()) && (co_await cluster->read_active_tenant(request.name())).ok())
    co_return absl::CancelledError("another request has restored or recreated the tenant");
  CO_ASSIGN_OR_RETURN(tenant, marked);
  const BusyTimeline busy_timeline(*cluster, TimelineId(tenant.timeline()));
  CO_RETURN_IF_ERROR(co_await store_deletions(cluster, tenant.name()));
  if (tenant.has_history_end()) {
    CO_RETURN_IF_ERROR(add_context(
        co_await fence_writers(cluster, tenant),
        fmt::format(
            "tenant {:?} is deleted, but nodes with an outdated catalog may acknowledge writes until its "
            "log is sealed, which the controller keeps trying",
            tenant.name())));
  }
  co_await (tenant.has_history_end() ? start_archival : attempt_deletion)(cluster, tenant);
  co_return OkStatus();
}

/// Returns the one tenant that a purge applies to, after marking it if it is ACTIVE.
Task<StatusOr<TenantId>> begin_purge(Cluster* cluster, proto::DeleteTenantRequest request) {
  const std::string name = request.name();
  const StatusOr<TenantRecord> tenant = co_await cluster->read_active_tenant(name);
  if (!absl::IsNotFound(tenant.status())) CO_RETURN_IF_ERROR(tenant.status());
  if (tenant.ok() && is_requested_tenant(request, *tenant)) {
    request.set_tenant_id(catalog::get_tenant_id(*tenant).value);
    CO_ASSIGN_OR_RETURN(const auto states, co_await list_deletions(cluster));
    CO_RETURN_IF_ERROR(co_await mark_name_reused(cluster, &states, *tenant));
    const auto marked = co_await mark_deleted(cluster, name, /*purges_history=*/true,
                                              std::bind_front(is_requested_tenant, request));
    if (marked.ok()) co_return TenantId(request.tenant_id());
    if (!absl::IsNotFound(marked.status())) co_return marked.status();
  }
  if (request.has_expected_timeline()) co_return make_missing_tenant_error(name);
  CO_RETURN_IF_ERROR(co_await store_deletions(cluster, name));
  CO_ASSIGN_OR_RETURN(const auto states, co_await list_deletions(cluster));
  if (!request.has_tenant_id()) co_return select_tenant_to_purge(states, name);
  const TenantId id(request.tenant_id());
  for (const TenantRecord& record : select_deleted_tenants(states)) {
    if (record.name() == name && catalog::get_tenant_id(record) == id) co_return id;
  }
  co_return make_error(StatusCode::kNotFound, "tenant {:?} with id {} does not exist", name, id);
}

/// Stores state PURGED for each ended timeline of tenant `id`, oldest first, and returns their records.
Task<StatusOr<std::vector<TenantRecord>>> end_retentions(Cluster* cluster, std::string name, TenantId id) {
  CO_RETURN_IF_ERROR(co_await store_deletions(cluster, name));
  CO_ASSIGN_OR_RETURN(const auto states, co_await list_deletions(cluster));
  std::vector<TenantRecord> records;
  for (const DeletionState& state : states) {
    const TenantRecord& record = state.deletion.tenant();
    if (catalog::get_tenant_id(record) != id) continue;
    if (record.has_history_end()) {
      CO_RETURN_IF_ERROR(co_await mark_name_reused(cluster, &states, record));
      CO_RETURN_IF_ERROR(co_await end_retention(cluster, record));
    }
    records.push_back(record);
  }
  co_return records;
}

Task<Status> purge_tenant(Cluster* cluster, proto::DeleteTenantRequest request) {
  const std::string& name = request.name();
  CO_ASSIGN_OR_RETURN(const TenantId id, co_await begin_purge(cluster, request));
  CO_ASSIGN_OR_RETURN(std::vector<TenantRecord> records, co_await end_retentions(cluster, name, id));
  // An undeletion checks its source after it has reserved the name, so either it fails or it is found here.
  const auto undeleted = co_await mark_deleted(
      cluster, name, /*purges_history=*/true,
      [id](const TenantRecord& current) { return catalog::get_tenant_id(current) == id; });
  if (!absl::IsNotFound(undeleted.status())) {
    CO_RETURN_IF_ERROR(undeleted.status());
    CO_ASSIGN_OR_RETURN(records, co_await end_retentions(cluster, name, id));
  }
  for (const TenantRecord& record : records) co_await attempt_deletion(cluster, record);
  co_return OkStatus();
}

/// Only an ACTIVE timeline gets a writer. So if the log of one in state CREATING has had a term, the record
/// is outdated, as in an older copy of etcd's data that no node has rejected yet.
Task<Status> check_log_is_unused(Cluster* cluster, TenantRecord tenant) {
  proto::GetLogStateRequest request;
  request.set_timeline(tenant.timeline());
  const NodeIds keeper_ids = list_ids(tenant.keepers().members());
  const auto states = co_await cluster->call_live_nodes<proto::LogState>(keeper_ids, request, kQuorumTimeout);
  std::set<std::string> checked_ids;
  for (size_t index = 0; index < keeper_ids.size(); ++index) {
    if (states[index].ok() || is_retired(*cluster, keeper_ids[index])) checked_ids.insert(keeper_ids[index]);
    if (states[index].ok() && (states[index]->term() != 0 ||
                               states[index]->configuration().generation() > tenant.keepers().generation())) {
      co_return make_error(
          StatusCode::kFailedPrecondition,
          "timeline {} of tenant {:?} was read in state CREATING, but {} knows it as active: "
          "etcd may be an older copy",
          TimelineId(tenant.timeline()), tenant.name(), keeper_ids[index]);
    }
  }
  if (consensus::has_quorum(tenant.keepers(),
                            [&](const std::string& id) { return checked_ids.contains(id); }))
    co_return OkStatus();
  co_return make_error(StatusCode::kUnavailable, "no quorum of keepers confirms that timeline {} is unused",
                       TimelineId(tenant.timeline()));
}

/// Returns AlreadyExists if the timeline is ACTIVE.
Task<Status> remove_unfinished_record(Cluster* cluster, TenantRecord tenant) {
  const auto result = co_await cluster->modify_tenant(tenant.name(), [&](OptionalTenant& current) {
    if (current && current->timeline() == tenant.timeline()) {
      if (current->state() == TenantRecord::ACTIVE) return absl::AlreadyExistsError("the tenant is active");
      current->set_state(TenantRecord::DELETING);
    } else if (current && current->pending_successor().timeline() == tenant.timeline()) {
      current->mutable_pending_successor()->set_state(TenantRecord::DELETING);
    }
    return OkStatus();
  });
  CO_RETURN_IF_ERROR(result.status());
  co_return co_await store_deletions(cluster, tenant.name());
}

}  // namespace

Task<StatusOr<proto::Empty>> delete_tenant(Cluster* cluster, proto::DeleteTenantRequest request) {
  CO_RETURN_IF_ERROR(
      co_await (request.purges_history() ? purge_tenant : delete_and_retain)(cluster, request));
  co_return proto::Empty();
}

Task<Status> abandon_tenant(Cluster* cluster, TenantRecord tenant) {
  if (tenant.state() == TenantRecord::CREATING)
    CO_RETURN_IF_ERROR(co_await check_log_is_unused(cluster, tenant));
  const Status status = co_await remove_unfinished_record(cluster, std::move(tenant));
  co_return absl::IsAlreadyExists(status) ? OkStatus() : status;
}

Task<Status> discard_timeline(Cluster* cluster, TenantRecord tenant) {
  const Status status = co_await remove_unfinished_record(cluster, tenant);
  if (!status.ok()) co_return absl::IsAlreadyExists(status) ? OkStatus() : status;
  const auto result = co_await modify_deletion(cluster, tenant, [&](std::optional<Deletion>& current) {
    // After a write with an unknown outcome, the timeline may have been active and be retained by now.
    if (!current || !current->has_objects()) current = make_deletion(tenant);
    return OkStatus();
  });
  co_return result.status();
}

}  // namespace baton::controller
