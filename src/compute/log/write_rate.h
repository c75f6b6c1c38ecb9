#pragma once

#include <cstdint>

namespace baton::compute {

/// Returns the permitted WAL rate in bytes per second, or 0 for no limit.
///
/// Throttling begins at 128 MiB/s, when the ingest lag passes half of `max_ingest_lag_bytes` or the quota
/// usage passes 0.8, and falls exponentially to 4 MiB/s at the limit. Beyond its limit the ingest lag
/// lowers the rate further, but never to zero, so that lost feedback cannot stall writes for good.
uint64_t compute_write_rate_limit(uint64_t ingest_lag_bytes, uint64_t max_ingest_lag_bytes,
                                  float quota_usage);

}  // namespace baton::compute
