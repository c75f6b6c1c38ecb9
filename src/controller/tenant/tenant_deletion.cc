#include "controller/tenant/tenant_deletion.h"

#include "consensus/quorum.h"
#include "controller/recovery/catalog_backup.h"
#include "controller/recovery/log_sealing.h"
#include "controller/tenant/current_passwords.h"
#include "controller/tenant/deletion_records.h"
#include "controller/tenant/history_end.h"
#include "controller/tenant/tenant_flush.h"
#include "controller/tenant/unlogged_relations.h"
#include "log_client/log_reader.h"
#include "protocol/pageserver.pb.h"

namespace baton::controller {
namespace {

using proto::Deletion;
using proto::TenantRecord;

constexpr Duration kQuorumTimeout = 5s;
constexpr Duration kDeleteLogTimeout = 10s;
constexpr Duration kDeleteTimelineTimeout = 10min;

bool is_retired(const Cluster& cluster, const std::string& keeper_id) {
  const catalog::NodePtr keeper = cluster.node.catalog->find_node(keeper_id);
  return !keeper || (keeper->is_draining() && !cluster.is_live(keeper_id));
}

/// Returns the pending keepers that have deleted the log or are retired.
Task<NodeIds> delete_logs(Cluster* cluster, Deletion deletion) {
  proto::DeleteLogRequest request;
  request.set_timeline(deletion.tenant().timeline());
  const NodeIds keeper_ids(deletion.pending_keepers().begin(), deletion.pending_keepers().end());
  const auto replies =
      co_await cluster->call_live_nodes<proto::Empty>(keeper_ids, request, kDeleteLogTimeout);
  NodeIds finished_ids;
  for (size_t index = 0; index < keeper_ids.size(); ++index) {
    if (replies[index].ok() || is_retired(*cluster, keeper_ids[index]))
      finished_ids.push_back(keeper_ids[index]);
  }
  co_return finished_ids;
}

/// Removes `keeper_ids` from the pending keepers, and the deletion itself once nothing remains.
Task<Status> store_progress(Cluster* cluster, TenantRecord tenant, NodeIds keeper_ids, bool has_objects) {
  const auto result = co_await modify_deletion(cluster, tenant, [&](std::optional<Deletion>& current) {
    if (!current) return OkStatus();
    auto& pending_ids = *current->mutable_pending_keepers();
    const auto removed_ids = std::ranges::remove_if(
        pending_ids, [&](const std::string& id) { return std::ranges::count(keeper_ids, id) > 0; });
    pending_ids.erase(removed_ids.begin(), removed_ids.end());
    current->set_has_objects(has_objects);
    if (pending_ids.empty() && !has_objects) current.reset();
    return OkStatus();
  });
  co_return result.status();
}

/// Deletes the logs once object storage has their WAL, and the catalog's backup has the history's end.
Task<Status> archive_history(Cluster* cluster, Deletion deletion) {
  const TenantRecord& tenant = deletion.tenant();
  if (tenant.history_end().lsn() == 0) CO_RETURN_IF_ERROR(co_await store_history_end(cluster, tenant));
  const auto has_log = [&](const std::string& keeper_id) {
    return std::ranges::count(deletion.pending_keepers(), keeper_id) > 0;
  };
  if (consensus::has_quorum(tenant.keepers(), has_log))
    CO_RETURN_IF_ERROR((co_await back_up_catalog_now(cluster, {})).status());
  const NodeIds keeper_ids = co_await delete_logs(cluster, deletion);
  if (keeper_ids.empty()) co_return OkStatus();
  co_return co_await store_progress(cluster, tenant, keeper_ids, /*has_objects=*/true);
}

Task<Status> delete_data(Cluster* cluster, Deletion deletion) {
  const TenantRecord& tenant = deletion.tenant();
  if (tenant.has_history_end()) co_return co_await archive_history(cluster, deletion);
  // A step of resume_deletions can start long after its list was read from an etcd that was rejected since.
  CO_RETURN_IF_ERROR(co_await cluster->refresh_catalog());
  // A keeper may upload WAL until it learns of the deletion, so objects are deleted after each one.
  const NodeIds keeper_ids = co_await delete_logs(cluster, deletion);
  if (keeper_ids.empty() && !deletion.has_objects()) co_return OkStatus();
  proto::DeleteTimelineRequest request;
  request.set_timeline(tenant.timeline());
  request.set_shard_count(tenant.shards_size());
  CO_RETURN_IF_ERROR(
      (co_await cluster->call_any_pageserver<proto::Empty>(tenant, request, kDeleteTimelineTimeout))
          .status());
  CO_RETURN_IF_ERROR(co_await delete_tail_objects(cluster, TimelineId(tenant.timeline())));
  spdlog::info("deleted the objects of tenant {} with timeline {}", tenant.name(),
               TimelineId(tenant.timeline()));
  co_return co_await store_progress(cluster, tenant, keeper_ids, /*has_objects=*/false);
}

/// Leaves a failure to resume_deletions.
Task<> attempt_deletion(Cluster* cluster, TenantRecord tenant) {
  const BusyTimeline busy_timeline(*cluster, TimelineId(tenant.timeline()));
  if (const Status status = co_await continue_deletion(cluster, tenant); !status.ok())
    spdlog::warn("the data of tenant {} will be deleted later: {}", tenant.name(), status);
}

/// Stores state DELETING in the record of `name` if it satisfies `is_selected`, and returns the result, or
/// NotFound. The same write ends the retention of a purged tenant's former timelines.
Task<StatusOr<TenantRecord>> mark_deleted(Cluster* cluster, std::string name, bool purges_history,
                                          std::function<bool(const TenantRecord&)> is_selected,
                                          proto::LoginVerifiers final_verifiers = {}) {
  CO_ASSIGN_OR_RETURN(OptionalTenant marked,
                      co_await cluster->modify_tenant(name, [&](OptionalTenant& current) {
                        if (!current || !is_selected(*current)) return make_missing_tenant_error(name);
                        current->set_state(TenantRecord::DELETING);
                        current->clear_history_end();
                        *current->mutable_inherited_verifiers() = final_verifiers;
                        if (purges_history) current->clear_retention_seconds();
                        if (current->retention_seconds() != 0)
                          current->mutable_history_end()->set_time_us(get_unix_time_us());
                        return OkStatus();
                      }));
  co_return *std::move(marked);
}

bool is_requested_tenant(const proto::DeleteTenantRequest& request, const TenantRecord& tenant) {
  return tenant.state() == TenantRecord::ACTIVE &&
         (!request.has_expected_timeline() || request.expected_timeline() == tenant.timeline());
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
  proto::LoginVerifiers verifiers;
  if (tenant.retention_seconds() != 0) {
    // As in mark_deleted, NotFound means that another request has replaced or deleted the timeline.
    const Status status = co_await repair_unnoticed_rollback(cluster, tenant);
    if (!absl::IsNotFound(status)) CO_RETURN_IF_ERROR(status);
    verifiers = co_await read_current_passwords(cluster, tenant, /*locks_roles=*/true);
    co_await save_unlogged_relations(cluster, tenant);
  }
  const StatusOr<TenantRecord> marked =
      co_await mark_deleted(cluster, request.name(), /*purges_history=*/false,
                            std::bind_front(is_requested_tenant, request), verifiers);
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
  co_await attempt_deletion(cluster, tenant);
  co_return OkStatus();
}

Task<Status> purge_tenant(Cluster* cluster, proto::DeleteTenantRequest request) {
  const std::string& name = request.name();
  const StatusOr<TenantRecord> tenant = co_await mark_deleted(cluster, name, /*purges_history=*/true,
                                                              std::bind_front(is_requested_tenant, request));
  if (!absl::IsNotFound(tenant.status()) || request.has_expected_timeline())
    CO_RETURN_IF_ERROR(tenant.status());
  std::optional<BusyTimeline> busy_timeline;
  if (tenant.ok()) busy_timeline.emplace(*cluster, TimelineId(tenant->timeline()));
  CO_RETURN_IF_ERROR(co_await store_deletions(cluster, name));
  CO_ASSIGN_OR_RETURN(const auto states, co_await list_deletions(cluster));

  std::vector<TenantRecord> records;
  bool has_retained_history = false;
  for (const auto& [deletion, is_retained] : states) {
    const TenantRecord& record = deletion.tenant();
    if (record.name() != name || !record.has_history_end() ||
        (is_retained && request.has_expected_timeline()))
      continue;
    has_retained_history |= is_retained;
    CO_RETURN_IF_ERROR(co_await end_retention(cluster, record));
    records.push_back(record);
  }
  if (tenant.ok()) {
    records.push_back(*tenant);
  } else if (!has_retained_history) {
    co_return tenant.status();
  } else {
    // An undeletion checks its source after it has reserved the name, so either it fails or it is found here.
    const auto undeleted =
        co_await mark_deleted(cluster, name, /*purges_history=*/true, [&](const auto& current) {
          return std::ranges::any_of(records, [&](const TenantRecord& record) {
            return std::ranges::count(current.former_timelines(), record.timeline()) > 0;
          });
        });
    if (!absl::IsNotFound(undeleted.status())) CO_RETURN_IF_ERROR(undeleted.status());
    if (undeleted.ok()) CO_RETURN_IF_ERROR(co_await store_deletions(cluster, name));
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

Task<Status> continue_deletion(Cluster* cluster, TenantRecord tenant) {
  CO_ASSIGN_OR_RETURN(const std::optional<Deletion> deletion, co_await read_deletion(cluster, tenant));
  if (!deletion) co_return OkStatus();
  co_return co_await delete_data(cluster, *deletion);
}

Task<Status> resume_deletions(Cluster* cluster) {
  CO_ASSIGN_OR_RETURN(std::vector<DeletionState> states, co_await list_deletions(cluster));
  // No record is removed before this loop has finished, because former timelines depend on its retention.
  for (auto& [deletion, is_retained] : states) {
    if (is_retained || !deletion.tenant().has_history_end()) continue;
    CO_RETURN_IF_ERROR(co_await end_retention(cluster, deletion.tenant()));
    deletion.mutable_tenant()->clear_history_end();
  }
  Status status;
  for (const auto& [deletion, is_retained] : states) {
    if (cluster->is_busy(TimelineId(deletion.tenant().timeline()))) continue;
    status.Update(co_await delete_data(cluster, deletion));
  }
  co_return status;
}

}  // namespace baton::controller
