// The operations that create a timeline: create, branch, undelete, restore and recover.
#include "common/lost_data.h"
#include "controller/operation/steps.h"
#include "controller/tenant/retention.h"

namespace baton::controller {
namespace {

using proto::Operation;
using proto::TenantRecord;

/// A restore writes the record three times, and etcd accepts 1.5 MiB in a transaction.
constexpr size_t kMaxRecordBytes = 400 * kKiB;

/// The record names the timeline before it has any data, so that a failure leaks none.
Action reserve_timeline(const StepContext& context) {
  if (auto action = context.require_effects({Effect::kPlan})) return *action;
  const TenantRecord& plan = context.observations.plan;
  Transition transition = context.enter_step(Operation::RESERVED);
  transition.operation.set_reserved_timeline(plan.timeline());
  (transition.tenant ? *transition.tenant->mutable_pending_successor() : transition.tenant.emplace()) = plan;
  if (const size_t size_bytes = transition.tenant->ByteSizeLong();
      size_bytes > kMaxRecordBytes && !context.operation.has_recovery()) {
    return context.finish_operation(make_error(StatusCode::kFailedPrecondition,
                                               "the record of tenant {:?} would have {} bytes of settings "
                                               "and former timelines, above the limit of {}",
                                               context.operation.tenant_name(), size_bytes, kMaxRecordBytes));
  }
  return transition;
}

/// Keeps the name, the passwords and the options.
void adopt_successor(TenantRecord& tenant, const Observations& observations) {
  const TenantRecord& successor = observations.plan;
  tenant.clear_pending_successor();
  tenant.add_former_timelines(tenant.timeline());
  tenant.add_credentials_timelines(tenant.timeline());
  (*tenant.mutable_parent_timelines())[successor.timeline()] =
      observations.timeline_request.source_timeline();
  tenant.set_id(successor.id());
  tenant.set_postgres_major_version(successor.postgres_major_version());
  tenant.set_timeline(successor.timeline());
  tenant.set_start_lsn(successor.start_lsn());
  tenant.set_family(successor.family());
  *tenant.mutable_origin() = successor.origin();
  tenant.set_created_at_us(observations.clocks.cluster_us);
  *tenant.mutable_inherited_verifiers() = successor.inherited_verifiers();
  *tenant.mutable_keepers() = successor.keepers();
  *tenant.mutable_shards() = successor.shards();
  *tenant.mutable_agents() = successor.agents();
  *tenant.mutable_replica_agents() = successor.replica_agents();
  tenant.clear_keeper_change();
  tenant.clear_replaced_pageservers();
  tenant.clear_pending_shard_count();
  tenant.clear_obsolete_shard_counts();
}

void inherit_xid_ranges(const TenantRecord& deleted, TenantRecord& tenant) {
  const uint64_t lost_range_count = deleted.history_end().lost_xid_range_count();
  tenant.set_xid_range_offset(deleted.xid_range_offset() + lost_range_count);
  tenant.set_site_recovery_lsn(lost_range_count == 0 ? deleted.site_recovery_lsn() : tenant.start_lsn());
  if (lost_range_count != 0) tenant.set_restored_lsn(tenant.start_lsn());
}

Transition commit_replacement(const StepContext& context) {
  const Observations& observations = context.observations;
  Transition transition = context.begin_commit();
  const TenantRecord replaced = context.operation.has_restore() ? end_history(context) : *context.tenant;
  transition.deletions.push_back(make_deletion(replaced));
  adopt_successor(*transition.tenant, observations);
  transition.tenant->set_restored_lsn(observations.plan.start_lsn());
  if (context.operation.has_recovery()) {
    (*transition.tenant->mutable_settings())[kDataLostAfterParameter] =
        to_string(Lsn(observations.plan.start_lsn()));
    // The surviving WAL can end within a record, after the successor's start. Beyond a fork, a backup may
    // have the discarded history.
    const uint64_t fork_lsn = observations.replacement.fork_lsn();
    (*transition.tenant->mutable_restored_end_lsns())[replaced.timeline()] =
        fork_lsn != 0 ? fork_lsn
                      : std::max(observations.replacement.end_lsn(), observations.plan.start_lsn());
  }
  proto::TenantRecovery& result = *transition.operation.mutable_replacement() = observations.replacement;
  result.set_old_timeline(replaced.timeline());
  result.set_new_timeline(observations.plan.timeline());
  result.set_end_lsn(observations.plan.start_lsn());
  return transition;
}

}  // namespace

Action advance_creation(const StepContext& context) {
  if (context.is_at_step(Operation::ACCEPTED)) return reserve_timeline(context);
  if (auto action =
          context.require_effects({Effect::kCreateTimeline, Effect::kReadVerifiers, Effect::kCreateLog}))
    return *action;
  Transition transition = context.begin_commit();
  transition.operation.set_step(Operation::DONE);
  transition.tenant = context.observations.plan;
  transition.tenant->set_state(TenantRecord::ACTIVE);
  const proto::CreateTenantRequest& request = context.operation.creation();
  const bool inherits_expiry =
      request.is_undeletion() && !request.options().has_expires_at_us() && context.observations.source;
  const bool is_unprivileged = inherits_expiry ? context.observations.source->is_expiry_unprivileged()
                                               : !context.operation.actor().is_admin();
  transition.tenant->set_is_expiry_unprivileged(transition.tenant->expires_at_us() != 0 && is_unprivileged);
  if (request.is_undeletion() && (request.has_source_lsn() || request.has_source_time_us()))
    transition.tenant->set_restored_lsn(transition.tenant->start_lsn());
  if (request.is_undeletion() && context.observations.source)
    inherit_xid_ranges(*context.observations.source, *transition.tenant);
  return transition;
}

Action advance_replacement(const StepContext& context) {
  if (context.is_at_step(Operation::ACCEPTED)) return reserve_timeline(context);
  if (context.is_at_step(Operation::RESERVED)) {
    auto action = context.require_effects(
        {Effect::kCreateTimeline, Effect::kCreateLog, Effect::kCheckReplacement, Effect::kReadVerifiers});
    if (!action && context.operation.has_restore())
      action = context.require_effects({Effect::kSaveUnloggedRelations});
    return action ? *action : commit_replacement(context);
  }
  // A restored tenant waits for the second effect, also if the first has failed.
  for (const Effect effect : {Effect::kStopWriters, Effect::kAdvanceEndedTimelines}) {
    if (!context.observations.results.contains(effect)) return effect;
  }
  Transition transition = context.finish_operation(context.observations.results.at(Effect::kStopWriters));
  *transition.operation.mutable_replacement()->mutable_unconfirmed_nodes() =
      context.observations.replacement.unconfirmed_nodes();
  return transition;
}

}  // namespace baton::controller
