#pragma once

#include "controller/cluster.h"
#include "protocol/controller.pb.h"
#include "protocol/pageserver.pb.h"

namespace baton::controller {

/// Returns the source fields for a timeline that starts at the point that `request` names in the history of
/// `tenant`. That history includes the retained timelines that restores have replaced, and the newest one
/// that has the point is used. Without a point, it is the end of `tenant`'s own timeline.
Task<StatusOr<proto::CreateTimelineRequest>> select_branch_point(Cluster* cluster, proto::TenantRecord tenant,
                                                                 proto::CreateTenantRequest request);

}  // namespace baton::controller
