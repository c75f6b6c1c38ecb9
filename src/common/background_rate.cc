#include "common/background_rate.h"

#include <algorithm>
#include <utility>

namespace baton {
namespace {

constexpr int kMinSampleCount = 5;
/// Below this increase, scheduling noise would look like congestion.
constexpr Duration kMinQueueingDelay = 250us;
/// The baseline moves by these fractions of its distance per window. It rises slowly, so that a load does not
/// become the baseline, but a lasting change, as after a failover to another zone, does within a minute.
constexpr int kFallingBaselineDivisor = 8;
constexpr int kRisingBaselineDivisor = 256;
/// A single stall, which no lower rate would have prevented, counts as this multiple of the baseline.
constexpr int kMaxLatencyFactor = 4;
/// With many writers, a few are always slow for reasons of their own.
constexpr uint64_t kCongestedShareDivisor = 2;
constexpr uint64_t kRateIncreaseDivisor = 8;

}  // namespace

void CongestionDetector::record_latency(Duration latency, TimePoint now) {
  latency_sum_ +=
      baseline_ ? std::min(latency, kMaxLatencyFactor * (*baseline_ + kMinQueueingDelay)) : latency;
  if (++sample_count_ < kMinSampleCount || now < window_start_time_ + kCongestionWindow) return;
  const Duration mean = std::exchange(latency_sum_, {}) / std::exchange(sample_count_, 0);
  const Duration baseline = baseline_.value_or(mean);
  is_congested_ = mean > baseline + std::max(baseline / 2, kMinQueueingDelay);
  baseline_ =
      baseline + (mean - baseline) / (mean < baseline ? kFallingBaselineDivisor : kRisingBaselineDivisor);
  window_start_time_ = now;
}

std::optional<bool> CongestionDetector::get_verdict(TimePoint now) const {
  return now < window_start_time_ + kVerdictLifetime ? is_congested_ : std::nullopt;
}

void BackgroundRate::update_rate(TimePoint now) {
  if (now < window_end_time_) return;
  window_end_time_ = now + kCongestionWindow;
  if (verdict_count_ == 0) {
    rate_bytes_ *= 2;
  } else if (congested_count_ * kCongestedShareDivisor > verdict_count_) {
    rate_bytes_ /= 2;
  } else {
    rate_bytes_ += rate_bytes_ / kRateIncreaseDivisor;
  }
  rate_bytes_ = std::clamp(rate_bytes_, min_rate_bytes_, max_rate_bytes_);
  verdict_count_ = congested_count_ = 0;
}

}  // namespace baton
