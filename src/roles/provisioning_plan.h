#pragma once

#include <map>
#include <string>

#include "roles/role_catalog.h"

namespace baton::roles {

/// The comment on the tablespace pg_global, which records the last provisioning in the data's history. A
/// field that it lacks is 0 or empty.
struct ProvisioningMarker {
  static ProvisioningMarker parse(const std::string& text);
  [[nodiscard]] std::string format_text() const;

  TimelineId timeline;
  uint64_t credentials_version = 0;
  /// The name of the tenant, and so of the database that its URL reached.
  std::string database_name;
};

/// Returns whether `timeline` is the current or a former one of `tenant`.
bool is_own_timeline(const proto::TenantRecord& tenant, TimelineId timeline);

/// What a client must prove. With the default value, no password is valid.
struct Credential {
  std::string verifier;
  /// A generated password from the tenant's record, which replaces `verifier`.
  std::optional<std::string> password;
};

/// What a primary must change in the roles before it serves a tenant's credentials_version.
struct ProvisioningPlan {
  /// Returns the credential of `role` after these changes.
  [[nodiscard]] Credential get_credential(const proto::Role& role) const;

  ProvisioningMarker marker;
  /// The latest credentials_version that was applied on the tenant's timeline; 0 on a new one.
  uint64_t applied_version = 0;
  /// The roles have the passwords of a branch's source, and the branch was not asked to keep them.
  bool removes_passwords = false;
  /// By oid. They follow that removal.
  std::map<uint32_t, Credential> changes;
};

/// `known_version` is a credentials_version that is known to be committed on the timeline, or 0.
ProvisioningPlan plan_provisioning(const proto::TenantRecord& tenant, const proto::RoleCatalog& catalog,
                                   uint64_t known_version);

/// Returns Unavailable while the passwords of a restored `tenant` are not final. No plan may be used then.
Status check_passwords_are_final(const proto::TenantRecord& tenant);

/// Returns the inherited_verifiers for a timeline that continues `tenant`, whose latest roles are `catalog`.
proto::InheritedVerifiers make_inherited_verifiers(const proto::TenantRecord& tenant,
                                                   const proto::RoleCatalog& catalog);

inline bool has_default_name(const proto::Role& role) {
  return role.name() == kOwnerRole || role.name() == kAdminRole;
}

}  // namespace baton::roles
