#pragma once

#include "node/node.h"

/// A change of a tenant's options is complete once a majority of its keepers has the record. An agent asks
/// such a majority before each start, so one that has missed the change and cannot reach etcd does not revert
/// it.
namespace baton::node {

void add_tenant_exchange_handler(Node& node);

/// Returns once the node's disk has its current copy of the catalog. A node calls it before it confirms a
/// record.
Task<Status> save_catalog(Node* node);

/// Sends `tenant` to its keepers. Once a majority has answered, returns the record with the highest
/// options_version. `requires_adoption` is as in ExchangeTenantRequest.
Task<StatusOr<proto::TenantRecord>> exchange_tenant(Node* node, proto::TenantRecord tenant,
                                                    bool requires_adoption, Duration timeout);

}  // namespace baton::node
