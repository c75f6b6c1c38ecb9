#pragma once

#include "agent/process/compute.h"
#include "catalog/catalog_cache.h"
#include "roles/provisioning_plan.h"

namespace baton::agent {

/// Returns statements that give the tenant's name to the database that the previous URL reached. Another
/// database of that name gets the timeline as a suffix.
Task<StatusOr<std::string>> make_rename_script(std::shared_ptr<const Compute> compute,
                                               SqlConnection* connection, catalog::TenantPtr tenant,
                                               roles::ProvisioningMarker marker);

}  // namespace baton::agent
