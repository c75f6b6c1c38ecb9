#pragma once

#include "controller/cluster.h"
#include "controller/leader_election.h"

/// An upload or a creation can take effect any time after its timeline was purged, and an older copy of the
/// bucket brings all its objects back. So each PURGED timeline has a permanent tombstone.
namespace baton::controller {

/// Stores the tombstone of the PURGED timeline of `tenant`, and deletes its objects. Idempotent.
Task<Status> purge_objects(Cluster* cluster, proto::TenantRecord tenant);

/// While this controller leads, deletes the objects of each tombstone again: once after this process has
/// started, and then whenever the tombstone's age has grown by half, or by a week. Runs until the process
/// exits.
Task<> sweep_tombstones(Cluster* cluster, const LeaderElection* election);

}  // namespace baton::controller
