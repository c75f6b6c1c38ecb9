#pragma once

#include <algorithm>
#include <optional>

#include "common/units.h"

/// The feedback loop by which background work yields to commits (journal/background-rate.md). A writer runs
/// a CongestionDetector and reports its verdicts; whoever does background work passes them to a
/// BackgroundRate. Neither class performs I/O or reads a clock.
namespace baton {

/// The period of a verdict and of a rate adjustment.
inline constexpr Duration kCongestionWindow = 100ms;
inline constexpr Duration kVerdictLifetime = 1s;

/// Combines two rate limits, of which 0 is no limit.
inline uint64_t get_stricter_limit(uint64_t left, uint64_t right) {
  return left != 0 && right != 0 ? std::min(left, right) : left + right;
}

/// Tells whether commits are queueing, by comparing their mean latency with its usual value. A quantile of
/// one window's few samples would be mostly noise.
class CongestionDetector {
 public:
  void record_latency(Duration latency, TimePoint now);
  /// Returns the verdict of the last window, or nullopt if commits are too rare for one.
  [[nodiscard]] std::optional<bool> get_verdict(TimePoint now) const;

 private:
  Duration latency_sum_{};
  int sample_count_ = 0;
  TimePoint window_start_time_;
  /// Follows the lower ones of the windows' means.
  std::optional<Duration> baseline_;
  std::optional<bool> is_congested_;
};

/// The bytes per second that background work may use. The rate halves after a congested window, grows
/// slowly after any other, and quickly while there are no commits.
class BackgroundRate {
 public:
  BackgroundRate(uint64_t min_rate_bytes, uint64_t max_rate_bytes)
      : min_rate_bytes_(min_rate_bytes), max_rate_bytes_(max_rate_bytes), rate_bytes_(min_rate_bytes) {}

  /// Verdicts can come from any number of writers.
  void record_verdict(bool is_congested) {
    ++verdict_count_;
    congested_count_ += is_congested ? 1 : 0;
  }
  /// Call it at least once per kCongestionWindow.
  void update_rate(TimePoint now);
  /// Continues from the minimum rate.
  void reset_rate() { rate_bytes_ = min_rate_bytes_; }
  void set_consumer_count(uint64_t count) { consumer_count_ = std::max<uint64_t>(count, 1); }
  /// Returns each consumer's share.
  [[nodiscard]] uint64_t get_rate_bytes() const { return rate_bytes_ / consumer_count_; }

 private:
  uint64_t min_rate_bytes_;
  uint64_t max_rate_bytes_;
  uint64_t rate_bytes_;
  uint64_t consumer_count_ = 1;
  TimePoint window_end_time_;
  uint64_t verdict_count_ = 0;
  uint64_t congested_count_ = 0;
};

}  // namespace baton
