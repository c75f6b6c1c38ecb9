#pragma once

#include "controller/cluster.h"
#include "controller/repair/repair_planner.h"

namespace baton::controller {

/// Stores the first configuration of `move`. Returns Aborted if the record no longer has its old nodes.
Task<Status> begin_keeper_change(Cluster* cluster, catalog::TenantPtr tenant, Move move);

/// Drives the membership change in the record of `tenant` from its stored step to the end, or back to the
/// old members if the new ones are down for `failover_timeout`. Returns Unavailable if there is no quorum.
Task<Status> finish_keeper_change(Cluster* cluster, catalog::TenantPtr tenant, Duration failover_timeout);

}  // namespace baton::controller
