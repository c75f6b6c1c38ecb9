#pragma once

#include "controller/cluster.h"
#include "protocol/controller.pb.h"
#include "protocol/pageserver.pb.h"

namespace baton::controller {

/// Returns the source fields for a timeline that starts at the point that `request` names in the history of
/// `tenant`, which includes its retained former timelines. A time selects the timeline that the tenant had
/// then. An LSN selects the newest timeline that has reached it, or the ancestor from which that one
/// inherited it. The result is OutOfRange if that timeline, or one that could take precedence, is no longer
/// retained. Without a point, it is the end of `tenant`'s own timeline.
Task<StatusOr<proto::CreateTimelineRequest>> select_branch_point(Cluster* cluster, proto::TenantRecord tenant,
                                                                 proto::CreateTenantRequest request);

}  // namespace baton::controller
