#pragma once

#include "controller/cluster.h"
#include "protocol/controller.pb.h"

/// A deletion stores state DELETING, copies the record below catalog::kDeletionPrefix, frees the name,
/// deletes the log and the objects, and finally removes the copy. Any controller can repeat any of these
/// steps. The objects of a record with a history_end are deleted only after its retention.
namespace baton::controller {

/// Succeeds once the name is free and the log of a retained history is sealed. Data on unreachable nodes is
/// deleted by resume_deletions.
Task<StatusOr<proto::Empty>> delete_tenant(Cluster* cluster, proto::DeleteTenantRequest request);

/// Removes a tenant that is not ACTIVE, or a pending successor, from the catalog, and leaves its data to
/// resume_deletions. Does nothing if the timeline has become ACTIVE.
Task<Status> abandon_tenant(Cluster* cluster, proto::TenantRecord tenant);

/// Like abandon_tenant, for the request that failed to create the timeline. It also covers data that this
/// request created after another controller had abandoned the timeline.
Task<Status> discard_timeline(Cluster* cluster, proto::TenantRecord tenant);

/// Makes one attempt at the stored deletion of `tenant`'s timeline.
Task<Status> continue_deletion(Cluster* cluster, proto::TenantRecord tenant);

/// Ends each retention that has expired, and makes one attempt at each unfinished deletion.
Task<Status> resume_deletions(Cluster* cluster);

}  // namespace baton::controller
