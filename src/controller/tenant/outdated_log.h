#pragma once

#include "controller/cluster.h"

namespace baton::controller {

/// Returns FailedPrecondition if a page server or object storage has commits beyond the log of the active
/// `tenant`, as after all its keepers were restored from a backup. Returns Unavailable if that is unknown.
Task<Status> check_log_is_current(Cluster* cluster, proto::TenantRecord tenant);

/// Clears the replaced_pageservers of `tenant`, or returns Aborted while its log is not proven to be current.
Task<Status> forget_replaced_pageservers(Cluster* cluster, proto::TenantRecord tenant);

/// Lets page servers read the WAL of `tenant` from those of its keepers on which the log is cold.
Task<> release_cold_wal(Cluster* cluster, proto::TenantRecord tenant);

}  // namespace baton::controller
