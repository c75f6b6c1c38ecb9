#pragma once

#include <cstdint>

#include "common/units.h"

// Counters in shared memory, which the agent reads as the parameter baton.statistics. Unlike a function,
// a parameter needs no catalog page and no extension in the database.

namespace baton::compute {

/// Call it from _PG_init.
void init_statistics();

void record_page_wait(Duration duration);
/// Only the proposer calls it, for each check that finds writers throttled or rejected.
void record_write_limit(bool is_rejecting, uint64_t ingest_lag_bytes, float quota_usage);

}  // namespace baton::compute
