#pragma once

#include "catalog/timeline_records.h"
#include "cli/cluster_client.h"

namespace baton::cli {

Status print_deleted_tenants(ClusterClient& cluster, bool is_json);

/// Returns the name of the existing or deleted tenant with `id`, or NotFound.
StatusOr<std::string> find_tenant_name(ClusterClient& cluster, TenantId id);

}  // namespace baton::cli
