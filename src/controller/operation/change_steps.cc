// The operations that keep the timeline: set and split.
#include "controller/operation/steps.h"
#include "controller/placement/placement.h"
#include "controller/tenant/tenant_options.h"

namespace baton::controller {
namespace {

using proto::Operation;
using proto::TenantRecord;

bool have_equal_settings(const TenantRecord& left, const TenantRecord& right) {
  return catalog::Parameters(left.settings().begin(), left.settings().end()) ==
         catalog::Parameters(right.settings().begin(), right.settings().end());
}

/// Refuses or delays a shorter retention in `updated`. Another retention or a protection cancels a pending
/// one.
Status guard_retention(const StepContext& context, TenantRecord& updated) {
  const TenantRecord& original = *context.tenant;
  if (context.operation.update().options().has_retention_seconds() || updated.is_protected()) {
    updated.clear_pending_retention_seconds();
    updated.clear_pending_retention_at_us();
  }
  if (updated.retention_seconds() >= original.retention_seconds()) return OkStatus();
  if (original.is_protected()) return make_protection_error(original);
  if (context.operation.actor().is_admin()) return OkStatus();
  if (updated.is_protected()) return make_protection_error(updated);
  updated.set_pending_retention_seconds(updated.retention_seconds());
  updated.set_pending_retention_at_us(original.pending_retention_seconds() == updated.retention_seconds()
                                          ? original.pending_retention_at_us()
                                          : context.observations.clocks.latest_us +
                                                kDestructionDelay.count());
  updated.set_retention_seconds(original.retention_seconds());
  return OkStatus();
}

/// Several rotations can precede the primary that applies them.
void add_former_passwords(TenantRecord& tenant) {
  constexpr int kMaxFormerPasswordCount = 16;
  tenant.add_former_passwords(tenant.owner_password());
  tenant.add_former_passwords(tenant.admin_password());
  tenant.mutable_former_passwords()->DeleteSubrange(
      0, std::max(tenant.former_passwords_size() - kMaxFormerPasswordCount, 0));
}

StatusOr<Transition> commit_update(const StepContext& context) {
  const proto::UpdateTenantRequest& request = context.operation.update();
  Transition transition = context.begin_commit();
  TenantRecord& tenant = *transition.tenant;
  RETURN_IF_ERROR(apply_options(request.options(), *context.observations.inventory, tenant));
  RETURN_IF_ERROR(guard_retention(context, tenant));
  if (request.options().has_expires_at_us())
    tenant.set_is_expiry_unprivileged(tenant.expires_at_us() != 0 && !context.operation.actor().is_admin());
  if (!have_equal_settings(tenant, *context.tenant))
    *tenant.mutable_previous_settings() = context.tenant->settings();
  if (request.rotate_passwords()) {
    add_former_passwords(tenant);
    tenant.set_owner_password(context.observations.plan.owner_password());
    tenant.set_admin_password(context.observations.plan.admin_password());
    tenant.set_credentials_version(tenant.credentials_version() + 1);
  }
  tenant.set_options_version(tenant.options_version() + 1);
  return transition;
}

Transition revert_settings(const StepContext& context, const Status& cause) {
  const TenantRecord& original = context.operation.previous_record();
  Transition transition = context.enter_step(Operation::REVERTED);
  transition.operation.set_error_message(fmt::format("PostgreSQL cannot start with the settings: {}", cause));
  TenantRecord& tenant = *transition.tenant;
  *tenant.mutable_settings() = original.settings();
  tenant.set_memory_limit_bytes(original.memory_limit_bytes());
  tenant.set_min_memory_bytes(original.min_memory_bytes());
  *tenant.mutable_previous_settings() = original.previous_settings();
  tenant.set_options_version(tenant.options_version() + 1);
  return transition;
}

/// Shard i + count starts on the page servers of shard i, which have its files; balancing moves it later.
Transition activate_shards(const StepContext& context) {
  Transition transition = context.finish_operation(OkStatus());
  TenantRecord& tenant = *transition.tenant;
  tenant.mutable_shards()->MergeFrom(context.tenant->shards());
  tenant.add_obsolete_shard_counts(context.tenant->shards_size());
  tenant.set_split_at_us(context.observations.time_us);
  tenant.clear_pending_shard_count();
  return transition;
}

}  // namespace

Action advance_update(const StepContext& context) {
  if (context.is_at_step(Operation::ACCEPTED)) {
    if (auto action = context.require_effects({Effect::kPlan})) return *action;
    const StatusOr<Transition> transition = commit_update(context);
    return transition.ok() ? *transition : context.finish_operation(transition.status());
  }
  const bool is_reverted = context.is_at_step(Operation::REVERTED);
  const Effect effect = is_reverted ? Effect::kAwaitRevertedOptions : Effect::kAwaitOptions;
  if (!context.observations.results.contains(effect)) return effect;
  const Status& status = context.observations.results.at(effect);
  if (is_reverted) {
    return context.finish_operation(
        make_error(StatusCode::kInvalidArgument, "{}; {}", context.operation.error_message(),
                   status.ok() ? "the previous ones are in effect again"
                               : fmt::format("restoring the previous ones failed: {}", status)));
  }
  if (absl::IsInvalidArgument(status)) return revert_settings(context, status);
  return context.finish_operation(add_context(status, "the change is stored, but not yet in effect"));
}

Action advance_split(const StepContext& context) {
  if (context.is_at_step(Operation::COMMITTED)) {
    if (auto action = context.require_effects({Effect::kSplitManifests})) return *action;
    return activate_shards(context);
  }
  const TenantRecord& tenant = *context.tenant;
  const uint32_t count = tenant.shards_size();
  const uint32_t requested_count = context.operation.split().new_shard_count();
  if (requested_count != 0 && requested_count <= count) return context.finish_operation(OkStatus());
  if (requested_count > 2 * count) {
    return context.finish_operation(make_error(
        StatusCode::kFailedPrecondition, "new_shard_count={} is more than twice the {} shards of tenant {:?}",
        requested_count, count, tenant.name()));
  }
  if (2 * count > kMaxShardCount) {
    return context.finish_operation(make_error(StatusCode::kInvalidArgument,
                                               "tenant {:?} already has the maximum of {} shards",
                                               tenant.name(), kMaxShardCount));
  }
  if (tenant.pending_shard_count() == 0) {
    if (auto action = context.require_effects({Effect::kPlan})) return *action;
  }
  Transition transition = context.begin_commit();
  transition.tenant->set_pending_shard_count(2 * count);
  return transition;
}

}  // namespace baton::controller
