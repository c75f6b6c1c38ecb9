#pragma once

#include "controller/cluster.h"
#include "protocol/controller.pb.h"

namespace baton::controller {

/// Returns once everything that was committed before the call is in object storage, as WAL and as pages.
Task<StatusOr<proto::Empty>> flush_tenant(Cluster* cluster, proto::FlushTenantRequest request);

/// One upload up to `lsn` suffices. All keepers are asked so that each learns at once that it may trim.
Task<Status> upload_log(Cluster* cluster, proto::TenantRecord tenant, Lsn lsn);

}  // namespace baton::controller
