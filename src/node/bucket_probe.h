#pragma once

#include "node/node.h"

/// A copy of a bucket has all the same objects, so only a new write shows that two nodes share a bucket.
namespace baton::node {

void add_bucket_probe_handler(Node& node);

/// Who has read the object, beside a page server.
enum class BucketAgreement {
  /// No other keeper has, and no node lacks it.
  kPageServer,
  /// Another keeper has, and no node lacks it.
  kKeeper,
  /// Half of the page servers that answer, another keeper if there is one, and with this node a majority of
  /// the registered keepers and page servers. Only this result is final.
  kMajority,
};

/// Writes a random object, and asks the keepers and the page servers to read it. Returns FailedPrecondition
/// if a node lacks it and no majority has it, and Unavailable if no page server answers.
Task<StatusOr<BucketAgreement>> check_shared_bucket(Node* node);

}  // namespace baton::node
