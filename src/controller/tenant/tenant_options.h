#pragma once

#include "controller/cluster.h"
#include "protocol/controller.pb.h"

namespace baton::controller {

/// The checks of `settings` and `reset_settings` that need no tenant.
Status check_requested_settings(const proto::TenantOptions& options);

/// Copies the set fields of `options` into `tenant` and places its replicas. Checks ranges and refused
/// parameters, but not whether PostgreSQL accepts the settings.
Status apply_options(const proto::TenantOptions& options, const Inventory& inventory,
                     proto::TenantRecord& tenant);

/// Returns the candidates for the primary and the agents of the replicas, each once.
NodeIds list_agents(const proto::TenantRecord& tenant);

/// Returns InvalidArgument unless PostgreSQL accepts the settings, they fit the candidate agents, and a
/// postmaster initializes with them on each live agent of the tenant.
Task<Status> validate_settings(Cluster* cluster, proto::TenantRecord tenant, proto::TenantRecord previous);

/// Generates both passwords and increases credentials_version.
void generate_passwords(proto::TenantRecord& tenant);

}  // namespace baton::controller
