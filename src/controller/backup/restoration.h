#pragma once

#include "backup/index.h"
#include "controller/cluster.h"
#include "protocol/backup.pb.h"

namespace baton::controller {

/// Stores the selected timelines of a backup as archived histories, and undeletes their tenants. It copies no
/// layer, but stores a job for finish_restoration. A repetition continues an interrupted call.
Task<StatusOr<proto::BackupReport>> restore_backup(Cluster* cluster, proto::RestoreBackupRequest request);

/// Returns the last timeline of each tenant that restore_backup has restored, also after its purge.
Task<StatusOr<backup::RestoredLsns>> read_restored_lsns(Cluster* cluster);

/// Has page servers copy the job's remaining objects into the cluster's own bucket, and then removes the job.
/// Returns DataLoss if only damaged or missing objects remain, of a tenant that is not purged.
Task<Status> finish_restoration(Cluster* cluster, proto::BackupJob job);

/// Precedes a copy of the restored `timeline`: takes a step to give the cluster's own bucket the WAL of its
/// restore points. Returns whether no unfinished restoration has more of it.
Task<StatusOr<bool>> restore_old_wal(Cluster* cluster, uint64_t timeline);

}  // namespace baton::controller
