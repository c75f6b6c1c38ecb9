#pragma once

#include "node/node.h"

namespace baton::node {

/// Sets node.object_store, and spawns the task that checks the store again while it has a failure.
Status open_object_store(Node& node, object_store::S3Options options);

/// Adds a wait that names the failure of node.object_store, if it has one.
void collect_object_store_wait(const Node& node, TimelineId timeline, std::vector<Wait>& waits);

}  // namespace baton::node
