#pragma once

// Limits the size of all logged relations to baton.storage_quota.
//
// Invariants:
// - The shared estimate is at least that size, apart from extensions in progress. It is a page server's
//   measurement plus all later extensions.
// - A refusal rests on the postmaster's limit, and on a measurement that is younger than a second and than
//   every drop or truncation.
// - Each exempt WritePurpose has its own reserve beyond the quota, so none can exhaust that of another.
//   Their use is in the WAL before the pages are, so the next primary inherits it.

#include <cstdint>

#include "compute/storage/fork_id.h"

namespace baton::compute {

/// Call it from _PG_init.
void init_storage_quota();

/// Precedes the extension of a main fork from `first_block` on. Raises 53100 beyond the quota and its
/// reserve.
void check_storage_quota(const ForkId& fork, uint32_t first_block, uint32_t added_block_count);
/// Returns whether pg_cron's launcher, whose extensions are never refused, may record another run.
bool has_job_history_reserve();

/// These follow the WAL record of the change.
void record_storage_creation(const ForkId& fork);
void record_storage_growth(uint32_t added_block_count);
void record_storage_reduction();

}  // namespace baton::compute
