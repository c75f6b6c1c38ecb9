#pragma once

#include "agent/sql_connection.h"
#include "catalog/catalog_cache.h"

// What a new timeline must change in the data that it inherited: the database's name and the passwords.

namespace baton::agent {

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

/// Returns statements that give the tenant's name to the database that the previous URL reached. Another
/// database of that name gets the timeline as a suffix.
Task<StatusOr<std::string>> make_rename_script(SqlConnection* connection, catalog::TenantPtr tenant,
                                               ProvisioningMarker marker);

/// Returns whether the roles have the passwords of a branch's source, and the branch was not asked to keep
/// them.
bool has_foreign_passwords(const proto::TenantRecord& tenant, const ProvisioningMarker& marker);

}  // namespace baton::agent
