#pragma once

#include "controller/cluster.h"

/// A timeline that the catalog has replaced can still acknowledge writes if a quorum of its keepers, an agent
/// and a proxy all remain unaware of that.
namespace baton::controller {

using SnapshotPredicate = std::function<bool(const proto::CatalogSnapshot&)>;

/// Returns those of `node_ids` whose copy of the catalog does not satisfy `is_current` in time.
Task<NodeIds> list_unconfirmed_nodes(Cluster* cluster, NodeIds node_ids, SnapshotPredicate is_current);

/// Returns the nodes through which a client could reach the tenant's computes.
NodeIds list_serving_nodes(const Cluster& cluster, const proto::TenantRecord& tenant);

/// Returns FailedPrecondition if such nodes may exist, so that `tenant` must not be replaced. The nodes of
/// `stopped_ids` count as not running. The catalog's record must have `successor` as its pending_successor.
Task<Status> check_writers_can_be_stopped(Cluster* cluster, proto::TenantRecord tenant, TimelineId successor,
                                          NodeIds stopped_ids);

/// Seals the log of the replaced `tenant` on the keepers that answer. Returns the serving nodes that have not
/// confirmed the replacement, or FailedPrecondition if the timeline may still acknowledge writes.
Task<StatusOr<NodeIds>> stop_writers(Cluster* cluster, proto::TenantRecord tenant, NodeIds stopped_ids);

}  // namespace baton::controller
