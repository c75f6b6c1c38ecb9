#pragma once

#include "controller/cluster.h"
#include "controller/leader_election.h"

namespace baton::controller {

/// Makes a shard's follower its owner if only the follower can write to object storage. An outage of the
/// whole bucket changes no owner.
Task<> replace_owners_without_object_storage(Cluster* cluster, const LeaderElection* election);

}  // namespace baton::controller
