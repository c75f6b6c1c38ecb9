#pragma once

#include "controller/cluster.h"
#include "controller/leader_election.h"

namespace baton::controller {

/// Returns the size of all logged relations, as far as the owner of shard 0 has ingested the log. That
/// is at least up to `min_lsn`.
Task<StatusOr<uint64_t>> fetch_tenant_size_bytes(Cluster* cluster, catalog::TenantPtr tenant,
                                                 Lsn min_lsn = Lsn());

/// Keeps Cluster::traffic current, with the means over `window`. The leader also stores the size of each
/// tenant that has written, since a suspended tenant's size cannot be measured cheaply.
Task<> monitor_load(Cluster* cluster, const LeaderElection* election, Duration window);

}  // namespace baton::controller
