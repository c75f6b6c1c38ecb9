#pragma once

#include "node/node.h"

namespace baton::node {

/// Answers ListWaitsRequest from Service::collect_waits.
void add_wait_list_handler(Node& node, const Service& service);

}  // namespace baton::node
