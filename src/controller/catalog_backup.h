#pragma once

#include "controller/cluster.h"
#include "controller/leader_election.h"

/// The copy of the catalog in object storage; docs/formats/catalog.md has its format.
namespace baton::controller {

struct CatalogBackup {
  proto::CatalogSnapshot snapshot;
  std::string etag;
};

/// Returns NotFound if there is no backup or this controller has no object storage.
Task<StatusOr<CatalogBackup>> read_catalog_backup(Cluster* cluster);

/// While this controller leads, replaces the backup within a second of each change, and never by an older
/// copy or another catalog. Runs until the process exits.
Task<> back_up_catalog(Cluster* cluster, const LeaderElection* election);

}  // namespace baton::controller
