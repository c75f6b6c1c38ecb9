#include "controller/tenant/timeline_lifecycle.h"

#include "consensus/quorum.h"
#include "controller/recovery/catalog_backup.h"
#include "controller/tenant/deleted_tenants.h"
#include "controller/tenant/inherited_verifiers.h"
#include "controller/tenant/timeline_archival.h"
#include "controller/tenant/tombstones.h"

namespace baton::controller {
namespace {

using proto::Deletion;
using proto::TenantRecord;

constexpr Duration kDeleteLogTimeout = 10s;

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
    // A restoration may have stored the timeline again since its purge.
    if (!current || (!has_objects && catalog::get_timeline_state(*current) != proto::TIMELINE_PURGED))
      return OkStatus();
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

/// The catalog's backup gets the history's end first, because only the log could replace it.
Task<Status> delete_archived_logs(Cluster* cluster, Deletion deletion) {
  const auto has_log = [&](const std::string& keeper_id) {
    return std::ranges::count(deletion.pending_keepers(), keeper_id) > 0;
  };
  if (consensus::has_quorum(deletion.tenant().keepers(), has_log))
    CO_RETURN_IF_ERROR((co_await back_up_catalog_now(cluster, {})).status());
  const NodeIds keeper_ids = co_await delete_logs(cluster, deletion);
  if (keeper_ids.empty()) co_return OkStatus();
  co_return co_await store_progress(cluster, deletion.tenant(), keeper_ids, /*has_objects=*/true);
}

Task<Status> delete_purged_data(Cluster* cluster, Deletion deletion) {
  const TenantRecord& tenant = deletion.tenant();
  CO_RETURN_IF_ERROR(co_await cluster->prove_catalog());
  if (deletion.has_objects()) announce_timeline_state(cluster, tenant);
  // A keeper may upload WAL until it learns of the deletion, so objects are deleted after each one.
  const NodeIds keeper_ids = co_await delete_logs(cluster, deletion);
  if (keeper_ids.empty() && !deletion.has_objects()) co_return OkStatus();
  CO_RETURN_IF_ERROR(co_await purge_objects(cluster, tenant));
  spdlog::info("deleted the objects of tenant {} with timeline {}", tenant.name(),
               TimelineId(tenant.timeline()));
  co_return co_await store_progress(cluster, tenant, keeper_ids, /*has_objects=*/false);
}

Task<Status> advance_timeline(Cluster* cluster, Deletion deletion) {
  // A restored tenant waits for this. Its failure delays deletions, but no upload.
  const Status verifiers_status = co_await store_final_verifiers(cluster, deletion.tenant());
  if (catalog::get_timeline_state(deletion) == proto::TIMELINE_SEALED) {
    CO_ASSIGN_OR_RETURN(deletion, co_await archive_timeline(cluster, deletion));
  }
  CO_RETURN_IF_ERROR(verifiers_status);
  const proto::TimelineState state = catalog::get_timeline_state(deletion);
  if (state == proto::TIMELINE_ARCHIVED) co_return co_await delete_archived_logs(cluster, deletion);
  if (state == proto::TIMELINE_PURGED) co_return co_await delete_purged_data(cluster, deletion);
  co_return OkStatus();
}

}  // namespace

Task<Status> continue_deletion(Cluster* cluster, TenantRecord tenant) {
  CO_ASSIGN_OR_RETURN(const std::optional<Deletion> deletion, co_await read_deletion(cluster, tenant));
  if (!deletion) co_return OkStatus();
  co_return co_await advance_timeline(cluster, *deletion);
}

Task<Status> resume_deletions(Cluster* cluster) {
  CO_ASSIGN_OR_RETURN(std::vector<DeletionState> states, co_await list_deletions(cluster));
  const auto has_expired = [](const DeletionState& state) {
    return !state.is_retained && state.deletion.tenant().has_history_end();
  };
  if (std::ranges::any_of(states, has_expired)) {
    if (!cluster->monitor.has_compared_clocks()) co_return OkStatus();
    // The proof has read object storage, so the second assessment also follows that clock.
    CO_RETURN_IF_ERROR(co_await cluster->prove_catalog());
    CO_ASSIGN_OR_RETURN(states, co_await list_deletions(cluster));
  }
  // No record is removed before this loop has finished, because former timelines depend on its retention.
  for (auto& [deletion, is_retained] : states) {
    if (is_retained || !deletion.tenant().has_history_end()) continue;
    // A change that etcd has lost may have raised the retention.
    CO_RETURN_IF_ERROR(co_await cluster->prove_catalog());
    CO_RETURN_IF_ERROR(co_await mark_name_reused(cluster, &states, deletion.tenant()));
    CO_RETURN_IF_ERROR(co_await end_retention(cluster, deletion.tenant()));
    deletion.mutable_tenant()->clear_history_end();
    deletion.set_state(proto::TIMELINE_PURGED);
  }
  Status status;
  for (const auto& [deletion, is_retained] : states) {
    if (cluster->is_busy(TimelineId(deletion.tenant().timeline()))) continue;
    status.Update(co_await advance_timeline(cluster, deletion));
  }
  co_return status;
}

}  // namespace baton::controller
