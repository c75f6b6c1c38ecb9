#pragma once

#include <string>
#include <vector>

#include "node/shard_call.h"
#include "protocol/pageserver.pb.h"

namespace baton::agent {

using node::make_shard_routes;

/// Succeeds once some page server of every shard has the timeline attached and is ingesting.
/// With `requires_wal_access`, a server that cannot read the log does not count. Returns the status of shard
/// 0.
Task<StatusOr<proto::TimelineStatus>> check_pageservers(node::Node* node, catalog::TenantPtr tenant,
                                                        Duration timeout, bool requires_wal_access = false);

/// Like check_pageservers with `requires_wal_access`, but a server that is reachable and too slow for
/// `timeout` counts as access, because another agent would wait for it too.
Task<bool> has_pageserver_access(node::Node* node, catalog::TenantPtr tenant, Duration timeout);

/// Asks the page servers of `tenant` to serve it first for a moment.
void send_swap_notices(node::Node& node, const proto::TenantRecord& tenant);

/// Returns whether the tenant has an unlogged relation, as of `lsn` or later.
Task<StatusOr<bool>> find_stored_unlogged_relations(node::Node* node, catalog::TenantPtr tenant, Lsn lsn,
                                                    Duration timeout);

/// Returns the first start-up archive that a page server of shard 0 builds. A slow server is not waited
/// for, and retryable errors are retried until `timeout`.
Task<StatusOr<rpc::Response<proto::StartupReply>>> fetch_startup_archive(node::Node* node,
                                                                         catalog::TenantPtr tenant, Lsn lsn,
                                                                         bool is_replica, Duration timeout);

}  // namespace baton::agent
