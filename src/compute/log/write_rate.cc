#include "compute/log/write_rate.h"

#include <algorithm>
#include <cmath>

#include "common/background_rate.h"
#include "common/units.h"

namespace baton::compute {
namespace {

constexpr double kInitialRate = 128 * kMiB;
/// The rate at severity 1, as a fraction of kInitialRate.
constexpr double kLimitRateFraction = 1.0 / 32;
constexpr double kQuotaThreshold = 0.8;
constexpr double kLagThreshold = 0.5;
constexpr double kMaxLagSeverity = 2;

/// Returns 0 at `threshold` and 1 at a `usage` of 1.
double get_severity(double usage, double threshold) { return (usage - threshold) / (1 - threshold); }

struct DelayTarget {
  double seconds;
  /// Throttling begins at this fraction of the target.
  double threshold;
};
/// Bulk writers settle at their target, which is below the threshold of small ones.
constexpr DelayTarget kBulkTarget = {0.75, 0.5};
constexpr DelayTarget kSmallTarget = {1.5, 0.75};
/// A few megabytes of lag can be due to late reports alone.
constexpr double kMinIngestRate = 2 * kMiB;
constexpr double kMinRate = 64 * kKiB;

/// Returns the ingest rate at the target, 4 times that at half of it, and a sixteenth at twice the target.
uint64_t limit_ingest_delay(const WritePressure& pressure, DelayTarget target) {
  const double ingest_rate = std::max<double>(pressure.ingest_bytes_per_second, kMinIngestRate);
  const double usage = pressure.ingest_lag_bytes / ingest_rate / target.seconds;
  return usage > target.threshold ? std::llround(std::max(ingest_rate * std::pow(16, 1 - usage), kMinRate))
                                  : 0;
}

/// Two memtables, which is what the uploaded layers normally lack.
constexpr double kMaxReplayBytes = 64 * kMiB;
/// A server that returns far behind catches up without stopping the writers.
constexpr double kMinReplayRateFraction = 0.5;

uint64_t limit_replay(const WritePressure& pressure) {
  if (pressure.replay_bytes <= kMaxReplayBytes) return 0;
  const double fraction = std::max(kMaxReplayBytes / pressure.replay_bytes, kMinReplayRateFraction);
  return std::llround(std::max<double>(pressure.replay_bytes_per_second, kMinIngestRate) * fraction);
}

}  // namespace

uint64_t compute_write_rate_limit(uint64_t ingest_lag_bytes, uint64_t max_ingest_lag_bytes,
                                  float quota_usage) {
  const double lag_usage = static_cast<double>(ingest_lag_bytes) / max_ingest_lag_bytes;
  const double severity = std::max(std::min(get_severity(lag_usage, kLagThreshold), kMaxLagSeverity),
                                   std::min(get_severity(quota_usage, kQuotaThreshold), 1.0));
  return severity > 0 ? std::llround(kInitialRate * std::pow(kLimitRateFraction, severity)) : 0;
}

WriteRateLimits compute_write_rate_limits(const WritePressure& pressure) {
  const uint64_t size_limit =
      get_stricter_limit(compute_write_rate_limit(pressure.ingest_lag_bytes, pressure.max_ingest_lag_bytes,
                                                  pressure.quota_usage),
                         limit_replay(pressure));
  const uint64_t small_limit = pressure.has_live_page_server ? limit_ingest_delay(pressure, kSmallTarget) : 0;
  return {get_stricter_limit(size_limit, small_limit),
          get_stricter_limit(size_limit, limit_ingest_delay(pressure, kBulkTarget))};
}

}  // namespace baton::compute
