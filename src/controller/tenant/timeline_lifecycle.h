#pragma once

#include "controller/cluster.h"

/// Advances the timelines that have a stored Deletion. Any controller can repeat any step.
///
///   SEALED    The nodes upload what they have (timeline_archival.h).
///   ARCHIVED  The keepers delete the log. The objects stay for the tenant's retention.
///   PURGED    The log and the objects are deleted, and a tombstone replaces the Deletion (tombstones.h).
namespace baton::controller {

/// Makes one attempt at the stored deletion of `tenant`'s timeline.
Task<Status> continue_deletion(Cluster* cluster, proto::TenantRecord tenant);

/// Ends each retention that has expired, and makes one attempt at each unfinished deletion.
Task<Status> resume_deletions(Cluster* cluster);

}  // namespace baton::controller
