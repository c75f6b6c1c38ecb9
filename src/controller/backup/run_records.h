#pragma once

#include "backup/bucket.h"
#include "controller/cluster.h"

// A cluster and its second bucket both record each run, in that order. A site that has returned to a snapshot
// thereby notices a later run, also once the retention has deleted all WAL that it could compare.

namespace baton::controller {

struct PreviousRun {
  /// Empty if `is_unknown`, or without such a run.
  proto::BackupRunRecord record;
  /// Neither etcd nor the cluster's bucket has this run, so it may have copied another history.
  bool is_unknown = false;
  /// Every page server has restarted since its continuous backup last ran, as after a return to a snapshot
  /// of the running site. So the WAL beyond the record's end_lsns may be of another history.
  bool is_interrupted = false;
};

/// Returns the last run of this catalog in the second bucket. Release 0.2.0 records none. `job_id` is that
/// of the cluster's continuous backup to this bucket, or 0.
Task<StatusOr<PreviousRun>> read_previous_run(Cluster* cluster, backup::Bucket bucket, uint64_t job_id);
/// Call it before a continuous backup is stopped, so that a later run learns whether it was interrupted.
Task<Status> record_job_interruption(Cluster* cluster, uint64_t job_id);
/// Stores and returns the successor of `previous`, with the same job_id and end_lsns. Call it before a run
/// copies or streams anything.
Task<StatusOr<proto::BackupRunRecord>> advance_run_record(Cluster* cluster, backup::Bucket bucket,
                                                          proto::BackupRunRecord previous);

}  // namespace baton::controller
