#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "common/units.h"

namespace baton::compute::gateway {

/// Decides whether requests arrive so often that waiting processes poll instead of sleeping. Reads no clock.
class PollingPolicy {
 public:
  static constexpr double kMinRequestsPerSecond = 30'000;
  /// On a smaller machine, polling would take the core that another process needs.
  static constexpr size_t kMinCoreCount = 16;
  static constexpr Duration kRateWindow = 20ms;

  explicit PollingPolicy(size_t core_count = 0) : has_enough_cores_(core_count >= kMinCoreCount) {}

  /// `request_count` is cumulative.
  bool should_poll(uint64_t request_count, TimePoint now) {
    if (const Duration elapsed = now - window_start_time_; elapsed >= kRateWindow) {
      const auto count =
          static_cast<double>(request_count - std::exchange(window_start_count_, request_count));
      has_high_rate_ = count >= kMinRequestsPerSecond * to_seconds(elapsed);
      window_start_time_ = now;
    }
    return has_high_rate_ && has_enough_cores_;
  }

 private:
  TimePoint window_start_time_;
  uint64_t window_start_count_ = 0;
  bool has_enough_cores_;
  bool has_high_rate_ = false;
};

/// Lets a backend poll for as long as it has worked, so that one that is less than half utilized soon
/// sleeps. Reads no clock.
class PollBudget {
 public:
  static constexpr Duration kMaxBalance = 1ms;

  /// Returns when the polling must end. A sleep since stop_polling() counts as work.
  TimePoint start_polling(TimePoint now) {
    balance_ = std::min(balance_ + (now - std::exchange(change_time_, now)), kMaxBalance);
    return now + balance_;
  }
  void stop_polling(TimePoint now) { balance_ -= std::min(balance_, now - std::exchange(change_time_, now)); }

 private:
  Duration balance_{};
  TimePoint change_time_;
};

}  // namespace baton::compute::gateway
