#pragma once

#include <optional>

#include "common/units.h"

namespace baton::compute::gateway {

/// Finds a moment without open transactions for a planned swap. Performs no I/O and reads no clock.
///
/// New transactions are held back only while all open ones are young, and for a short time. A long
/// transaction therefore delays the swap and not the other sessions.
class Drain {
 public:
  enum class Action : uint8_t {
    kDispatch,
    kPause,
    /// Interrupt what is open, and send Handover. Follows only on kPause.
    kHandOver,
    kAbandon,
  };

  /// A transaction of this age ends a pause, and prevents the next one. The limit grows up to the second
  /// value while the drain finds no moment, because overlapping longer transactions would never leave one.
  static constexpr Duration kLongTransactionTime = 100ms;
  static constexpr Duration kMaxPauseTime = 1s;

  Drain(TimePoint now, Duration timeout, bool is_forced)
      : start_time_(now), deadline_(now + timeout), is_forced_(is_forced) {}

  /// `oldest_start_time` is the start of the oldest open transaction, if there is one.
  Action choose_action(TimePoint now, std::optional<TimePoint> oldest_start_time, bool has_immovable_session);

 private:
  TimePoint start_time_;
  TimePoint deadline_;
  bool is_forced_;
  bool is_paused_ = false;
  TimePoint next_pause_time_;
};

}  // namespace baton::compute::gateway
