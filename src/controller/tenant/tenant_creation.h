#pragma once

#include "controller/cluster.h"
#include "protocol/controller.pb.h"

namespace baton::controller {

/// Reserves the name in state CREATING, creates the timeline and the log, and then stores state ACTIVE.
/// After a failure the name is free again, and what was created is deleted in the background.
Task<StatusOr<proto::TenantRecord>> create_tenant(Cluster* cluster, proto::CreateTenantRequest request);

/// Returns a record with a new timeline, new passwords, no nodes, and the default or `source`'s options.
proto::TenantRecord make_initial_record(const std::string& name, const OptionalTenant& source);

/// Creates the empty log on a quorum. A keeper that misses this later joins like one that lost its disk.
Task<Status> create_log(Cluster* cluster, proto::TenantRecord tenant);

/// Returns whether `tenant` is in state CREATING or DELETING and its controller no longer works on it.
/// A wrong answer is safe: it only makes that creation fail.
bool is_abandoned(const Cluster& cluster, const proto::TenantRecord& tenant, Duration max_duration = 5min);

}  // namespace baton::controller
