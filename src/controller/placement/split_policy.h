#pragma once

#include "controller/cluster.h"
#include "controller/leader_election.h"

namespace baton::controller {

/// On the leader, doubles the shards of each tenant that has more than `max_shard_bytes` per shard.
Task<> split_large_tenants(Cluster* cluster, const LeaderElection* election, uint64_t max_shard_bytes);

}  // namespace baton::controller
