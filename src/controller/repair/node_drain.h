#pragma once

#include "controller/cluster.h"
#include "protocol/controller.pb.h"

namespace baton::controller {

/// Sets a node's is_draining flag, on which the repairer acts, and reports how many tenants remain.
/// Returns FailedPrecondition, changing nothing, if too few nodes of the role would remain.
Task<StatusOr<proto::DrainProgress>> drain_node(Cluster* cluster, proto::DrainNodeRequest request);

}  // namespace baton::controller
