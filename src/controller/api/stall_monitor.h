#pragma once

#include <functional>

#include "common/status.h"
#include "runtime/async.h"

namespace baton::controller::api {

/// Detects that this process was frozen, so that a request may have waited unread in its socket. It belongs
/// to the main event loop and lives until the process exits.
class StallMonitor {
 public:
  explicit StallMonitor(const Executor& executor);

  /// Returns Unavailable if the client of a request that was just read may have given up on it.
  Task<Status> check_request(std::function<bool()> is_disconnected);

 private:
  Task<> run_ticks();
  void record_tick();

  TimePoint tick_time_ = Clock::now();
  /// Until then, a request may date from the latest stalls. The longest of them took stall_duration_.
  TimePoint backlog_end_time_;
  Duration stall_duration_{};
};

}  // namespace baton::controller::api
