#pragma once

#include "cli/cluster_client.h"
#include "cli/tenant_url.h"
#include "sql_client/session.h"

namespace baton::cli {

/// Returns once the tenant has committed a transaction through a proxy and its replicas accept connections.
Status wait_until_serving(ClusterClient& cluster, const proto::TenantRecord& tenant);

}  // namespace baton::cli
