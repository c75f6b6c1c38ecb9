#include "roles/provisioning_plan.h"

#include <algorithm>
#include <sstream>

#include "roles/scram_verifier.h"

namespace baton::roles {
namespace {

using proto::TenantRecord;

constexpr uint32_t kAdminOid = 10;

bool has_foreign_passwords(const TenantRecord& tenant, const ProvisioningMarker& marker) {
  return !tenant.source_name().empty() && !is_own_timeline(tenant, marker.timeline) &&
         std::ranges::count(tenant.password_timelines(), marker.timeline.value) == 0;
}

/// Returns the later provisioning. Releases up to 57b6eab have written only the comment of the agent's role,
/// and a loaded dump can replace that with an older one or with that of another timeline.
ProvisioningMarker find_marker(const TenantRecord& tenant, const proto::RoleCatalog& catalog) {
  ProvisioningMarker marker = ProvisioningMarker::parse(catalog.tablespace_comment());
  const ProvisioningMarker role_marker = ProvisioningMarker::parse(catalog.agent_comment());
  if (role_marker.timeline == marker.timeline) {
    marker.credentials_version = std::max(marker.credentials_version, role_marker.credentials_version);
    return marker;
  }
  const bool is_role_marker_later =
      marker.timeline.value == 0 || role_marker.timeline.value == tenant.timeline() ||
      (has_foreign_passwords(tenant, marker) && !has_foreign_passwords(tenant, role_marker));
  return is_role_marker_later ? role_marker : marker;
}

/// Returns whether the data has had the tenant's credentials_version applied, so that SQL may have changed
/// its passwords since.
bool has_current_credentials(const TenantRecord& tenant, const ProvisioningPlan& plan) {
  return plan.applied_version >= tenant.credentials_version() ||
         (plan.marker.credentials_version == tenant.credentials_version() &&
          std::ranges::count(tenant.credentials_timelines(), plan.marker.timeline.value) > 0);
}

bool inherits_verifiers(const TenantRecord& tenant, const ProvisioningPlan& plan) {
  return plan.applied_version == 0 &&
         tenant.inherited_verifiers().credentials_version() == tenant.credentials_version();
}

/// A rotation also reaches a renamed role of the template that has a password, unless its name is taken.
std::optional<Credential> find_generated_password(const TenantRecord& tenant,
                                                  const proto::RoleCatalog& catalog,
                                                  const ProvisioningPlan& plan, const proto::Role& role) {
  std::string_view name = role.name();
  if (!has_default_name(role)) {
    name = role.oid() == kAdminOid ? kAdminRole : kOwnerRole;
    const bool is_agent = role.oid() != kAdminOid && role.is_superuser() && !role.can_create_databases();
    if (role.oid() >= kFirstUserOid || is_agent || !role.has_password() || plan.removes_passwords ||
        find_role(catalog, name) != nullptr)
      return std::nullopt;
  }
  return Credential{.password = name == kAdminRole ? tenant.admin_password() : tenant.owner_password()};
}

/// Returns whether `role` is of the template, and has a generated password that a rotation has replaced.
bool has_former_password(const TenantRecord& tenant, const proto::Role& role) {
  const StatusOr<ScramVerifier> verifier = parse_scram_verifier(role.verifier());
  if (role.oid() >= kFirstUserOid || !verifier.ok()) return false;
  return std::ranges::any_of(tenant.former_passwords(), [&](const std::string& password) {
    const StatusOr<ScramVerifier> derived = derive_verifier(password, *verifier);
    return derived.ok() && derived->stored_key == verifier->stored_key;
  });
}

std::optional<std::string> find_inherited_verifier(const TenantRecord& tenant, const ProvisioningPlan& plan,
                                                   const proto::Role& role) {
  const proto::InheritedVerifiers& inherited = tenant.inherited_verifiers();
  // Another history may have given the oid of any other role to an unrelated one.
  if (!has_default_name(role) && role.oid() >= kFirstUserOid) return std::nullopt;
  if (inherited.verifiers_by_oid().contains(role.oid())) return inherited.verifiers_by_oid().at(role.oid());
  // The role was renamed later, and must not get the password of the role that took its name.
  if (inherited.other_verifiers_by_oid().contains(role.oid())) {
    const std::string& verifier = inherited.other_verifiers_by_oid().at(role.oid());
    if (inherited.timeline() == plan.marker.timeline.value || verifier == role.verifier()) return verifier;
    // It keeps the restored password, unless a rotation may have replaced that.
    return has_current_credentials(tenant, plan) ? role.verifier() : "";
  }
  if (inherited.roles().contains(role.name())) return inherited.roles().at(role.name());
  return std::nullopt;
}

}  // namespace

ProvisioningMarker ProvisioningMarker::parse(const std::string& text) {
  ProvisioningMarker marker;
  std::istringstream words(text);
  for (std::string key; words >> key;) {
    if (key == "timeline") words >> std::hex >> marker.timeline.value;
    if (key == "credentials_version") words >> std::dec >> marker.credentials_version;
    if (key == "database") words >> marker.database_name;
  }
  return marker;
}

std::string ProvisioningMarker::format_text() const {
  return fmt::format("timeline {} credentials_version {} database {}", timeline, credentials_version,
                     database_name);
}

bool is_own_timeline(const TenantRecord& tenant, TimelineId timeline) {
  return timeline.value == tenant.timeline() ||
         std::ranges::count(tenant.former_timelines(), timeline.value) > 0;
}

Credential ProvisioningPlan::get_credential(const proto::Role& role) const {
  if (changes.contains(role.oid())) return changes.at(role.oid());
  return {.verifier = removes_passwords ? "" : role.verifier()};
}

ProvisioningPlan plan_provisioning(const TenantRecord& tenant, const proto::RoleCatalog& catalog,
                                   uint64_t known_version) {
  ProvisioningPlan plan{.marker = find_marker(tenant, catalog), .applied_version = known_version};
  if (plan.marker.timeline.value == tenant.timeline())
    plan.applied_version = std::max(known_version, plan.marker.credentials_version);
  // A node with an outdated catalog must not bring back an old password.
  if (plan.applied_version >= tenant.credentials_version()) return plan;
  plan.removes_passwords = plan.applied_version == 0 && has_foreign_passwords(tenant, plan.marker);
  for (const proto::Role& role : catalog.roles()) {
    if (const auto verifier = find_inherited_verifier(tenant, plan, role);
        verifier && inherits_verifiers(tenant, plan)) {
      plan.changes[role.oid()] = {.verifier = *verifier};
    } else if (const auto password = find_generated_password(tenant, catalog, plan, role);
               password && !has_current_credentials(tenant, plan)) {
      plan.changes[role.oid()] = *password;
    } else if (!has_current_credentials(tenant, plan) && has_former_password(tenant, role)) {
      // The new password is for the role that has taken its name, which may have fewer privileges.
      plan.changes[role.oid()] = Credential();
    }
  }
  return plan;
}

Status check_passwords_are_final(const TenantRecord& tenant) {
  const proto::InheritedVerifiers& inherited = tenant.inherited_verifiers();
  if (!inherited.is_pending() || inherited.credentials_version() != tenant.credentials_version())
    return OkStatus();
  return make_error(StatusCode::kUnavailable,
                    "no controller has read the final passwords of the replaced timeline {} yet; "
                    "`baton tenant set {} --rotate-passwords` continues without them",
                    TimelineId(inherited.timeline()), tenant.name());
}

proto::InheritedVerifiers make_inherited_verifiers(const TenantRecord& tenant,
                                                   const proto::RoleCatalog& catalog) {
  const ProvisioningPlan plan = plan_provisioning(tenant, catalog, /*known_version=*/0);
  proto::InheritedVerifiers inherited;
  inherited.set_timeline(tenant.timeline());
  inherited.set_credentials_version(tenant.credentials_version());
  // The next timeline applies the pending rotation itself.
  if (!has_current_credentials(tenant, plan) && std::ranges::all_of(plan.changes, [](const auto& change) {
        return change.second.password.has_value();
      }))
    return inherited;
  for (const proto::Role& role : catalog.roles()) {
    const Credential credential = plan.get_credential(role);
    if (role.name() == kAgentRole || credential.password) continue;
    if (has_default_name(role)) (*inherited.mutable_roles())[role.name()] = credential.verifier;
    auto* verifiers = has_default_name(role) || role.oid() < kFirstUserOid
                          ? inherited.mutable_verifiers_by_oid()
                          : inherited.mutable_other_verifiers_by_oid();
    (*verifiers)[role.oid()] = credential.verifier;
  }
  return inherited;
}

}  // namespace baton::roles
