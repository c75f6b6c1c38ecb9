// Delete and purge. controller/tenant/timeline_lifecycle.h continues from the Deletion records that they
// store.
#include "controller/operation/steps.h"
#include "controller/tenant/retention.h"

namespace baton::controller {
namespace {

using catalog::get_tenant_id;
using proto::Deletion;
using proto::Operation;
using proto::TenantRecord;

bool purges_now(const Operation& operation) {
  return operation.deletion().purges_history() && operation.actor().is_admin();
}

std::vector<DeletionState> assess_deletions(const StepContext& context) {
  std::vector<catalog::TenantPtr> tenants;
  if (context.tenant) tenants.push_back(std::make_shared<TenantRecord>(*context.tenant));
  return assess_retention(context.deletions, tenants, context.observations.clocks.earliest_us);
}

/// Each transaction has one Deletion, because a tenant can have more of them than etcd accepts in one.
Transition store_deletion(const StepContext& context, Deletion deletion) {
  Transition transition = context.enter_step(context.operation.step());
  transition.deletions.push_back(std::move(deletion));
  return transition;
}

std::optional<Transition> mark_name_reused(const StepContext& context, const TenantRecord& purged) {
  std::vector<Deletion> deletions = list_unmarked_predecessors(assess_deletions(context), purged);
  if (deletions.empty()) return std::nullopt;
  mark_predecessor(purged, deletions.front());
  return store_deletion(context, deletions.front());
}

void schedule_purge(const StepContext& context, TenantRecord& record) {
  if (record.purge_at_us() == 0)
    record.set_purge_at_us(context.observations.clocks.latest_us + kDestructionDelay.count());
}

Action delete_active_tenant(const StepContext& context) {
  const Operation& operation = context.operation;
  TenantRecord record = *context.tenant;
  if (operation.is_internal() && !is_expired(record, context.observations.clocks.earliest_us))
    return context.finish_operation(absl::AbortedError("the tenant's expiry has changed"));
  if (purges_now(operation)) {
    if (auto transition = mark_name_reused(context, record)) return *transition;
    // This also ends the retention of the former timelines.
    record.clear_retention_seconds();
  } else if (record.retention_seconds() != 0) {
    if (auto action = context.require_effects({Effect::kPlan, Effect::kSaveUnloggedRelations}))
      return *action;
    record = end_history(context);
    if (operation.deletion().purges_history()) schedule_purge(context, record);
  }
  record.set_state(TenantRecord::DELETING);
  Transition transition = context.begin_commit();
  transition.tenant.reset();
  if (record.has_pending_successor())
    transition.deletions.push_back(make_deletion(record.pending_successor()));
  transition.deletions.push_back(make_deletion(record));
  return transition;
}

Action purge_deleted_tenant(const StepContext& context) {
  const proto::DeleteTenantRequest& request = context.operation.deletion();
  std::vector<DeletionState> states = assess_deletions(context);
  // An undeleted tenant keeps the record of its deletion as a former timeline.
  std::erase_if(states, [&](const DeletionState& state) {
    return context.tenant && get_tenant_id(state.deletion.tenant()) == get_tenant_id(*context.tenant);
  });
  // The request may be meant for the tenant that has the name, which has moved to another project.
  if (context.tenant && context.tenant->state() == TenantRecord::ACTIVE)
    states.push_back({make_deletion(*context.tenant), /*is_retained=*/false});
  const StatusOr<TenantRecord> record =
      select_tenant_to_purge(states, request, context.operation.actor().project());
  if (!record.ok()) return context.finish_operation(record.status());
  if (auto transition = mark_name_reused(context, *record)) return *transition;
  Deletion deletion = *std::ranges::find(context.deletions, record->timeline(),
                                         [](const Deletion& entry) { return entry.tenant().timeline(); });
  purges_now(context.operation) ? mark_purged(deletion) : schedule_purge(context, *deletion.mutable_tenant());
  Transition transition = store_deletion(context, deletion);
  transition.operation.set_step(purges_now(context.operation) ? Operation::COMMITTED : Operation::DONE);
  transition.operation.set_is_committed(true);
  transition.operation.set_tenant_id(get_tenant_id(*record).value);
  transition.operation.set_project(record->project());
  return transition;
}

}  // namespace

bool selects_active_tenant(const Operation& operation, const std::optional<TenantRecord>& tenant) {
  const proto::DeleteTenantRequest& request = operation.deletion();
  return tenant && tenant->state() == TenantRecord::ACTIVE && is_visible(operation.actor(), *tenant) &&
         (!request.has_expected_timeline() || request.expected_timeline() == tenant->timeline()) &&
         (!request.has_tenant_id() || TenantId(request.tenant_id()) == get_tenant_id(*tenant));
}

Action advance_deletion(const StepContext& context) {
  const Operation& operation = context.operation;
  if (context.is_at_step(Operation::ACCEPTED))
    return selects_active_tenant(operation, context.tenant) ? delete_active_tenant(context)
                                                            : purge_deleted_tenant(context);
  if (purges_now(operation)) {
    for (Deletion deletion : context.deletions) {
      if (get_tenant_id(deletion.tenant()) != TenantId(operation.tenant_id())) continue;
      if (!deletion.tenant().has_history_end()) continue;
      mark_purged(deletion);
      return store_deletion(context, deletion);
    }
  } else if (operation.previous_record().retention_seconds() != 0) {
    if (auto action = context.require_effects({Effect::kStopWriters})) return *action;
  }
  if (!context.observations.results.contains(Effect::kAdvanceEndedTimelines))
    return Effect::kAdvanceEndedTimelines;
  return context.finish_operation(OkStatus());
}

}  // namespace baton::controller
