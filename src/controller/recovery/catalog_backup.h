#pragma once

#include "controller/cluster.h"
#include "controller/leader_election.h"
#include "node/catalog_backup_object.h"
#include "protocol/disaster_recovery.pb.h"

namespace baton::controller {

using node::CatalogBackup;

/// Returns NotFound if there is no backup or this controller has no object storage.
Task<StatusOr<CatalogBackup>> read_catalog_backup(Cluster* cluster);

/// Returns once the backup is current and encrypted with this node's secret, or without object storage.
Task<StatusOr<proto::Empty>> back_up_catalog_now(Cluster* cluster, proto::BackUpCatalogRequest request);

/// While this controller leads, replaces the backup within a second of each change, and only by a copy
/// that descends from it. Runs until the process exits.
Task<> back_up_catalog(Cluster* cluster, const LeaderElection* election);

/// Returns an identity with id 0 if etcd has none. Blocks.
StatusOr<proto::CatalogIdentity> read_catalog_identity(catalog::EtcdClient& etcd);

}  // namespace baton::controller
