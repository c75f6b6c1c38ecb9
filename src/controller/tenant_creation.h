#pragma once

#include "controller/cluster.h"
#include "protocol/controller.pb.h"

namespace baton::controller {

/// Reserves the name in state CREATING, creates the timeline and the log, and then stores state ACTIVE.
/// After a failure the name is free again, and what was created is deleted in the background.
Task<StatusOr<proto::TenantRecord>> create_tenant(Cluster* cluster, proto::CreateTenantRequest request);

/// Returns whether `tenant` is in state CREATING or DELETING and its controller no longer works on it.
/// A wrong answer is safe: it only makes that creation fail.
bool is_abandoned(const Cluster& cluster, const proto::TenantRecord& tenant);

}  // namespace baton::controller
