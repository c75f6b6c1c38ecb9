#pragma once

#include "controller/cluster.h"
#include "protocol/controller.pb.h"

namespace baton::controller {

/// Stores the change and returns once it is in effect on every live agent of the tenant. If a compute cannot
/// start with new settings, the previous ones are stored again and the result is InvalidArgument.
Task<StatusOr<proto::TenantRecord>> update_tenant(Cluster* cluster, proto::UpdateTenantRequest request);

}  // namespace baton::controller
