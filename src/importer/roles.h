#pragma once

#include <optional>
#include <string>
#include <vector>

#include "importer/catalogs.h"
#include "importer/role_map.h"

namespace baton::importer {

/// Statements for a new tenant's superuser. They reproduce what a dump of one database omits: roles and
/// memberships, the database's owner and privileges, and the settings of both.
struct RoleScripts {
  std::string before_restore;
  std::vector<std::string> after_restore;
  /// The result of has_limited_default_role.
  bool is_default_role_limited = false;
};

/// Fails if a role would get more rows or privileges in the tenant than it has in the source.
Status check_no_escalation(const SourceDatabase& source_database, const RoleMap& role_map);

/// Maps the source's role postgres if check_no_escalation would fail otherwise: to the default role, unless
/// that name is in use.
Status avoid_escalation(const SourceDatabase& source_database, RoleMap& role_map);

/// Returns whether the source uses an ordinary role with the name of a tenant's default role. Otherwise the
/// import gives that role access to all data.
StatusOr<bool> has_limited_default_role(PGconn* source, const RoleMap& role_map);

StatusOr<RoleScripts> read_role_scripts(const SourceDatabase& source_database, const std::string& tenant_name,
                                        const RoleMap& role_map);

inline constexpr const char* kSettingProperty = "value";

struct RoleFilter {
  /// Its attributes, memberships, privileges and settings are omitted. May be empty.
  std::string ignored_role;
  /// An array literal of the tenant's parameters. Privileges on others that are not custom ones are omitted.
  std::string parameter_names;
  /// Empty for the tenant.
  RoleMap role_map;
};

/// Describes what RoleScripts copies, in the source or in the tenant.
StatusOr<SchemaObjects> read_role_objects(PGconn* session, const RoleFilter& filter);

/// Returns the parameter's name if that function describes a default of the database as `object_name`.
std::optional<std::string> get_default_setting_name(const std::string& object_name);

}  // namespace baton::importer
