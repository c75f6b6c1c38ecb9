#pragma once

#include "node/node.h"

// A node's record in the catalog, and its knowledge of the cluster's feature level (common/version.h).

namespace baton::node {

/// Marks the locked data directory as this node's, and adopts its feature level. With a directory of 0.1.0,
/// it first blocks while 0.1.0 runs etcd. So a node that is started in a cluster of 0.1.0 changes nothing.
Status claim_data_directory(const Node& node);

/// Registers the node, and then follows the cluster's feature level, which a controller also raises.
/// Exits the process if this program does not know that level.
Task<> maintain_registration(Node* node);

/// Implements rpc::Router::check_address. A role has the same port on every machine, so an outdated host name
/// can lead a client to the wrong node.
StatusOr<bool> check_dialed_address(const Node& node, const std::string& address);

}  // namespace baton::node
