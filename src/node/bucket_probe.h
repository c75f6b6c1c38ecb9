#pragma once

#include "node/node.h"

/// A copy of a bucket has all the same objects, so only a new write shows that two nodes share a bucket.
namespace baton::node {

void add_bucket_probe_handler(Node& node);

/// Writes a random object, and asks the keepers and the page servers to read it. Succeeds if another node has
/// it, and those that have it are a majority of this node and those that answer. Returns FailedPrecondition
/// if they are not, and Unavailable if none answers.
Task<Status> check_shared_bucket(Node* node);

}  // namespace baton::node
