#pragma once

#include "controller/cluster.h"
#include "controller/leader_election.h"
#include "protocol/disaster_recovery.pb.h"

/// The copy of the catalog in object storage; docs/formats/catalog.md has its format.
namespace baton::controller {

struct CatalogBackup {
  proto::CatalogSnapshot snapshot;
  std::string etag;
  /// Whether it is encrypted with the secret that a rotation only accepts.
  bool has_second_secret = false;
};

/// Returns NotFound if there is no backup or this controller has no object storage.
Task<StatusOr<CatalogBackup>> read_catalog_backup(Cluster* cluster);

/// Rejects an etcd that is older than the backup, which may be the only copy that knows a later change. Runs
/// until it has read both.
Task<> compare_etcd_with_backup(Cluster* cluster);

/// Returns once the backup is current and encrypted with this node's secret, or without object storage.
Task<StatusOr<proto::Empty>> back_up_catalog_now(Cluster* cluster, proto::BackUpCatalogRequest request);

/// While this controller leads, replaces the backup within a second of each change, and never by an older
/// copy or another catalog. Runs until the process exits.
Task<> back_up_catalog(Cluster* cluster, const LeaderElection* election);

}  // namespace baton::controller
