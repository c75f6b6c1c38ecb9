#include "compute/log/write_rate.h"

#include <algorithm>
#include <cmath>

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

}  // namespace

uint64_t compute_write_rate_limit(uint64_t ingest_lag_bytes, uint64_t max_ingest_lag_bytes,
                                  float quota_usage) {
  const double lag_usage = static_cast<double>(ingest_lag_bytes) / max_ingest_lag_bytes;
  const double severity = std::max(std::min(get_severity(lag_usage, kLagThreshold), kMaxLagSeverity),
                                   std::min(get_severity(quota_usage, kQuotaThreshold), 1.0));
  return severity > 0 ? std::llround(kInitialRate * std::pow(kLimitRateFraction, severity)) : 0;
}

}  // namespace baton::compute
