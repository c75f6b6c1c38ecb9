#pragma once

#include "controller/cluster.h"
#include "controller/repair/repair_planner.h"

namespace baton::controller {

/// Carries out `move`, or for keepers stores its first step. Returns Aborted if the group has changed since
/// it was planned, or if the move is optional and would cause a swap.
Task<Status> execute_move(Cluster* cluster, Group group, Move move);

}  // namespace baton::controller
