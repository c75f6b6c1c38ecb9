#include "common/background_rate.h"

#include <algorithm>

namespace baton {
namespace {

constexpr size_t kMinSampleCount = 5;
/// Below this increase, scheduling noise would look like congestion.
constexpr Duration kMinQueueingDelay = 250us;
/// The baseline moves by these fractions of its distance per window. A lasting change of the latency, as
/// after a failover to another zone, stops being congestion within about a minute.
constexpr int kBaselineDivisor = 32;
constexpr int kCongestedBaselineDivisor = 256;
/// With many writers, a few are always slow for reasons of their own.
constexpr uint64_t kCongestedShareDivisor = 2;
constexpr uint64_t kRateIncreaseDivisor = 8;

}  // namespace

void CongestionDetector::record_latency(Duration latency, TimePoint now) {
  latencies_.push_back(latency);
  if (now < window_start_time_ + kCongestionWindow || latencies_.size() < kMinSampleCount) return;
  const auto tail = latencies_.begin() + std::ssize(latencies_) * 9 / 10;
  std::ranges::nth_element(latencies_, tail);
  const Duration baseline = baseline_.value_or(*tail);
  is_congested_ = *tail > baseline + std::max(baseline / 5, kMinQueueingDelay);
  baseline_ = baseline + (*tail - baseline) / (*is_congested_ ? kCongestedBaselineDivisor : kBaselineDivisor);
  latencies_.clear();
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
