#pragma once

#include <functional>

#include "node/node.h"
#include "protocol/roles.pb.h"

namespace baton::node {

/// Sends `request` to the page servers of shard 0 of `tenant`. Runs on the node's main event loop.
Task<StatusOr<proto::RoleCatalog>> read_roles(Node* node, catalog::TenantPtr tenant,
                                              proto::ReadRolesRequest request, TimePoint deadline);

using RelayErrorHandler = std::function<void(TimelineId, const Status&)>;

/// Makes `node` answer a ReadRolesRequest through read_roles, for a peer that reaches no page server.
void add_role_relay_handler(Node& node, RelayErrorHandler handle_error);

}  // namespace baton::node
