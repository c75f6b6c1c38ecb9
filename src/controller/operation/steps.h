#pragma once

#include "controller/operation/state_machine.h"

/// The parts of get_next_action.
namespace baton::controller {

struct StepContext {
  [[nodiscard]] bool is_at_step(proto::Operation::Step step) const { return operation.step() == step; }

  [[nodiscard]] Transition enter_step(proto::Operation::Step step) const;
  /// The caller adds the change that is the operation's commit step.
  [[nodiscard]] Transition begin_commit() const;
  /// Also discards a timeline that this attempt has reserved and not committed.
  [[nodiscard]] Transition finish_operation(const Status& status) const;
  /// Returns the first of `effects` without a result, the end of the operation after a failed one, or
  /// nullopt.
  [[nodiscard]] std::optional<Action> require_effects(std::initializer_list<Effect> effects) const;

  const proto::Operation& operation;
  const std::optional<proto::TenantRecord>& tenant;
  const std::vector<proto::Deletion>& deletions;
  const Observations& observations;
};

Action advance_creation(const StepContext& context);
Action advance_replacement(const StepContext& context);
Action advance_deletion(const StepContext& context);
Action advance_update(const StepContext& context);
Action advance_split(const StepContext& context);

bool is_visible(const proto::Actor& actor, const proto::TenantRecord& tenant);
/// Returns whether the deletion `operation` applies to the record that has its name.
bool selects_active_tenant(const proto::Operation& operation,
                           const std::optional<proto::TenantRecord>& tenant);
/// Returns the record with which the operation ends the history of its tenant.
proto::TenantRecord end_history(const StepContext& context);
Status make_protection_error(const proto::TenantRecord& tenant);

}  // namespace baton::controller
