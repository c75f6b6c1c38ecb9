#include "controller/tenant/deletion_records.h"

#include "consensus/quorum.h"

namespace baton::controller {
namespace {

using proto::Deletion;
using proto::TenantRecord;

constexpr int kMaxAttemptCount = 32;

/// Returns Aborted if the tenant's record changes meanwhile.
Status attempt_to_store_deletions(catalog::EtcdClient& etcd, const std::string& key) {
  ASSIGN_OR_RETURN(auto current, catalog::read_record<TenantRecord>(etcd, key));
  if (!current.record) return OkStatus();
  TenantRecord& tenant = *current.record;
  const bool is_deleted = tenant.state() == TenantRecord::DELETING;
  std::vector<Deletion> deletions;
  if (tenant.has_abandoned_record()) deletions.push_back(make_deletion(tenant.abandoned_record()));
  tenant.clear_abandoned_record();
  if (tenant.has_pending_successor() &&
      (is_deleted || tenant.pending_successor().state() == TenantRecord::DELETING)) {
    deletions.push_back(make_deletion(tenant.pending_successor()));
    tenant.clear_pending_successor();
  }
  if (is_deleted) deletions.push_back(make_deletion(tenant));
  if (deletions.empty()) return OkStatus();

  for (const Deletion& deletion : deletions) {
    const std::string deletion_key = catalog::get_deletion_key(deletion.tenant());
    ASSIGN_OR_RETURN(const auto stored, etcd.get(deletion_key));
    if (stored) continue;
    // The guard keeps a delayed write from recreating a deletion that has finished.
    const catalog::KeyValue guard{.key = key, .revision = current.revision};
    RETURN_IF_ERROR(etcd.put(deletion_key, encode_stored_message(deletion), 0, guard).status());
  }
  return is_deleted ? etcd.remove(key, current.revision)
                    : etcd.put(key, encode_stored_message(tenant), current.revision).status();
}

}  // namespace

bool is_deleted_tenant(const TenantRecord& record) {
  return record.state() == TenantRecord::DELETING &&
         (record.has_history_end() || record.retention_seconds() == 0);
}

Deletion make_deletion(TenantRecord tenant) {
  if (!tenant.has_history_end()) {
    tenant.clear_owner_password();
    tenant.clear_admin_password();
    tenant.clear_inherited_verifiers();
  }
  tenant.clear_abandoned_record();
  tenant.clear_pending_successor();
  Deletion deletion;
  for (const auto& keeper : consensus::list_keepers(tenant.keepers()))
    deletion.add_pending_keepers(keeper.id());
  deletion.mutable_pending_keepers()->MergeFrom(tenant.keeper_change().removed_keepers());
  deletion.set_has_objects(true);
  deletion.set_state(catalog::get_initial_end_state(tenant));
  *deletion.mutable_tenant() = std::move(tenant);
  return deletion;
}

Task<Status> store_deletions(Cluster* cluster, std::string name) {
  CO_RETURN_IF_ERROR(co_await cluster->confirm_catalog());
  co_return co_await cluster->call_etcd([&](catalog::EtcdClient& etcd) {
    for (int attempt = 1;; ++attempt) {
      Status status = attempt_to_store_deletions(etcd, catalog::get_tenant_key(name));
      if (!absl::IsAborted(status) || attempt == kMaxAttemptCount) return status;
    }
  });
}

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
  const int64_t now_us = get_unix_time_us();
  CO_RETURN_IF_ERROR(co_await cluster->refresh_catalog());
  const std::vector<catalog::TenantPtr> tenants = cluster->node.catalog->list_tenants();
  CO_ASSIGN_OR_RETURN(std::vector<Deletion> deletions, co_await cluster->call_etcd(&catalog::read_deletions));
  std::ranges::stable_sort(
      deletions, {}, [](const Deletion& deletion) { return deletion.tenant().former_timelines_size(); });

  // By former timeline. A later record of a tenant replaces the entries of an earlier one.
  std::map<uint64_t, uint64_t> retentions_seconds;
  const auto apply_retention = [&](const TenantRecord& record) {
    for (const uint64_t timeline : record.former_timelines())
      retentions_seconds[timeline] = record.retention_seconds();
  };
  for (const Deletion& deletion : deletions) {
    if (is_deleted_tenant(deletion.tenant())) apply_retention(deletion.tenant());
  }
  for (const catalog::TenantPtr& tenant : tenants) {
    if (tenant->state() == TenantRecord::ACTIVE || is_deleted_tenant(*tenant)) apply_retention(*tenant);
  }
  std::vector<DeletionState> states;
  for (Deletion& deletion : deletions) {
    const TenantRecord& record = deletion.tenant();
    const uint64_t retention_seconds =
        retentions_seconds.try_emplace(record.timeline(), record.retention_seconds()).first->second;
    const std::chrono::microseconds age(std::max<int64_t>(now_us - record.history_end().time_us(), 0));
    const bool is_retained = record.has_history_end() && std::cmp_less(age / 1s, retention_seconds);
    states.push_back({std::move(deletion), is_retained});
  }
  co_return states;
}

Task<StatusOr<std::vector<TenantRecord>>> list_retained_records(Cluster* cluster, TenantRecord tenant) {
  CO_RETURN_IF_ERROR(co_await store_deletions(cluster, tenant.name()));
  CO_ASSIGN_OR_RETURN(const auto states, co_await list_deletions(cluster));
  std::vector<TenantRecord> records;
  for (const auto& [deletion, is_retained] : states) {
    if (is_retained && catalog::get_tenant_id(deletion.tenant()) == catalog::get_tenant_id(tenant))
      records.push_back(deletion.tenant());
  }
  co_return records;
}

Task<Status> end_retention(Cluster* cluster, TenantRecord tenant) {
  const auto result = co_await modify_deletion(cluster, tenant, [](std::optional<Deletion>& current) {
    if (!current) return OkStatus();
    current->set_state(proto::TIMELINE_PURGED);
    TenantRecord& record = *current->mutable_tenant();
    record.clear_history_end();
    record.clear_retention_seconds();
    record.clear_owner_password();
    record.clear_admin_password();
    record.clear_inherited_verifiers();
    return OkStatus();
  });
  co_return result.status();
}

}  // namespace baton::controller
