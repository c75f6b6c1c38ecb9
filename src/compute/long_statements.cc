#include "compute/long_statements.h"

#include <sys/time.h>

#include <csignal>

#include "common/scheduling.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/xact.h"
#include "executor/executor.h"
}

namespace baton::compute {
namespace {

/// In CPU time, so that the timer costs an idle backend nothing and a request no system call.
constexpr timeval kSampleInterval = {.tv_usec = 20'000};
/// The kernel's default is at most 3 ms.
constexpr Duration kLongSlice = 10ms;

ExecutorStart_hook_type next_executor_start = nullptr;

void sample_statement(int /*signal_number*/) {
  static TimestampTz sampled_start_time = 0;
  static bool has_long_slice = false;
  const TimestampTz start_time = GetCurrentStatementStartTimestamp();
  const bool is_long = std::exchange(sampled_start_time, start_time) == start_time;
  if (std::exchange(has_long_slice, is_long) != is_long) request_time_slice(is_long ? kLongSlice : 0ms);
}

void start_executor(QueryDesc* query, int flags) {
  // A process does not inherit the postmaster's timers.
  if (static bool has_timer = false; !std::exchange(has_timer, true)) {
    pqsignal(SIGVTALRM, sample_statement);
    const itimerval timer = {kSampleInterval, kSampleInterval};
    setitimer(ITIMER_VIRTUAL, &timer, nullptr);
  }
  next_executor_start(query, flags);
}

}  // namespace

void init_long_statements() {
  next_executor_start = ExecutorStart_hook != nullptr ? ExecutorStart_hook : standard_ExecutorStart;
  ExecutorStart_hook = start_executor;
}

}  // namespace baton::compute
