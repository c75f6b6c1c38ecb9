#pragma once

#include "backup/bucket.h"
#include "backup/wal_gaps.h"
#include "controller/cluster.h"

// WAL that restore points need and object storage lacks, as after it was replaced by an older copy.

namespace baton::controller {

/// Returns the position from which `tenant` has restore points. Expiry advances it before it deletes WAL, so
/// call this after the listing of that WAL. Blocks.
StatusOr<Lsn> read_retained_lsn(backup::ObjectStore& store, const proto::TenantRecord& tenant);

/// Uploads the lost WAL that a keeper still has, and returns the remaining ranges.
Task<StatusOr<backup::WalGaps>> repair_lost_wal(Cluster* cluster, proto::TenantRecord tenant);

/// Returns DataLoss unless an earlier call has reported all of `gaps`.
Task<Status> report_new_lost_wal(Cluster* cluster, proto::TenantRecord tenant, backup::WalGaps gaps);

}  // namespace baton::controller
