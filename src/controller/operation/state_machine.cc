#include "controller/operation/state_machine.h"

#include "controller/operation/steps.h"
#include "controller/tenant/retention.h"

namespace baton::controller {
namespace {

using proto::Operation;
using proto::TenantRecord;

constexpr size_t kMaxErrorMessageBytes = 2000;
/// Controllers that cannot reach each other would take an operation over forever.
constexpr uint32_t kMaxTakeoverCount = 8;

/// A catalog restoration or a release before 0.2.0 has ended these timelines without storing their Deletion.
bool has_ended_timelines(const TenantRecord& tenant) {
  return tenant.state() == TenantRecord::DELETING || tenant.has_abandoned_record() ||
         tenant.pending_successor().state() == TenantRecord::DELETING;
}

Transition store_ended_timelines(const StepContext& context) {
  Transition transition = context.enter_step(Operation::ACCEPTED);
  const auto add_deletion = [&](const TenantRecord& record) {
    const auto get_timeline = [](const proto::Deletion& deletion) { return deletion.tenant().timeline(); };
    if (std::ranges::count(context.deletions, record.timeline(), get_timeline) == 0)
      transition.deletions.push_back(make_deletion(record));
  };
  TenantRecord& tenant = *transition.tenant;
  const bool is_deleted = tenant.state() == TenantRecord::DELETING;
  if (tenant.has_abandoned_record()) add_deletion(tenant.abandoned_record());
  tenant.clear_abandoned_record();
  if (tenant.has_pending_successor() &&
      (is_deleted || tenant.pending_successor().state() == TenantRecord::DELETING)) {
    add_deletion(tenant.pending_successor());
    tenant.clear_pending_successor();
  }
  if (is_deleted) {
    add_deletion(tenant);
    transition.tenant.reset();
  }
  return transition;
}

void discard_unfinished_timeline(Transition& transition) {
  transition.deletions.push_back(make_deletion(*find_unfinished_timeline(*transition.tenant)));
  transition.tenant->clear_pending_successor();
  if (transition.tenant->state() == TenantRecord::CREATING) transition.tenant.reset();
}

/// The operation excludes all others on its name, so an unfinished timeline is that of an earlier attempt.
std::optional<Action> clean_up_record(const StepContext& context) {
  if (!context.tenant) return std::nullopt;
  if (has_ended_timelines(*context.tenant)) return store_ended_timelines(context);
  const Operation& operation = context.operation;
  const bool retains_history =
      operation.has_deletion() && !(operation.deletion().purges_history() && operation.actor().is_admin());
  const bool is_obstacle = context.tenant->state() == TenantRecord::CREATING
                               ? operation.has_creation() || operation.deletion().purges_history()
                               : operation.has_restore() || operation.has_recovery() || retains_history;
  if (find_unfinished_timeline(*context.tenant) == nullptr || !(is_obstacle || operation.has_cleanup()))
    return std::nullopt;
  if (auto action = context.require_effects({Effect::kCheckLogIsUnused})) return action;
  Transition transition = context.enter_step(Operation::ACCEPTED);
  discard_unfinished_timeline(transition);
  return transition;
}

bool is_retention_due(const TenantRecord& tenant, int64_t time_us) {
  return tenant.pending_retention_at_us() != 0 && tenant.pending_retention_at_us() <= time_us;
}

Transition finish_cleanup(const StepContext& context) {
  Transition transition = context.finish_operation(OkStatus());
  if (transition.tenant && is_retention_due(*transition.tenant, context.observations.clocks.earliest_us)) {
    transition.operation = context.begin_commit().operation;
    transition.operation.set_step(Operation::DONE);
    transition.tenant->set_retention_seconds(transition.tenant->pending_retention_seconds());
    transition.tenant->clear_pending_retention_seconds();
    transition.tenant->clear_pending_retention_at_us();
  }
  return transition;
}

bool needs_cleanup(const TenantRecord& tenant, int64_t time_us) {
  return has_ended_timelines(tenant) || find_unfinished_timeline(tenant) != nullptr ||
         is_retention_due(tenant, time_us);
}

/// Returns Cancelled if `operation`, which continues at `time_us`, may no longer commit.
Status check_interruption(const Operation& operation, int64_t time_us) {
  if (operation.is_committed() || time_us - operation.updated_at_us() <= kMaxInterruption.count())
    return OkStatus();
  return make_error(StatusCode::kCancelled,
                    "the operation was interrupted over {} minutes after its last step",
                    kMaxInterruption / 1min);
}

int get_priority(const Operation& operation) {
  if (operation.has_deletion()) return 3;
  if (operation.has_creation() || operation.has_restore() || operation.has_recovery()) return 2;
  return operation.has_update() ? 1 : 0;
}

}  // namespace

Transition StepContext::enter_step(Operation::Step step) const {
  Transition transition{.operation = operation, .tenant = tenant};
  transition.operation.set_step(step);
  transition.operation.set_updated_at_us(observations.time_us);
  return transition;
}

Transition StepContext::begin_commit() const {
  Transition transition = enter_step(Operation::COMMITTED);
  transition.operation.set_is_committed(true);
  transition.operation.set_tenant_id(catalog::get_tenant_id(*tenant).value);
  transition.operation.set_project(tenant->project());
  TenantRecord& previous = *transition.operation.mutable_previous_record() = *tenant;
  // Only an update can return to them, and etcd limits the size of a transaction.
  if (!operation.has_update()) {
    previous.clear_settings();
    previous.clear_previous_settings();
  }
  return transition;
}

Transition StepContext::finish_operation(const Status& status) const {
  Transition transition = enter_step(Operation::DONE);
  set_error(status, transition.operation);
  if (is_at_step(Operation::RESERVED)) discard_unfinished_timeline(transition);
  return transition;
}

std::optional<Action> StepContext::require_effects(std::initializer_list<Effect> effects) const {
  for (const Effect effect : effects) {
    const auto result = observations.results.find(effect);
    if (result == observations.results.end()) return effect;
    if (!result->second.ok()) return finish_operation(result->second);
  }
  return std::nullopt;
}

Action get_next_action(const Records& records, const Observations& observations) {
  const Operation& operation = records.operation;
  const StepContext context{operation, records.tenant, records.deletions, observations};
  if (context.is_at_step(Operation::RESERVED)) {
    // The records are read one by one. If they disagree, this transition fails its condition.
    const TenantRecord* reserved = records.tenant ? find_unfinished_timeline(*records.tenant) : nullptr;
    if (reserved == nullptr || reserved->timeline() != operation.reserved_timeline())
      return context.enter_step(Operation::ACCEPTED);
  }
  if (!operation.abort_reason().empty()) {
    return context.finish_operation(make_error(StatusCode::kCancelled, "{}{}",
                                               operation.is_committed() ? "the change is stored, but " : "",
                                               operation.abort_reason()));
  }
  for (const Status& status :
       {records.token_status, check_interruption(operation, observations.resumed_at_us)}) {
    if (!status.ok()) return context.finish_operation(status);
  }
  if (context.is_at_step(Operation::ACCEPTED)) {
    // An older copy of etcd can have an operation that has ended since.
    if (operation.takeover_count() > 0) {
      if (auto action = context.require_effects({Effect::kProveCatalog})) return *action;
    }
    if (auto action = clean_up_record(context)) return *action;
    if (const Status status = check_request(operation, records.tenant); !status.ok())
      return context.finish_operation(status);
  }
  if (operation.has_creation()) return advance_creation(context);
  if (operation.has_deletion()) return advance_deletion(context);
  if (operation.has_cleanup()) return finish_cleanup(context);
  if (!records.tenant) return context.finish_operation(make_missing_tenant_error(operation.tenant_name()));
  if (operation.has_update()) return advance_update(context);
  return operation.has_split() ? advance_split(context) : advance_replacement(context);
}

Operation prepare_takeover(Operation operation, int64_t time_us) {
  operation.set_takeover_count(operation.takeover_count() + 1);
  if (operation.takeover_count() > kMaxTakeoverCount)
    operation.set_abort_reason(fmt::format("the operation was interrupted over {} times", kMaxTakeoverCount));
  if (!operation.is_committed()) operation.set_step(Operation::ACCEPTED);
  if (const Status status = check_interruption(operation, time_us); !status.ok())
    operation.set_abort_reason(std::string(status.message()));
  operation.set_updated_at_us(time_us);
  return operation;
}

bool preempts_operation(const Operation& request, const Records& records) {
  return records.operation.abort_reason().empty() &&
         get_priority(request) > get_priority(records.operation) &&
         check_request(request, records.tenant).ok() &&
         (!request.has_deletion() || selects_active_tenant(request, records.tenant));
}

Status check_request(const Operation& operation, const std::optional<TenantRecord>& tenant) {
  const std::string& name = operation.tenant_name();
  const bool is_active = tenant && tenant->state() == TenantRecord::ACTIVE;
  if (operation.has_cleanup()) return OkStatus();
  if (operation.has_creation()) {
    if (!is_active) return OkStatus();
    // A client that repeats a creation takes AlreadyExists for success.
    if (!is_visible(operation.actor(), *tenant))
      return make_error(StatusCode::kFailedPrecondition, "tenant {:?} already exists in another project",
                        name);
    return make_error(StatusCode::kAlreadyExists, "tenant {:?} already exists", name);
  }
  if (operation.has_deletion() && !selects_active_tenant(operation, tenant)) {
    const bool may_select_deleted =
        operation.deletion().purges_history() && !operation.deletion().has_expected_timeline();
    return may_select_deleted ? OkStatus() : make_missing_tenant_error(name);
  }
  if (!is_active || !is_visible(operation.actor(), *tenant)) return make_missing_tenant_error(name);
  if (tenant->is_protected() && (operation.has_deletion() || operation.has_restore()))
    return make_protection_error(*tenant);
  return OkStatus();
}

bool needs_deletions(const Records& records) {
  return records.operation.deletion().purges_history() ||
         (records.tenant && has_ended_timelines(*records.tenant));
}

std::optional<proto::Operation> derive_operation(const proto::TenantRecord& tenant, int64_t time_us) {
  proto::Operation operation;
  if (is_expired(tenant, time_us)) {
    operation.mutable_deletion()->set_name(tenant.name());
  } else if (needs_cleanup(tenant, time_us)) {
    operation.mutable_cleanup();
  } else if (tenant.pending_shard_count() != 0) {
    operation.mutable_split()->set_new_shard_count(tenant.pending_shard_count());
  } else {
    return std::nullopt;
  }
  operation.set_tenant_name(tenant.name());
  operation.mutable_actor()->set_name("(controller)");
  operation.set_is_internal(true);
  return operation;
}

const TenantRecord* find_unfinished_timeline(const TenantRecord& tenant) {
  if (tenant.state() == TenantRecord::CREATING) return &tenant;
  const bool has_successor =
      tenant.has_pending_successor() && tenant.pending_successor().state() == TenantRecord::CREATING;
  return has_successor ? &tenant.pending_successor() : nullptr;
}

bool is_visible(const proto::Actor& actor, const TenantRecord& tenant) {
  return actor.project().empty() || actor.project() == tenant.project();
}

TenantRecord end_history(const StepContext& context) {
  TenantRecord record = *context.tenant;
  record.mutable_history_end()->set_time_us(context.observations.clocks.cluster_us);
  record.mutable_history_end()->set_retention_start_us(context.observations.clocks.latest_us);
  const Operation& operation = context.operation;
  if (operation.is_internal() ? record.is_expiry_unprivileged() : !operation.actor().is_admin())
    record.set_min_retention_seconds(kDestructionDelay / 1s);
  return record;
}

Status make_protection_error(const TenantRecord& tenant) {
  return make_error(StatusCode::kFailedPrecondition,
                    "tenant {0:?} is protected; `baton tenant set {0} --no-protect` lifts that",
                    tenant.name());
}

std::string get_kind_name(const Operation& operation) {
  if (operation.creation().is_undeletion()) return "undelete";
  if (operation.has_creation()) return operation.creation().source_name().empty() ? "create" : "branch";
  if (operation.has_deletion()) return operation.deletion().purges_history() ? "purge" : "delete";
  if (operation.has_update()) return "set";
  if (operation.has_restore()) return "restore";
  if (operation.has_recovery()) return "recover";
  return operation.has_split() ? "split" : "cleanup";
}

Status get_error(const Operation& operation) {
  return {static_cast<StatusCode>(operation.error_code()), operation.error_message()};
}

void set_error(const Status& status, Operation& operation) {
  operation.set_error_code(status.raw_code());
  operation.set_error_message(std::string(status.message().substr(0, kMaxErrorMessageBytes)));
}

}  // namespace baton::controller
