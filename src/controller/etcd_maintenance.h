#pragma once

#include "controller/leader_election.h"

namespace baton::controller {

/// Keepers rewrite their witness keys continuously, and etcd keeps every version until it is compacted.
Task<> compact_etcd_history(Cluster* cluster, const LeaderElection* election, Duration interval);

/// Reports an etcd that has exceeded its size quota, and releases the space of its history. Every controller
/// does this, because a full etcd cannot elect a leader.
Task<> repair_full_etcd(Cluster* cluster);

}  // namespace baton::controller
