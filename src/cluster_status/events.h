#pragma once

#include "cluster_status/node_reports.h"

namespace baton::cluster_status {

/// Returns the events of `tenant`, oldest first, from the controllers and the tenant's agents among
/// `nodes`. Unavailable if none of them answers within a second.
Task<StatusOr<Json>> fetch_events(rpc::Client* client, std::vector<proto::NodeRecord> nodes,
                                  proto::TenantRecord tenant);

/// Returns whether `node_id` is a candidate for the tenant's primary or runs one of its replicas.
bool is_tenant_agent(const proto::TenantRecord& tenant, const std::string& node_id);

}  // namespace baton::cluster_status
