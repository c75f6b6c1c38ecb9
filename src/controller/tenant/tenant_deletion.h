#pragma once

#include "controller/cluster.h"
#include "controller/operation/state_machine.h"

/// The effects that end a timeline.
namespace baton::controller {

Task<Status> check_history_can_be_retained(Cluster* cluster, proto::TenantRecord tenant);
Task<Status> seal_deleted_log(Cluster* cluster, proto::TenantRecord tenant);

/// Makes the first attempt at the deletions that the operation has stored, and leaves a failure to
/// resume_deletions.
Task<Status> advance_ended_timelines(Cluster* cluster, const Records* records);

/// Only an ACTIVE timeline gets a writer. So if the log of one in state CREATING has had a term, the record
/// is outdated, as in an older copy of etcd's data that no node has rejected yet.
Task<Status> check_log_is_unused(Cluster* cluster, proto::TenantRecord tenant);

}  // namespace baton::controller
