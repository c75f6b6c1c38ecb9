#pragma once

#include "node/node.h"

namespace baton::node {

/// Objects under "template-" belong to no tenant and are never deleted.
inline constexpr const char* kCheckKeyPrefix = "template-checks/";

/// Sets node.object_store, answers probes of its bucket, and spawns the task that checks the store again
/// while it has a failure.
Status open_object_store(Node& node, object_store::S3Options options);

/// Adds a wait that names the failure of node.object_store, if it has one.
void collect_object_store_wait(const Node& node, TimelineId timeline, std::vector<Wait>& waits);

}  // namespace baton::node
