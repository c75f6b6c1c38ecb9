#pragma once

#include "node/node.h"

/// A copy of a bucket has all the same objects, so only a new write shows that two nodes share a bucket.
namespace baton::node {

void add_bucket_probe_handler(Node& node);

/// Writes a random object, and asks the keepers and the page servers to read it. Succeeds if a page server
/// has it, and so do half of the page servers and half of all nodes that answer. Returns FailedPrecondition
/// if too many lack it, and Unavailable if no page server answers.
Task<Status> check_shared_bucket(Node* node);

}  // namespace baton::node
