#pragma once

#include <string>
#include <vector>

#include "protocol/catalog.pb.h"
#include "rpc/client.h"

namespace baton::node {

struct Node;

/// Returns the newest cached catalog among the nodes at `addresses` that answer within `timeout`.
/// A copy that descends from `ancestor` precedes any that does not.
Task<StatusOr<proto::CatalogSnapshot>> fetch_cached_catalog(rpc::Client* client,
                                                            std::vector<std::string> addresses,
                                                            Duration timeout,
                                                            const proto::CatalogSnapshot* ancestor = nullptr);

/// Returns the address in the record of `peer`. A log's configuration has a copy, which no repair updates
/// once the log is sealed; that is used only if the node is not registered.
std::string find_current_address(const Node& node, const proto::NodeAddress& peer);

/// Unless the catalog of `node` follows etcd, replaces it by a later copy from a sample of the controllers
/// and keepers. Runs on the node's main event loop.
Task<> adopt_later_catalog(Node* node);

}  // namespace baton::node
