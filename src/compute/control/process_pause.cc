#include "compute/control/process_pause.h"

#include <atomic>
#include <csignal>
#include <ctime>

#include "compute/control/control_session.h"
#include "compute/shared_memory.h"

#include "compute/worker_sleep.h"

extern "C" {
#include "libpq/auth.h"
#include "storage/proc.h"
}

namespace baton::compute {
namespace {

/// PostgreSQL does not use it.
constexpr int kPauseSignal = SIGWINCH;
constexpr timespec kPollInterval{.tv_sec = 0, .tv_nsec = 1'000'000};

/// The process that is asked to pause, which confirms by storing 0.
std::atomic<pid_t>* requested_pid = nullptr;
bool (*is_compute_stopped)() = nullptr;

bool confirm_request() {
  pid_t expected_pid = MyProcPid;
  return requested_pid->compare_exchange_strong(expected_pid, 0);
}

void handle_pause_signal(int /*signal_number*/) {
  if (requested_pid == nullptr || InterruptHoldoffCount != 0 || CritSectionCount != 0) return;
  if (!confirm_request() || IsPrivilegedSession) return;
  // The signal is blocked here, and the next stop may begin before this process sees the end of this one.
  for (; is_compute_stopped(); confirm_request()) nanosleep(&kPollInterval, nullptr);
}

}  // namespace

void init_process_pause(bool (*is_stopped)()) {
  is_compute_stopped = is_stopped;
  register_shared_state("baton process pause", &requested_pid);
  pqsignal(kPauseSignal, handle_pause_signal);
}

bool pause_processes(Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  for (uint32 index = 0; index < ProcGlobal->allProcCount; ++index) {
    const volatile PGPROC& process = ProcGlobal->allProcs[index];
    const pid_t pid = process.pid;
    if (pid == 0 || !OidIsValid(process.databaseId)) continue;
    for (*requested_pid = pid; *requested_pid != 0 && process.pid == pid; sleep_in_worker(1ms)) {
      if (Clock::now() >= deadline) return false;
      kill(pid, kPauseSignal);
      report_command_progress();
    }
  }
  return true;
}

}  // namespace baton::compute
