#include "controller/tenant/inherited_verifiers.h"

#include "controller/tenant/deletion_records.h"
#include "controller/tenant/history_end.h"
#include "controller/tenant/tenant_options.h"
#include "controller/tenant/timeline_archival.h"
#include "log_client/log_reader.h"
#include "node/shard_call.h"
#include "roles/provisioning_plan.h"

namespace baton::controller {
namespace {

using proto::InheritedVerifiers;
using proto::RoleCatalog;
using proto::RoleSelection;
using proto::TenantRecord;

constexpr Duration kCommitTimeout = 10s;
constexpr Duration kOptionalReadTimeout = 3s;
constexpr Duration kRetryTimeout = 10s;
/// Covers the replay of the WAL that page servers have not uploaded.
constexpr Duration kStoredReadTimeout = 90s;
constexpr int kMaxMissingLayerCount = 3;

Task<StatusOr<RoleCatalog>> read_stored_roles(Cluster* cluster, TenantRecord tenant, SurvivingWal end,
                                              RoleSelection selection) {
  proto::ReadStoredRolesRequest request;
  *request.mutable_tenant() = tenant;
  request.set_committed_lsn(end.committed_lsn.value);
  *request.mutable_sealed_position() = end.sealed_position;
  request.set_tail_wal(std::move(end.tail));
  *request.mutable_selection() = std::move(selection);
  StatusOr<RoleCatalog> catalog;
  int missing_layer_count = 0;
  CO_RETURN_IF_ERROR(co_await retry_until(Clock::now() + kRetryTimeout, [&]() -> Task<Status> {
    catalog = co_await cluster->call_any_pageserver<RoleCatalog>(tenant, request, kStoredReadTimeout);
    // A compaction may have replaced a layer during the read.
    if (absl::IsNotFound(catalog.status()) && ++missing_layer_count < kMaxMissingLayerCount)
      co_return make_error(StatusCode::kUnavailable, "{}", catalog.status());
    co_return catalog.status();
  }));
  co_return catalog;
}

Task<StatusOr<RoleCatalog>> read_initial_roles(Cluster* cluster, const TenantRecord& tenant) {
  return read_stored_roles(cluster, tenant, {.committed_lsn = Lsn(tenant.start_lsn())}, {});
}

Task<StatusOr<RoleCatalog>> read_ingested_roles(Cluster* cluster, TenantRecord tenant, Lsn min_lsn,
                                                RoleSelection selection, Duration timeout) {
  proto::ReadRolesRequest request;
  request.set_min_lsn(min_lsn.value);
  *request.mutable_selection() = std::move(selection);
  CO_ASSIGN_OR_RETURN(auto response, co_await node::call_shard_with_retries<RoleCatalog>(
                                         &cluster->node, std::make_shared<TenantRecord>(tenant), 0, request,
                                         Clock::now() + timeout));
  co_return std::move(response.message);
}

bool is_data_missing(const Status& status) {
  return absl::IsDataLoss(status) || absl::IsOutOfRange(status) || absl::IsNotFound(status);
}

/// `end` is that of the sealed log of `tenant`.
Task<StatusOr<RoleCatalog>> read_final_roles(Cluster* cluster, TenantRecord tenant, SurvivingWal end,
                                             RoleSelection selection) {
  if (!end.is_log_cold) {
    StatusOr<RoleCatalog> catalog = co_await read_stored_roles(cluster, tenant, end, selection);
    if (!is_data_missing(catalog.status())) co_return catalog;
  }
  // The timeline's nodes may have what its log or the bucket lacks.
  (co_await prepare_ended_timeline(cluster, &tenant)).IgnoreError();
  CO_ASSIGN_OR_RETURN(end, co_await read_history_end(cluster, tenant));
  co_return co_await read_stored_roles(cluster, tenant, end, selection);
}

RoleSelection select_default_oids(const RoleCatalog& catalog) {
  RoleSelection selection;
  for (const proto::Role& role : catalog.roles()) {
    if (roles::has_default_name(role)) selection.add_oids(role.oid());
  }
  return selection;
}

/// A keeper that is silent may have any change of a password, unless an operator has given up its disk.
Task<bool> has_silent_keeper(Cluster* cluster, TenantRecord tenant) {
  proto::GetLogStateRequest request;
  request.set_timeline(tenant.timeline());
  NodeIds keeper_ids = list_ids(consensus::list_keepers(tenant.keepers()));
  std::erase_if(keeper_ids, [&](const std::string& id) { return is_retired(*cluster, id); });
  const auto states =
      co_await cluster->call_live_nodes<proto::LogState>(keeper_ids, request, kOptionalReadTimeout);
  co_return std::ranges::any_of(
      states, [](const auto& state) { return !state.ok() && !absl::IsNotFound(state.status()); });
}

/// For a `tenant` without a keeper quorum: reads the roles where a recovery would continue.
Task<StatusOr<RoleCatalog>> read_surviving_roles(Cluster* cluster, TenantRecord tenant,
                                                 RoleSelection selection) {
  CO_ASSIGN_OR_RETURN(SurvivingWal end, co_await find_surviving_wal(cluster, tenant));
  co_return co_await read_stored_roles(cluster, tenant, std::move(end), selection);
}

/// Returns the verifiers at the sealed end of `replaced`, or else those of `pending` if that end is lost.
Task<StatusOr<InheritedVerifiers>> read_final_verifiers(Cluster* cluster, TenantRecord replaced,
                                                        InheritedVerifiers pending);

/// Like roles::make_inherited_verifiers, for a `tenant` whose own verifiers may be pending.
Task<StatusOr<InheritedVerifiers>> derive_verifiers(Cluster* cluster, TenantRecord tenant,
                                                    RoleCatalog catalog) {
  if (!roles::check_passwords_are_final(tenant).ok()) {
    TenantRecord replaced = tenant;
    replaced.set_timeline(tenant.inherited_verifiers().timeline());
    CO_ASSIGN_OR_RETURN(const auto deletion, co_await read_deletion(cluster, replaced));
    if (deletion) {
      CO_ASSIGN_OR_RETURN(
          *tenant.mutable_inherited_verifiers(),
          co_await read_final_verifiers(cluster, deletion->tenant(), tenant.inherited_verifiers()));
    }
  }
  co_return roles::make_inherited_verifiers(tenant, catalog);
}

Task<StatusOr<InheritedVerifiers>> read_final_verifiers(Cluster* cluster, TenantRecord replaced,
                                                        InheritedVerifiers pending) {
  RoleSelection selection;
  *selection.mutable_oids() = pending.restored_oids();
  const StatusOr<SurvivingWal> end = co_await read_history_end(cluster, replaced);
  Status status = end.status();
  if (end.ok()) {
    const StatusOr<RoleCatalog> catalog = co_await read_final_roles(cluster, replaced, *end, selection);
    if (catalog.ok()) co_return co_await derive_verifiers(cluster, replaced, *catalog);
    status = catalog.status();
  }
  if (!(end.ok() ? is_data_missing(status) : pending.lacks_quorum())) co_return status;
  spdlog::warn("tenant {} gets the last surviving passwords, because the end of timeline {} is lost: {}",
               replaced.name(), TimelineId(replaced.timeline()), status);
  pending.clear_is_pending();
  co_return pending;
}

}  // namespace

Task<Status> inherit_verifiers(Cluster* cluster, TenantRecord source, bool starts_at_end,
                               TenantRecord* branch) {
  CO_ASSIGN_OR_RETURN(RoleCatalog catalog, co_await read_initial_roles(cluster, *branch));
  const RoleSelection selection = select_default_oids(catalog);
  if (!starts_at_end && source.has_history_end()) {
    const StatusOr<SurvivingWal> end = co_await read_history_end(cluster, source);
    if (!end.ok()) {
      spdlog::warn("tenant {} gets new passwords, because its last ones are unknown: {}", branch->name(),
                   end.status());
      generate_passwords(*branch);
      co_return OkStatus();
    }
    const StatusOr<RoleCatalog> final_catalog = co_await read_final_roles(cluster, source, *end, selection);
    // Later changes of passwords are lost with the other data.
    if (is_data_missing(final_catalog.status())) co_return OkStatus();
    CO_ASSIGN_OR_RETURN(catalog, final_catalog);
  } else if (!starts_at_end) {
    const StatusOr<Lsn> lsn = co_await log_client::find_current_commit_lsn(
        cluster->node.client.get(), TimelineId(source.timeline()), source.keepers(), kCommitTimeout);
    CO_RETURN_IF_ERROR(add_context(lsn.status(), "cannot read the current passwords for --keep-passwords"));
    CO_ASSIGN_OR_RETURN(catalog,
                        co_await read_ingested_roles(cluster, source, *lsn, selection, kRetryTimeout));
  }
  CO_ASSIGN_OR_RETURN(*branch->mutable_inherited_verifiers(),
                      co_await derive_verifiers(cluster, source, catalog));
  co_return OkStatus();
}

Task<StatusOr<InheritedVerifiers>> read_provisional_verifiers(Cluster* cluster, TenantRecord tenant,
                                                              TenantRecord successor) {
  CO_ASSIGN_OR_RETURN(const RoleCatalog restored_catalog, co_await read_initial_roles(cluster, successor));
  const RoleSelection selection = select_default_oids(restored_catalog);
  const auto states = co_await log_client::read_quorum_states(
      cluster->node.client.get(), TimelineId(tenant.timeline()), tenant.keepers(), kOptionalReadTimeout);
  const Lsn lsn(states.ok() ? std::ranges::max(*states, {}, &proto::LogState::commit_lsn).commit_lsn() : 0);
  const bool is_quorum_lost = !states.ok() && !co_await has_silent_keeper(cluster, tenant);
  StatusOr<RoleCatalog> catalog;
  if (is_quorum_lost) {
    catalog = co_await read_surviving_roles(cluster, tenant, selection);
    if (!is_data_missing(catalog.status()))
      CO_RETURN_IF_ERROR(add_context(catalog.status(), "cannot read the current passwords"));
  }
  if (!catalog.ok())
    catalog = co_await read_ingested_roles(cluster, tenant, lsn, selection, kOptionalReadTimeout);
  InheritedVerifiers verifiers;
  if (catalog.ok()) {
    CO_ASSIGN_OR_RETURN(verifiers, co_await derive_verifiers(cluster, tenant, *catalog));
  }
  verifiers.set_timeline(tenant.timeline());
  verifiers.set_credentials_version(tenant.credentials_version());
  verifiers.set_is_pending(true);
  verifiers.set_lacks_quorum(is_quorum_lost);
  *verifiers.mutable_restored_oids() = selection.oids();
  co_return verifiers;
}

Task<Status> store_final_verifiers(Cluster* cluster, TenantRecord replaced) {
  const auto is_waiting = [timeline = replaced.timeline()](const TenantRecord& tenant) {
    return tenant.inherited_verifiers().timeline() == timeline &&
           !roles::check_passwords_are_final(tenant).ok();
  };
  // The cached catalog may predate the restore.
  if (cluster->node.catalog->find_tenant(TimelineId(replaced.timeline())))
    CO_RETURN_IF_ERROR(co_await cluster->refresh_catalog());
  const catalog::TenantPtr tenant = cluster->node.catalog->find_tenant(replaced.name());
  if (!tenant || !is_waiting(*tenant)) co_return OkStatus();
  CO_ASSIGN_OR_RETURN(const InheritedVerifiers verifiers,
                      co_await read_final_verifiers(cluster, replaced, tenant->inherited_verifiers()));
  const auto result = co_await cluster->modify_tenant(tenant->name(), [&](OptionalTenant& current) {
    if (current && is_waiting(*current)) *current->mutable_inherited_verifiers() = verifiers;
    return OkStatus();
  });
  co_return result.status();
}

}  // namespace baton::controller
