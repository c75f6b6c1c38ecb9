#pragma once

#include "agent/sql_connection.h"
#include "catalog/catalog_cache.h"
#include "roles/provisioning_plan.h"

namespace baton::agent {

/// Returns statements that give the tenant's name to the database that the previous URL reached. Another
/// database of that name gets the timeline as a suffix.
Task<StatusOr<std::string>> make_rename_script(SqlConnection* connection, catalog::TenantPtr tenant,
                                               roles::ProvisioningMarker marker);

}  // namespace baton::agent
