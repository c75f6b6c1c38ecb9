#pragma once

#include "controller/cluster.h"
#include "protocol/backup.pb.h"

namespace baton::controller {

/// Returns the ranges of the retained history of `tenant` that the keepers have uploaded and object storage
/// lacks, as after it was replaced by an older copy. Restore points need that WAL.
Task<StatusOr<std::vector<proto::WalGap>>> list_lost_wal(Cluster* cluster, proto::TenantRecord tenant);

}  // namespace baton::controller
