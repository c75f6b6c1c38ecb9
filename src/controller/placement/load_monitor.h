#pragma once

#include "controller/cluster.h"
#include "controller/leader_election.h"

namespace baton::controller {

/// Keeps Cluster::traffic current, with the means over `window`. The leader also stores the size of each
/// tenant that has written, since a suspended tenant's size cannot be measured cheaply.
Task<> monitor_load(Cluster* cluster, const LeaderElection* election, Duration window);

}  // namespace baton::controller
