#pragma once

#include "controller/tenant/deletion_records.h"
#include "protocol/controller.pb.h"

/// Finds deleted tenants. Several can have had one name, so only an id identifies one.
namespace baton::controller {

/// Returns the last record of the tenant that an undeletion selects, or NotFound. An empty `project` includes
/// all.
Task<StatusOr<proto::TenantRecord>> find_deleted_tenant(Cluster* cluster, proto::CreateTenantRequest request,
                                                        std::string project);

/// Precedes the expiry of `tenant`'s timeline. A purge by its name that comes later, such as a
/// repeated request, then selects no earlier tenant.
Task<Status> mark_name_reused(Cluster* cluster, const std::vector<DeletionState>* states,
                              proto::TenantRecord tenant);

struct DeletedTenant {
  proto::TenantRecord record;
  bool is_archived = false;
  /// The nodes that must answer or be retired before its timeline is archived.
  NodeIds awaited_ids;
};

/// Returns the tenants that can be undeleted.
Task<StatusOr<std::vector<DeletedTenant>>> list_deleted_tenants(Cluster* cluster);

}  // namespace baton::controller
