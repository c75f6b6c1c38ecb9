#pragma once

#include "controller/cluster.h"
#include "controller/leader_election.h"

namespace baton::controller {

/// Resumes interrupted operations. While this controller leads, it also submits those that records call for:
/// a cleanup, the deletion of an expired tenant, or the rest of a split. Runs until the process exits.
Task<> reconcile_operations(Cluster* cluster, const LeaderElection* election);

}  // namespace baton::controller
