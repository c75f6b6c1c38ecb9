#pragma once

#include "controller/cluster.h"
#include "protocol/backup.pb.h"

// The job of the continuous backup is an object of the cluster's bucket, and etcd has a record of it, so that
// it survives the loss or an older copy of either. Controllers of 0.2.0 change only the object, so there is
// no record while one is registered: each later controller that sees it deletes the record, and so does the
// registration of its upgrade.

namespace baton::controller {

bool has_controller_without_record(const Cluster& cluster);
Task<Status> delete_job_record(Cluster* cluster);

/// Stores `job`, or without one ends the continuous backup.
Task<Status> replace_continuous_job(Cluster* cluster, std::optional<proto::BackupJob> job);

/// Gives the object and the record the later one of their two states.
Task<Status> reconcile_continuous_job(Cluster* cluster);

}  // namespace baton::controller
