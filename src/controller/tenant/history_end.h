#pragma once

#include "controller/cluster.h"
#include "controller/recovery/surviving_wal.h"

/// The end of a retained history. Until it is stored, only the history's sealed log has it.
namespace baton::controller {

/// Seals the log of a retained `tenant`, has its committed WAL uploaded, and calls extend_history_end.
Task<StatusOr<proto::Deletion>> store_history_end(Cluster* cluster, proto::TenantRecord tenant);

/// Raises the stored end of a SEALED `tenant` to `wal`, and keeps the stored tail beyond that. Changes
/// nothing if another request has changed the end since `tenant` was read. Returns the stored record.
Task<StatusOr<proto::Deletion>> extend_history_end(Cluster* cluster, proto::TenantRecord tenant,
                                                   SurvivingWal wal);

/// Returns the stored end of a retained `tenant`, or else the end of its log, which it seals.
Task<StatusOr<SurvivingWal>> read_history_end(Cluster* cluster, proto::TenantRecord tenant);

/// Deletes the objects that store_history_end has written for `timeline`.
Task<Status> delete_tail_objects(Cluster* cluster, TimelineId timeline);

}  // namespace baton::controller
