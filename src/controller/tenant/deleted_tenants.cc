#include "controller/tenant/deleted_tenants.h"

#include "backup/lineage.h"
#include "controller/tenant/timeline_archival.h"

namespace baton::controller {
namespace {

using catalog::get_tenant_id;
using proto::TenantRecord;

/// Returns the one of `tenants` with the last timeline that began by `time_us`.
std::optional<TenantId> find_tenant_at_time(const std::vector<DeletionState>& states,
                                            const std::vector<TenantRecord>& tenants, int64_t time_us) {
  const TenantRecord* latest = nullptr;
  for (const DeletionState& state : states) {
    const TenantRecord& record = state.deletion.tenant();
    if (record.created_at_us() <= time_us &&
        (latest == nullptr || record.created_at_us() > latest->created_at_us()) &&
        std::ranges::count(tenants, get_tenant_id(record), get_tenant_id) > 0)
      latest = &record;
  }
  return latest == nullptr ? std::nullopt : std::optional(get_tenant_id(*latest));
}

/// Only a restoration knows whether all timelines of the tenant are stored, and which one is the last.
Status check_restored_timeline(const proto::CreateTenantRequest& request, const TenantRecord& selected) {
  if (!request.has_restored_timeline()) return backup::check_is_not_being_adopted(selected);
  if (request.restored_timeline() == selected.timeline()) return OkStatus();
  return make_error(StatusCode::kFailedPrecondition,
                    "the last timeline of tenant {:?} is {} in this cluster, and {} in the backup",
                    selected.name(), TimelineId(selected.timeline()),
                    TimelineId(request.restored_timeline()));
}

}  // namespace

Task<StatusOr<TenantRecord>> find_deleted_tenant(Cluster* cluster, proto::CreateTenantRequest request,
                                                 std::string project) {
  CO_ASSIGN_OR_RETURN(const auto states, co_await list_deletions(cluster));
  std::vector<TenantRecord> tenants = select_deleted_tenants(states);
  std::erase_if(tenants, [&](const TenantRecord& record) {
    return record.name() != request.name() || (!project.empty() && record.project() != project);
  });
  std::optional<TenantId> id;
  if (request.has_deleted_tenant_id()) {
    id = TenantId(request.deleted_tenant_id());
  } else if (request.has_source_time_us()) {
    id = find_tenant_at_time(states, tenants, request.source_time_us());
  }
  std::erase_if(tenants, [&](const TenantRecord& record) { return id && get_tenant_id(record) != *id; });
  if (tenants.empty())
    co_return make_error(StatusCode::kNotFound, "no deleted tenant {:?}{} is within its retention",
                         request.name(), id ? fmt::format(" with id {}", *id) : "");
  CO_RETURN_IF_ERROR(check_restored_timeline(request, tenants.back()));
  co_return tenants.back();
}

Task<Status> mark_name_reused(Cluster* cluster, const std::vector<DeletionState>* states,
                              TenantRecord tenant) {
  for (const proto::Deletion& deletion : list_unmarked_predecessors(*states, tenant)) {
    const auto result = co_await modify_deletion(cluster, deletion.tenant(), [&](auto& current) {
      if (current) mark_predecessor(tenant, *current);
      return OkStatus();
    });
    CO_RETURN_IF_ERROR(result.status());
  }
  co_return OkStatus();
}

Task<StatusOr<std::vector<DeletedTenant>>> list_deleted_tenants(Cluster* cluster) {
  CO_ASSIGN_OR_RETURN(const auto states, co_await list_deletions(cluster));
  std::map<uint64_t, const proto::Deletion*> deletions;
  for (const DeletionState& state : states) deletions[state.deletion.tenant().timeline()] = &state.deletion;
  std::vector<DeletedTenant> list;
  for (const TenantRecord& tenant : select_deleted_tenants(states)) {
    const catalog::TenantPtr current = cluster->node.catalog->find_tenant(tenant.name());
    if (current && current->state() == TenantRecord::ACTIVE &&
        get_tenant_id(*current) == get_tenant_id(tenant))
      continue;
    const proto::Deletion& deletion = *deletions.at(tenant.timeline());
    list.push_back({tenant, catalog::get_timeline_state(deletion) == proto::TIMELINE_ARCHIVED,
                    list_awaited_nodes(*cluster, deletion)});
  }
  co_return list;
}

}  // namespace baton::controller
