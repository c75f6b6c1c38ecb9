#pragma once

#include "controller/cluster.h"
#include "controller/recovery/surviving_wal.h"

/// The end of a retained history. Until it is stored, only the history's sealed log has it.
namespace baton::controller {

/// Seals the log of a retained `tenant`, has its committed WAL uploaded, and stores the end in its deletion,
/// unless that has one already. Afterwards the history needs no keeper.
Task<Status> store_history_end(Cluster* cluster, proto::TenantRecord tenant);

/// Returns the stored end of a retained `tenant`, or else the end of its log, which it seals.
Task<StatusOr<SurvivingWal>> read_history_end(Cluster* cluster, proto::TenantRecord tenant);

/// Deletes the objects that store_history_end has written for `timeline`.
Task<Status> delete_tail_objects(Cluster* cluster, TimelineId timeline);

}  // namespace baton::controller
