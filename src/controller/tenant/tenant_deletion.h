#pragma once

#include "controller/cluster.h"
#include "protocol/controller.pb.h"

/// A deletion stores state DELETING, copies the record below kDeletionPrefix, frees the name, deletes the
/// log and the objects, and finally removes the copy. Any controller can repeat any of these steps.
/// The objects of a record with a history_end are deleted only after its retention.
namespace baton::controller {

/// Returns a deletion of which no step is done.
proto::Deletion make_deletion(proto::TenantRecord tenant);

/// Succeeds once the name is free. Data on unreachable nodes is deleted by resume_deletions.
Task<StatusOr<proto::Empty>> delete_tenant(Cluster* cluster, proto::DeleteTenantRequest request);

/// Frees the name of a tenant that is not ACTIVE and leaves its data to resume_deletions. Does nothing if
/// the tenant has become ACTIVE.
Task<Status> abandon_tenant(Cluster* cluster, proto::TenantRecord tenant);

/// Returns the deleted or replaced records of this name whose history is still restorable, newest first.
Task<StatusOr<std::vector<proto::TenantRecord>>> list_retained_records(Cluster* cluster, std::string name);

/// Makes one attempt at each unfinished deletion.
Task<Status> resume_deletions(Cluster* cluster);

}  // namespace baton::controller
