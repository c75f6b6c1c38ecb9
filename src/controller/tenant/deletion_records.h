#pragma once

#include "controller/cluster.h"
#include "controller/tenant/retention.h"

/// The records below catalog::kDeletionPrefix. Several requests and controllers can work on one deletion, so
/// every write is conditional, and none reverses a step: a timeline's state and its history's end only
/// advance.
namespace baton::controller {

Task<StatusOr<std::optional<proto::Deletion>>> read_deletion(Cluster* cluster, proto::TenantRecord tenant);

/// As catalog::modify_record, for the deletion of `tenant`'s timeline. `modify` runs on another thread.
Task<StatusOr<std::optional<proto::Deletion>>> modify_deletion(
    Cluster* cluster, proto::TenantRecord tenant,
    std::function<Status(std::optional<proto::Deletion>&)> modify);

/// Returns NotFound unless `deletion`, which was read for `tenant`, is SEALED or ARCHIVED.
Status check_not_purged(const std::optional<proto::Deletion>& deletion, const proto::TenantRecord& tenant);

/// As modify_deletion, but returns an ARCHIVED record unchanged, and NotFound for a PURGED one.
Task<StatusOr<proto::Deletion>> modify_sealed_timeline(Cluster* cluster, proto::TenantRecord tenant,
                                                       std::function<Status(proto::Deletion&)> modify);

/// Returns every deletion. A timeline precedes those that have it among their former_timelines.
Task<StatusOr<std::vector<DeletionState>>> list_deletions(Cluster* cluster);

/// Returns the deleted or replaced records of `tenant` whose history is still restorable, oldest first.
Task<StatusOr<std::vector<proto::TenantRecord>>> list_retained_records(Cluster* cluster,
                                                                       proto::TenantRecord tenant);

/// Stores state PURGED for `tenant`'s timeline. If a deletion ended it, its former timelines expire too.
/// Returns Aborted if a restoration or a backup has postponed its expiry since `tenant` was read.
Task<Status> end_retention(Cluster* cluster, proto::TenantRecord tenant);

}  // namespace baton::controller
