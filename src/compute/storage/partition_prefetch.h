#pragma once

#include "compute/storage/fork_id.h"

// A query on many partitions otherwise waits, per table and index, for one size and for its first page.

namespace baton::compute {

/// Makes the planner fetch the sizes of a table's unpruned partitions together. Call it from _PG_init.
void init_partition_prefetch();

/// Call it before reading `block`. If the statement is visiting partitions in their order, requests the
/// corresponding pages of the next ones.
void prefetch_next_partitions(const ForkId& fork, uint32_t block);

}  // namespace baton::compute
