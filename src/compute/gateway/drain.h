#pragma once

#include <optional>

#include "common/units.h"

namespace baton::compute::gateway {

/// Estimates from a drain's samples for how long a transaction has run without waiting for a lock.
class RunTimeClock {
 public:
  explicit RunTimeClock(TimePoint start_time = {}) : start_time_(start_time) {}

  /// The first call restarts the clock, because the wait may have begun before the drain.
  void record_lock_wait(TimePoint now);
  Duration sample_run_time(TimePoint now);

 private:
  TimePoint start_time_;
  TimePoint sample_time_;
  bool has_waited_ = false;
};

/// Finds a moment without open transactions for a planned swap. Performs no I/O and reads no clock.
///
/// New transactions are held back only while no open one is long, so a long transaction delays the swap and
/// not the other sessions. Lock waits do not make a transaction long: a queue of short transactions for one
/// row never empties without a pause, and always does within one.
class Drain {
 public:
  enum class Action : uint8_t {
    kDispatch,
    kPause,
    /// Interrupt what is open, and send Handover. Follows only on kPause.
    kHandOver,
    kAbandon,
  };

  struct Activity {
    /// Of the open transactions that wait for no lock. Both are unset if there is none.
    std::optional<Duration> min_run_time;
    std::optional<Duration> max_run_time;
    bool has_lock_waiter = false;
    bool has_immovable_session = false;
    /// A listener of the previous term waits for its backend. It could not move on to the next term.
    bool has_arriving_listener = false;
    /// A listener is still sending notifications that its client has not read.
    bool has_listener_backlog = false;

    void add_running_transaction(Duration run_time);
    [[nodiscard]] bool has_open_transaction() const { return max_run_time || has_lock_waiter; }
  };

  /// A transaction with this run time ends a pause, and prevents the next one. The limit grows up to the
  /// second value while the drain finds no moment, because overlapping longer transactions would never leave
  /// one.
  static constexpr Duration kLongTransactionTime = 100ms;
  static constexpr Duration kMaxLongTransactionTime = 1s;
  /// A drain that is not forced ends a pause after this time, although a lock queue is still shrinking.
  static constexpr Duration kMaxOptionalPauseTime = 1s;

  /// After `timeout`, a forced drain waits only for short transactions, and for at most `timeout / 2`.
  Drain(TimePoint now, Duration timeout, bool is_forced)
      : start_time_(now),
        deadline_(now + timeout),
        final_deadline_(deadline_ + timeout / 2),
        is_forced_(is_forced) {}

  Action choose_action(TimePoint now, const Activity& activity);

 private:
  TimePoint start_time_;
  TimePoint deadline_;
  TimePoint final_deadline_;
  bool is_forced_;
  bool is_paused_ = false;
  TimePoint pause_start_time_;
  /// When the current pause began or last had a short transaction running.
  TimePoint progress_time_;
  TimePoint next_pause_time_;
};

}  // namespace baton::compute::gateway
