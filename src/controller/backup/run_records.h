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
};

/// Returns the last run of this catalog in the second bucket. Release 0.2.0 records none.
Task<StatusOr<PreviousRun>> read_previous_run(Cluster* cluster, backup::Bucket bucket);
/// Stores and returns the successor of `previous`. Call it before a run copies or streams anything.
Task<StatusOr<proto::BackupRunRecord>> advance_run_record(Cluster* cluster, backup::Bucket bucket,
                                                          proto::BackupRunRecord previous);

}  // namespace baton::controller
