#pragma once

#include "controller/cluster.h"
#include "protocol/controller.pb.h"

namespace baton::controller {

/// Copies the set fields of `options` into `tenant` and places its replicas. Checks ranges and refused
/// parameters, but not whether PostgreSQL accepts the settings.
Status apply_options(const proto::TenantOptions& options, const Inventory& inventory,
                     proto::TenantRecord& tenant);

/// Returns InvalidArgument unless PostgreSQL accepts the settings and they fit the candidate agents. Blocks.
Status validate_settings(Cluster& cluster, const proto::TenantRecord& tenant);

/// Generates both passwords and increases credentials_version.
void generate_passwords(proto::TenantRecord& tenant);

Task<StatusOr<proto::TenantRecord>> update_tenant(Cluster* cluster, proto::UpdateTenantRequest request);

}  // namespace baton::controller
