#pragma once

#include "controller/cluster.h"

/// The records below catalog::kDeletionPrefix. Several requests and controllers can work on one deletion, so
/// every write is conditional, and none reverses a step: a stored history end never changes, and a history
/// that has expired or was purged is never retained again.
namespace baton::controller {

/// Returns a deletion of which no step is done.
proto::Deletion make_deletion(proto::TenantRecord tenant);

/// Stores the deletions that the catalog's record of `name` calls for, and then removes their records from
/// the catalog: its abandoned_record, and the record itself or its pending_successor if in state DELETING.
Task<Status> store_deletions(Cluster* cluster, std::string name);

Task<StatusOr<std::optional<proto::Deletion>>> read_deletion(Cluster* cluster, proto::TenantRecord tenant);

/// As catalog::modify_record, for the deletion of `tenant`'s timeline. `modify` runs on another thread.
Task<StatusOr<std::optional<proto::Deletion>>> modify_deletion(
    Cluster* cluster, proto::TenantRecord tenant,
    std::function<Status(std::optional<proto::Deletion>&)> modify);

struct DeletionState {
  proto::Deletion deletion;
  /// Whether it has a history_end that is within the current retention of the tenant that the history is of.
  bool is_retained = false;
};

/// Returns every deletion. A timeline precedes those that have it among their former_timelines.
Task<StatusOr<std::vector<DeletionState>>> list_deletions(Cluster* cluster);

/// Returns the deleted or replaced records of this name whose history is still restorable, oldest first.
Task<StatusOr<std::vector<proto::TenantRecord>>> list_retained_records(Cluster* cluster, std::string name);

/// Returns the record of the latest deleted tenant of this name that is within its retention and has not been
/// undeleted, or NotFound.
Task<StatusOr<proto::TenantRecord>> find_deleted_tenant(Cluster* cluster, std::string name);

/// Ends the retention of `tenant`'s history, and of its former timelines if a deletion ended that history.
Task<Status> end_retention(Cluster* cluster, proto::TenantRecord tenant);

}  // namespace baton::controller
