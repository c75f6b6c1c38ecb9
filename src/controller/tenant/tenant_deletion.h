#pragma once

#include "controller/cluster.h"
#include "protocol/controller.pb.h"

/// A deletion stores state DELETING, copies the record below catalog::kDeletionPrefix, and frees the name.
/// Any controller can repeat these steps. timeline_lifecycle.h continues from there.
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

}  // namespace baton::controller
