#pragma once

#include <algorithm>
#include <optional>

#include "common/ids.h"
#include "common/units.h"

namespace baton::consensus {

/// Decides how long a writer may keep WAL from the keepers that its last commit did not need. To the protocol
/// that is a slow network, so it affects only latency and cost (journal/messages-per-commit.md).
class DeferralPolicy {
 public:
  /// A writer with more WAL per second defers nothing: its appends already carry several commits each.
  static constexpr double kMaxBytesPerSecond = kMiB;

  /// Call it after the log has grown, and before asking for a deadline.
  void record_log(Lsn commit_lsn, Lsn end_lsn, TimePoint now) {
    if (commit_lsn < end_lsn && !wait_start_time_) wait_start_time_ = now;
    if (now < rate_start_time_ + kRateInterval) return;
    is_rate_low_ = static_cast<double>(end_lsn - rate_start_lsn_) <
                   kMaxBytesPerSecond * to_seconds(now - rate_start_time_);
    rate_start_time_ = now;
    rate_start_lsn_ = end_lsn;
  }

  /// Call it when the commit position advances.
  void record_commit(TimePoint now) {
    if (wait_start_time_) recent_wait_ = std::max(now - *wait_start_time_, recent_wait_ * 7 / 8);
    wait_start_time_.reset();
  }

  [[nodiscard]] bool allows_deferral() const { return is_rate_low_; }

  /// Returns when a commit is so late that every keeper gets the WAL.
  [[nodiscard]] TimePoint get_hedge_time() const {
    return wait_start_time_
               ? *wait_start_time_ + std::min(recent_wait_ * 3 / 2 + kHedgeMargin, kMaxHedgeDelay)
               : TimePoint::max();
  }

 private:
  static constexpr Duration kRateInterval = 100ms;
  static constexpr Duration kHedgeMargin = 1ms;
  static constexpr Duration kMaxHedgeDelay = 50ms;

  /// Since when the commit position has been below the log's end without advancing.
  std::optional<TimePoint> wait_start_time_;
  /// A decaying maximum of those waits.
  Duration recent_wait_{};
  TimePoint rate_start_time_;
  Lsn rate_start_lsn_;
  bool is_rate_low_ = false;
};

}  // namespace baton::consensus
