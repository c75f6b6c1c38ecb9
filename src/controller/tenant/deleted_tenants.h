#pragma once

#include "controller/tenant/deletion_records.h"
#include "protocol/controller.pb.h"

/// Finds deleted tenants. Several can have had one name, so only an id identifies one.
namespace baton::controller {

/// Returns the last record of each deleted tenant that is within its retention, in the order of their
/// deletion.
std::vector<proto::TenantRecord> select_deleted_tenants(const std::vector<DeletionState>& states);

/// Returns the last record of the tenant that an undeletion selects, or NotFound.
Task<StatusOr<proto::TenantRecord>> find_deleted_tenant(Cluster* cluster, proto::CreateTenantRequest request);

/// Returns the id of the only deleted tenant that a purge by `name` may select. Returns NotFound without one,
/// and FailedPrecondition for several.
StatusOr<TenantId> select_tenant_to_purge(const std::vector<DeletionState>& states, const std::string& name);

/// Precedes the purge or the expiry of `tenant`'s timeline. A purge by its name that comes later, such as a
/// repeated request, then selects no earlier tenant.
Task<Status> mark_name_reused(Cluster* cluster, const std::vector<DeletionState>* states,
                              proto::TenantRecord tenant);

Task<StatusOr<proto::DeletedTenantList>> list_deleted_tenants(Cluster* cluster,
                                                              proto::ListDeletedTenantsRequest request);

}  // namespace baton::controller
