#include "compute/gateway/drain.h"

#include <algorithm>
#include <utility>

namespace baton::compute::gateway {

void RunTimeClock::record_lock_wait(TimePoint now) {
  start_time_ = std::exchange(has_waited_, true) ? start_time_ + (now - sample_time_) : now;
  sample_time_ = now;
}

Duration RunTimeClock::sample_run_time(TimePoint now) {
  sample_time_ = now;
  return now - start_time_;
}

void Drain::Activity::add_running_transaction(Duration run_time) {
  min_run_time = std::min(min_run_time.value_or(run_time), run_time);
  max_run_time = std::max(max_run_time.value_or(run_time), run_time);
}

Drain::Action Drain::choose_action(TimePoint now, const Activity& activity) {
  const bool is_obstructed =
      (activity.has_immovable_session && !is_forced_) ||
      ((activity.has_arriving_listener || activity.has_listener_backlog) && (!is_forced_ || now < deadline_));
  if (is_paused_ && !activity.has_open_transaction() && !is_obstructed) return Action::kHandOver;
  const Duration run_time_limit =
      std::clamp((now - start_time_) / 3, kLongTransactionTime, kMaxLongTransactionTime);
  const bool has_short_transaction = activity.min_run_time && *activity.min_run_time < run_time_limit;
  if (!is_paused_) pause_start_time_ = now;
  if (!is_paused_ || has_short_transaction) progress_time_ = now;
  // The lock's holder is a long transaction, a prepared one, an idle session or a background process.
  const bool is_lock_queue_stalled = now - progress_time_ >= kLongTransactionTime;
  if (now >= deadline_) {
    if (!is_forced_) return Action::kAbandon;
    const bool is_finished = activity.has_lock_waiter ? is_lock_queue_stalled : !has_short_transaction;
    const bool was_paused = std::exchange(is_paused_, true);
    return was_paused && (is_finished || now >= final_deadline_) ? Action::kHandOver : Action::kPause;
  }
  const bool can_finish = activity.max_run_time
                              ? *activity.max_run_time < run_time_limit
                              : !activity.has_lock_waiter || (is_paused_ && !is_lock_queue_stalled);
  const bool is_pause_expired = !is_forced_ && now - pause_start_time_ >= kMaxOptionalPauseTime;
  const bool should_pause = can_finish && !is_obstructed && !is_pause_expired && now >= next_pause_time_;
  // Failed pauses take a third of the time at most.
  if (is_paused_ && !should_pause) next_pause_time_ = now + 2 * (now - pause_start_time_);
  is_paused_ = should_pause;
  return is_paused_ ? Action::kPause : Action::kDispatch;
}

}  // namespace baton::compute::gateway
