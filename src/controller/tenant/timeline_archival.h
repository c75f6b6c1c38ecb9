#pragma once

#include "controller/cluster.h"

/// Takes a timeline from SEALED to ARCHIVED. archive_assessment.h has the condition.
namespace baton::controller {

/// Returns whether an operator has given up the node's disk: it is unregistered, or its drain began while it
/// was down, and it still is.
bool is_retired(const Cluster& cluster, const std::string& node_id);

/// Returns the nodes that a SEALED timeline waits for, and none for any other state.
NodeIds list_awaited_nodes(const Cluster& cluster, const proto::Deletion& deletion);

/// Seals the log, has the nodes upload what they have, and stores the history's end and the new state.
/// Returns the stored record, which stays SEALED while a node is awaited. Returns NotFound if it was purged
/// meanwhile.
Task<StatusOr<proto::Deletion>> archive_timeline(Cluster* cluster, proto::Deletion deletion);

/// Precedes a branch from the ended timeline of `tenant`: has its nodes upload what the bucket lacks, and
/// updates `tenant`. An error means that the history may extend beyond its stored end, or that the bucket
/// lacks a part of it. Earlier points may still be intact.
Task<Status> prepare_ended_timeline(Cluster* cluster, proto::TenantRecord* tenant);

/// Tells the page servers of `tenant` to read its timeline's state, without waiting for them.
void announce_timeline_state(Cluster* cluster, const proto::TenantRecord& tenant);

}  // namespace baton::controller
