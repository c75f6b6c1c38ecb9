#pragma once

#include "backup/lineage.h"
#include "controller/cluster.h"

/// A move deletes a tenant before it copies it. So a tenant that `backup create` names is held: once deleted,
/// it does not expire for a day, or until the backup has its final copy. A purge ignores the hold.
namespace baton::controller {

/// Holds the active tenant of each name, or else the one that was deleted last. Returns their records.
Task<StatusOr<backup::Records>> hold_tenants(Cluster* cluster, std::vector<std::string> names);
/// Starts or renews the hold of `record`'s timeline. Returns NotFound if that has changed its state.
Task<Status> hold_history(Cluster* cluster, proto::TenantRecord record);
/// Returns Aborted if the hold is gone, or was renewed since `record` was read.
Task<Status> release_history(Cluster* cluster, proto::TenantRecord record);

/// Returns once the ended ones of `records` are archived, or that is not in sight.
Task<Status> wait_for_archivals(Cluster* cluster, backup::Records records);

}  // namespace baton::controller
