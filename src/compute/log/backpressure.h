#pragma once

#include <cstdint>

namespace baton::compute {

/// Installs the hooks that throttle writers. Call it from _PG_init.
void init_backpressure();

/// Sets the limits for all writers. Only the proposer calls it.
void update_backpressure(uint64_t ingest_lag_bytes, float quota_usage);

/// Raises 53100 if the log quota is exhausted.
void check_log_quota();

}  // namespace baton::compute
