#pragma once

#include "controller/cluster.h"
#include "controller/leader_election.h"

namespace baton::controller {

/// Makes a shard's follower its owner if the owner ingests several seconds behind it. Only the owner uploads
/// layers, and after the loss of the faster server the slower one can skip only WAL that layers cover.
Task<> replace_lagging_owners(Cluster* cluster, const LeaderElection* election);

}  // namespace baton::controller
