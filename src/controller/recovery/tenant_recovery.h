#pragma once

#include "controller/cluster.h"
#include "protocol/controller.pb.h"
#include "protocol/disaster_recovery.pb.h"

namespace baton::controller {

/// Branches a tenant without a keeper quorum at the end of its surviving WAL, gives the branch a new log,
/// and replaces the record in one write. A failure before that write leaves the tenant as it was.
Task<StatusOr<proto::TenantRecovery>> recover_tenant(Cluster* cluster, proto::RecoverTenantRequest request);

/// Does the same from an earlier point, and retains the replaced timeline as it was just before that write.
Task<StatusOr<proto::TenantRecovery>> restore_tenant(Cluster* cluster, proto::RestoreTenantRequest request);

/// Returns whether no controller works on `tenant.pending_successor()` any longer.
bool has_abandoned_successor(const Cluster& cluster, const proto::TenantRecord& tenant);

}  // namespace baton::controller
