#include "controller/tenant/retention.h"

#include "backup/lineage.h"
#include "consensus/quorum.h"

namespace baton::controller {
namespace {

using catalog::get_tenant_id;
using proto::Deletion;
using proto::TenantRecord;

uint64_t get_retention_seconds(const TenantRecord& record, int64_t time_us) {
  return record.purge_at_us() != 0 && record.purge_at_us() <= time_us ? 0 : record.retention_seconds();
}

/// `retention_seconds` is the current one of the tenant, or 0 once that is purged.
bool is_history_retained(const TenantRecord& record, uint64_t retention_seconds, bool is_last,
                         int64_t time_us) {
  const std::chrono::microseconds age(std::max<int64_t>(time_us - get_retention_start_us(record), 0));
  const bool is_held =
      is_last && record.state() == TenantRecord::DELETING && time_us < record.retained_until_us();
  return record.has_history_end() && retention_seconds != 0 &&
         (is_held || std::cmp_less(age / 1s, std::max(retention_seconds, record.min_retention_seconds())));
}

/// Returns whether `later` is another tenant that has had the name of the deleted `earlier` since.
bool has_reused_name(const TenantRecord& later, const TenantRecord& earlier) {
  if (later.name() != earlier.name() || get_tenant_id(later) == get_tenant_id(earlier)) return false;
  return later.has_history_end() ? later.history_end().time_us() > earlier.history_end().time_us()
                                 : later.state() == TenantRecord::ACTIVE;
}

}  // namespace

Status make_missing_tenant_error(const std::string& name) {
  return make_error(StatusCode::kNotFound, "tenant {:?} does not exist", name);
}

int64_t get_retention_start_us(const TenantRecord& record) {
  return std::max(record.history_end().time_us(), record.history_end().retention_start_us());
}

bool is_deleted_tenant(const TenantRecord& record) {
  return record.state() == TenantRecord::DELETING &&
         (record.has_history_end() || record.retention_seconds() == 0);
}

Deletion make_deletion(TenantRecord tenant) {
  if (!tenant.has_history_end()) {
    tenant.clear_owner_password();
    tenant.clear_admin_password();
    tenant.clear_former_passwords();
    tenant.clear_inherited_verifiers();
  }
  tenant.clear_abandoned_record();
  tenant.clear_pending_successor();
  tenant.clear_previous_settings();
  Deletion deletion;
  for (const auto& keeper : consensus::list_keepers(tenant.keepers()))
    deletion.add_pending_keepers(keeper.id());
  deletion.mutable_pending_keepers()->MergeFrom(tenant.keeper_change().removed_keepers());
  deletion.set_has_objects(true);
  deletion.set_state(catalog::get_initial_end_state(tenant));
  *deletion.mutable_tenant() = std::move(tenant);
  return deletion;
}

void mark_purged(Deletion& deletion) {
  deletion.set_state(proto::TIMELINE_PURGED);
  TenantRecord& record = *deletion.mutable_tenant();
  record.clear_history_end();
  record.clear_retention_seconds();
  record.clear_owner_password();
  record.clear_admin_password();
  record.clear_former_passwords();
  record.clear_inherited_verifiers();
}

bool is_expired(const TenantRecord& tenant, int64_t time_us) {
  return tenant.state() == TenantRecord::ACTIVE && !tenant.is_protected() && tenant.expires_at_us() != 0 &&
         tenant.expires_at_us() <= time_us;
}

std::vector<DeletionState> assess_retention(std::vector<Deletion> deletions,
                                            const std::vector<catalog::TenantPtr>& tenants, int64_t time_us) {
  std::ranges::stable_sort(
      deletions, {}, [](const Deletion& deletion) { return deletion.tenant().former_timelines_size(); });

  // By former timeline. A later record of a tenant replaces the entries of an earlier one.
  std::map<uint64_t, uint64_t> retentions_seconds;
  const auto apply_retention = [&](const TenantRecord& record) {
    uint64_t seconds = get_retention_seconds(record, time_us);
    // A former timeline that outlasted its deleted tenant would pass for that tenant's last one.
    if (record.has_history_end() && !is_history_retained(record, seconds, /*is_last=*/true, time_us))
      seconds = 0;
    for (const uint64_t timeline : record.former_timelines()) retentions_seconds[timeline] = seconds;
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
    const auto [retention, is_last] =
        retentions_seconds.try_emplace(record.timeline(), get_retention_seconds(record, time_us));
    const bool is_retained = is_history_retained(record, retention->second, is_last, time_us);
    states.push_back({std::move(deletion), is_retained});
  }
  return states;
}

std::vector<TenantRecord> select_deleted_tenants(const std::vector<DeletionState>& states) {
  std::map<TenantId, const DeletionState*> last_states;
  for (const DeletionState& state : states) {
    const TenantRecord& record = state.deletion.tenant();
    if (!is_deleted_tenant(record) && !state.is_retained) continue;
    const DeletionState*& last = last_states[get_tenant_id(record)];
    if (last == nullptr || !record.has_history_end() ||
        backup::is_later_history(record, last->deletion.tenant()))
      last = &state;
  }
  std::vector<TenantRecord> tenants;
  for (const auto& [id, state] : last_states) {
    if (state->is_retained && is_deleted_tenant(state->deletion.tenant()))
      tenants.push_back(state->deletion.tenant());
  }
  std::ranges::sort(tenants, {}, [](const TenantRecord& record) { return record.history_end().time_us(); });
  return tenants;
}

StatusOr<TenantRecord> select_tenant_to_purge(const std::vector<DeletionState>& states,
                                              const proto::DeleteTenantRequest& request,
                                              const std::string& project) {
  const std::string& name = request.name();
  std::vector<TenantId> ids;
  TenantRecord selected;
  for (const TenantRecord& tenant : select_deleted_tenants(states)) {
    if (tenant.name() != name || (!project.empty() && tenant.project() != project)) continue;
    if (request.has_tenant_id() && get_tenant_id(tenant).value == request.tenant_id()) return tenant;
    ids.push_back(get_tenant_id(tenant));
    selected = tenant;
  }
  if (request.has_tenant_id())
    return make_error(StatusCode::kNotFound, "tenant {:?} with id {} does not exist", name,
                      TenantId(request.tenant_id()));
  if (ids.empty()) return make_missing_tenant_error(name);
  if (ids.size() > 1) {
    return make_error(StatusCode::kFailedPrecondition,
                      "{} deleted tenants have the name {:?}, so none was purged; select one with --id: {}",
                      ids.size(), name, fmt::join(ids, ", "));
  }
  // NotFound would pass for a finished purge, which a tenant of another project does not show.
  if (!project.empty() && std::ranges::any_of(states, [&](const DeletionState& state) {
        const TenantRecord& record = state.deletion.tenant();
        return record.timeline() == selected.timeline()
                   ? state.deletion.is_name_reused_by_other_project()
                   : record.project() != project && has_reused_name(record, selected);
      })) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "the name {:?} has been used again, so nothing was purged; to purge the deleted tenant, pass --id {}",
        name, ids.front());
  }
  const bool is_name_reused = std::ranges::any_of(states, [&](const DeletionState& state) {
    const TenantRecord& record = state.deletion.tenant();
    return record.timeline() == selected.timeline() ? state.deletion.is_name_reused()
                                                    : has_reused_name(record, selected);
  });
  if (!is_name_reused) return selected;
  return make_error(
      StatusCode::kNotFound,
      "tenant {:?} does not exist; to purge an earlier deleted tenant of that name, pass --id {}", name,
      ids.front());
}

std::vector<Deletion> list_unmarked_predecessors(const std::vector<DeletionState>& states,
                                                 const TenantRecord& tenant) {
  std::vector<Deletion> deletions;
  for (const auto& [deletion, is_retained] : states) {
    const bool is_marked = deletion.is_name_reused() && (deletion.is_name_reused_by_other_project() ||
                                                         deletion.tenant().project() == tenant.project());
    if (is_retained && !is_marked && has_reused_name(tenant, deletion.tenant()))
      deletions.push_back(deletion);
  }
  return deletions;
}

void mark_predecessor(const TenantRecord& later, Deletion& earlier) {
  earlier.set_is_name_reused(true);
  if (earlier.tenant().project() != later.project()) earlier.set_is_name_reused_by_other_project(true);
}

}  // namespace baton::controller
