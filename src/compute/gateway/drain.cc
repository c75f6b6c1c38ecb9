#include "compute/gateway/drain.h"

#include <algorithm>
#include <utility>

namespace baton::compute::gateway {

Drain::Action Drain::choose_action(TimePoint now, std::optional<TimePoint> oldest_start_time,
                                   bool has_immovable_session) {
  const bool is_obstructed = has_immovable_session && !is_forced_;
  if (is_paused_ && !oldest_start_time && !is_obstructed) return Action::kHandOver;
  if (now >= deadline_) {
    if (!is_forced_) return Action::kAbandon;
    // The last pause lets the short transactions finish.
    const bool was_paused = std::exchange(is_paused_, true);
    return was_paused && now >= deadline_ + kLongTransactionTime ? Action::kHandOver : Action::kPause;
  }
  const Duration age_limit = std::clamp((now - start_time_) / 3, kLongTransactionTime, kMaxPauseTime);
  const bool has_long_transaction = oldest_start_time && now - *oldest_start_time >= age_limit;
  const bool should_pause = !is_obstructed && !has_long_transaction && now >= next_pause_time_;
  // Failed pauses take a third of the time at most.
  if (is_paused_ && !should_pause) next_pause_time_ = now + 2 * age_limit;
  is_paused_ = should_pause;
  return is_paused_ ? Action::kPause : Action::kDispatch;
}

}  // namespace baton::compute::gateway
