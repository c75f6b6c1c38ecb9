#pragma once

#include <cstdint>

namespace baton::compute {

/// Makes the primary of a tenant with replicas keep all row versions until it has their feedback. Until
/// then, index builds and CLUSTER wait if their table can have TOAST values. Call it from _PG_init.
void init_replica_feedback();

// Only the proposer calls the following functions.

/// Keeps the row versions that transactions from `reported_xmin` on can see; 0 releases them. It never waits
/// for a lock, and delays some changes (see XminFilter), so the proposer calls it periodically.
void apply_replica_xmin(uint64_t reported_xmin);
/// Replaces apply_replica_xmin while no quorum of keepers is attached.
void suspend_replica_feedback();

}  // namespace baton::compute
