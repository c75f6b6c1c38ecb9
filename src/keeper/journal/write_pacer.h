#pragma once

#include <cstdint>

#include "common/units.h"

namespace baton::keeper {

/// Keeps the rate of journal writes below a disk's IOPS limit. A limiter admits a burst and then blocks for
/// tens of milliseconds, whereas fewer and larger batches delay a commit by at most one interval. Pacing
/// starts only after sustained stalls, and ends gradually (journal/keeper-journal.md). Reads no clock.
class WritePacer {
 public:
  static constexpr Duration kMaxInterval = 2ms;

  void record_write(TimePoint start_time, TimePoint end_time, uint64_t size_bytes);

  [[nodiscard]] TimePoint get_next_write_time() const { return last_start_time_ + interval_; }
  /// The minimum time between the starts of two writes; zero without pacing.
  [[nodiscard]] Duration get_interval() const { return interval_; }

 private:
  void adjust_interval(Duration window_duration);

  Duration interval_{};
  TimePoint last_start_time_;
  TimePoint window_start_time_;
  int64_t window_write_count_ = 0;
  Duration window_stall_duration_{};
  Duration window_long_stall_duration_{};
  /// The interval that the last long stalls have shown to be safe.
  Duration safe_interval_{};
  /// Consecutive windows with stalls.
  int stalled_window_count_ = 0;
  TimePoint last_increase_time_;
};

}  // namespace baton::keeper
