#pragma once

#include "node/node.h"

namespace baton::node {

/// Returns FailedPrecondition, with the node's id, if a page server runs release 0.1.0. Its ingest stops at
/// the WAL records of clean stops and of logical replication. Otherwise returns Unavailable if a page
/// server that is not upgraded does not answer.
Task<Status> check_pageservers_ingest_all_records(Node* node);

}  // namespace baton::node
