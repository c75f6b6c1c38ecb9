#include "controller/tenant/deletion_records.h"

#include "controller/tenant/retention_clock.h"

namespace baton::controller {

using proto::Deletion;
using proto::TenantRecord;

Task<StatusOr<std::optional<Deletion>>> read_deletion(Cluster* cluster, TenantRecord tenant) {
  CO_ASSIGN_OR_RETURN(auto current, co_await cluster->call_etcd([&](catalog::EtcdClient& etcd) {
    return catalog::read_record<Deletion>(etcd, catalog::get_deletion_key(tenant));
  }));
  co_return std::move(current.record);
}

Task<StatusOr<std::optional<Deletion>>> modify_deletion(
    Cluster* cluster, TenantRecord tenant, std::function<Status(std::optional<Deletion>&)> modify) {
  CO_RETURN_IF_ERROR(co_await cluster->confirm_catalog());
  co_return co_await cluster->call_etcd([&](catalog::EtcdClient& etcd) {
    return catalog::modify_record<Deletion>(etcd, catalog::get_deletion_key(tenant), modify);
  });
}

Status check_not_purged(const std::optional<Deletion>& deletion, const TenantRecord& tenant) {
  if (deletion && catalog::get_timeline_state(*deletion) != proto::TIMELINE_PURGED) return OkStatus();
  return make_error(StatusCode::kNotFound, "timeline {} of tenant {:?} was purged or has expired",
                    TimelineId(tenant.timeline()), tenant.name());
}

Task<StatusOr<Deletion>> modify_sealed_timeline(Cluster* cluster, TenantRecord tenant,
                                                std::function<Status(Deletion&)> modify) {
  const auto modify_if_sealed = [&](std::optional<Deletion>& current) {
    RETURN_IF_ERROR(check_not_purged(current, tenant));
    return catalog::get_timeline_state(*current) == proto::TIMELINE_SEALED ? modify(*current) : OkStatus();
  };
  CO_ASSIGN_OR_RETURN(std::optional<Deletion> stored,
                      co_await modify_deletion(cluster, tenant, modify_if_sealed));
  co_return *std::move(stored);
}

Task<StatusOr<std::vector<DeletionState>>> list_deletions(Cluster* cluster) {
  // In this order, a history counts as expired only if it was at now_us, however long this process is paused,
  // and a record that leaves the catalog is in at least one of the lists.
  const int64_t now_us = get_earliest_time_us();
  CO_RETURN_IF_ERROR(co_await cluster->refresh_catalog());
  const std::vector<catalog::TenantPtr> tenants = cluster->node.catalog->list_tenants();
  CO_ASSIGN_OR_RETURN(std::vector<Deletion> deletions, co_await cluster->call_etcd(&catalog::read_deletions));
  co_return assess_retention(std::move(deletions), tenants, now_us);
}

Task<StatusOr<std::vector<TenantRecord>>> list_retained_records(Cluster* cluster, TenantRecord tenant) {
  CO_ASSIGN_OR_RETURN(const auto states, co_await list_deletions(cluster));
  std::vector<TenantRecord> records;
  for (const auto& [deletion, is_retained] : states) {
    if (is_retained && catalog::get_tenant_id(deletion.tenant()) == catalog::get_tenant_id(tenant))
      records.push_back(deletion.tenant());
  }
  co_return records;
}

Task<Status> end_retention(Cluster* cluster, TenantRecord tenant) {
  const auto result = co_await modify_deletion(cluster, tenant, [&](std::optional<Deletion>& current) {
    if (!current) return OkStatus();
    if (current->tenant().history_end().time_us() > tenant.history_end().time_us() ||
        current->tenant().retained_until_us() > tenant.retained_until_us())
      return absl::AbortedError("the history's expiry was postponed");
    mark_purged(*current);
    return OkStatus();
  });
  co_return result.status();
}

}  // namespace baton::controller
