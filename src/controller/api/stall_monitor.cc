#include "controller/api/stall_monitor.h"

#include "controller/operation/state_machine.h"

namespace baton::controller::api {
namespace {

constexpr Duration kTickInterval = 250ms;
constexpr Duration kMinStallDuration = 1s;
/// The time that it may take to read the requests that have arrived during a stall.
constexpr Duration kBacklogDuration = 5s;
/// A connection reads the end of its input after the request.
constexpr Duration kCloseDetectionDelay = 100ms;

}  // namespace

StallMonitor::StallMonitor(const Executor& executor) { spawn(executor, run_ticks()); }

Task<Status> StallMonitor::check_request(std::function<bool()> is_disconnected) {
  record_tick();
  if (Clock::now() >= backlog_end_time_) co_return OkStatus();
  co_await sleep_for(kCloseDetectionDelay);
  // A load balancer can keep the connection of a client that has left.
  if (stall_duration_ <= kMaxInterruption && !is_disconnected()) co_return OkStatus();
  co_return make_error(
      StatusCode::kUnavailable,
      "the request may have waited for {:.0f} s at a frozen controller, and was not executed",
      to_seconds(stall_duration_));
}

Task<> StallMonitor::run_ticks() {
  for (;; co_await sleep_for(kTickInterval)) record_tick();
}

void StallMonitor::record_tick() {
  const TimePoint now = Clock::now();
  const TimePoint previous_time = std::exchange(tick_time_, now);
  if (now - previous_time < kMinStallDuration) return;
  if (previous_time >= backlog_end_time_) stall_duration_ = {};
  stall_duration_ = std::max(stall_duration_, now - previous_time);
  backlog_end_time_ = now + kBacklogDuration;
}

}  // namespace baton::controller::api
