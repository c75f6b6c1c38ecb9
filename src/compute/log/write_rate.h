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

struct WritePressure {
  uint64_t ingest_lag_bytes = 0;
  uint64_t max_ingest_lag_bytes = 0;
  uint64_t ingest_bytes_per_second = 0;
  bool has_live_page_server = false;
  float quota_usage = 0;
  /// The WAL that the slowest page server would have to replay if the others were lost, and its ingest rate.
  uint64_t replay_bytes = 0;
  uint64_t replay_bytes_per_second = 0;
};

/// Bytes per second, or 0 for no limit. `bulk` is the stricter one.
struct WriteRateLimits {
  uint64_t small = 0;
  uint64_t bulk = 0;
};

/// Lowers compute_write_rate_limit so that the page server can ingest the lag within 0.75 s for bulk writers,
/// and within 1.5 s for small ones. Without a live page server, this does not apply to small writers.
/// All writers stay below the slowest page server's rate while `replay_bytes` exceeds 64 MiB.
WriteRateLimits compute_write_rate_limits(const WritePressure& pressure);

}  // namespace baton::compute
