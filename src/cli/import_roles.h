#pragma once

#include <string>
#include <vector>

#include "common/status.h"

namespace baton::cli {

/// Statements for a new tenant's superuser. They reproduce what a dump of one database omits: roles and
/// memberships, the database's owner and privileges, and the settings of both.
struct RoleScripts {
  std::string before_restore;
  std::vector<std::string> after_restore;
};

/// Fails if a role would get more rows or privileges in the tenant than it has in the source.
StatusOr<RoleScripts> read_role_scripts(const std::string& source_url, const std::string& tenant_name);

}  // namespace baton::cli
