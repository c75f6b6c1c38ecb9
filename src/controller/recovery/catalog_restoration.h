#pragma once

#include "controller/cluster.h"
#include "controller/leader_election.h"
#include "protocol/disaster_recovery.pb.h"

namespace baton::controller {

/// Fills an etcd that lost its data: with the newest copy of the catalog in object storage or on any node,
/// corrected by what the keepers know. The identity is written last, so an interrupted call can be repeated.
Task<StatusOr<proto::CatalogRestoration>> restore_catalog(Cluster* cluster,
                                                          proto::RestoreCatalogRequest request);

/// While this controller leads, adds the records of a backup that a restoration has skipped, once it can be
/// read.
Task<> complete_restorations(Cluster* cluster, const LeaderElection* election);

}  // namespace baton::controller
