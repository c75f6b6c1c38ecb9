#pragma once

#include "node/node.h"

namespace baton::console {

/// Adds the read-only console to the node's HTTP routes. Other nodes are asked only while a page is open,
/// from an event loop of the console's own.
void add_console_routes(node::Node& node, const std::vector<std::string>& etcd_endpoints);

}  // namespace baton::console
