#pragma once

#include <algorithm>
#include <utility>

#include "common/units.h"

namespace baton::proxy {

/// Chooses the time between a relay loop's rounds of pings. It affects only latency and cost.
///
/// A write's reply arrives a round trip and a sync later than a ping's, so its ping can be delayed, and
/// shared with more requests, without delaying the reply. The interval grows while no reply waits for its
/// ping.
class PingPacer {
 public:
  static constexpr Duration kMaxInterval = 4ms;

  /// Counts a reply that arrived before its term check had passed.
  void record_held_reply() { ++held_count_; }

  /// Call it once per tick, with the number of turns that the sessions had in that tick.
  Duration update_interval(Duration min_interval, size_t relay_count) {
    const size_t held_count = std::exchange(held_count_, 0);
    if (min_interval == Duration::zero() || held_count * kReadWorkloadDivisor >= relay_count) {
      interval_ = min_interval;
    } else if (held_count * kToleratedDivisor > relay_count) {
      interval_ /= 2;
    } else {
      interval_ = std::min(interval_ + kIntervalStep, kMaxInterval);
    }
    return interval_ = std::max(interval_, min_interval);
  }

 private:
  static constexpr Duration kIntervalStep = 200us;
  /// A request takes two or three turns, so these are about 1% and 20% of the replies.
  static constexpr size_t kToleratedDivisor = 200;
  static constexpr size_t kReadWorkloadDivisor = 10;

  Duration interval_{};
  size_t held_count_ = 0;
};

}  // namespace baton::proxy
