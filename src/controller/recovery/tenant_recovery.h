#pragma once

#include "controller/cluster.h"
#include "controller/operation/state_machine.h"

/// The effects of a restore and a recovery. Both continue a tenant on a new timeline: a restore from an
/// earlier point, and a recovery, without a keeper quorum, from the end of the surviving WAL.
namespace baton::controller {

/// Returns what a recovery would keep.
Task<StatusOr<proto::TenantRecovery>> preview_recovery(Cluster* cluster, proto::RecoverTenantRequest request);

/// Selects the point and places the new timeline.
Task<Status> plan_replacement(Cluster* cluster, const Records* records, Observations* observations);
Task<Status> create_successor_timeline(Cluster* cluster, const Records* records, Observations* observations);
Task<Status> create_successor_log(Cluster* cluster, proto::TenantRecord successor);
/// Fails if the replaced timeline could keep a writer, or if a recovery is no longer needed.
Task<Status> check_replacement(Cluster* cluster, const Records* records, Observations* observations);
Task<Status> read_replaced_verifiers(Cluster* cluster, const Records* records, Observations* observations);
Task<Status> stop_replaced_writers(Cluster* cluster, const Records* records, Observations* observations);

}  // namespace baton::controller
