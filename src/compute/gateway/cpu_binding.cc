#include "compute/gateway/cpu_binding.h"

#include <sched.h>
#include <sys/time.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>

#include "common/units.h"

namespace baton::compute::gateway {
namespace {

constexpr int kMinWaitingCount = 6;
constexpr Duration kBindingTime = 1s;
/// The CPU time between two checks for a long request.
constexpr timeval kCheckInterval = {.tv_usec = 2000};

/// The affinity from before the binding.
cpu_set_t allowed_cpus;
TimePoint expiry_time;
std::atomic<bool> is_bound = false;
std::atomic<bool> has_started_request = false;

/// Safe in a signal handler.
void end_binding() {
  if (!is_bound.exchange(false)) return;
  const itimerval stopped_timer = {};
  setitimer(ITIMER_PROF, &stopped_timer, nullptr);
  sched_setaffinity(0, sizeof(allowed_cpus), &allowed_cpus);
}

void handle_timer_signal(int /*signal_number*/) {
  const int saved_errno = errno;
  if (!has_started_request.exchange(false)) end_binding();
  errno = saved_errno;
}

void begin_binding(size_t backend_index) {
  if (sched_getaffinity(0, sizeof(allowed_cpus), &allowed_cpus) != 0) return;
  // The postmaster's process id makes the computes of a machine start at different CPUs.
  size_t skipped_count = (getppid() + backend_index) % CPU_COUNT(&allowed_cpus);
  int cpu_index = 0;
  while (!CPU_ISSET(cpu_index, &allowed_cpus) || skipped_count-- > 0) ++cpu_index;
  cpu_set_t own_cpu = {};
  CPU_SET(cpu_index, &own_cpu);
  if (sched_setaffinity(0, sizeof(own_cpu), &own_cpu) != 0) return;

  is_bound = has_started_request = true;
  struct sigaction action = {.sa_flags = SA_RESTART};
  action.sa_handler = handle_timer_signal;
  sigaction(SIGPROF, &action, nullptr);
  const itimerval timer = {kCheckInterval, kCheckInterval};
  setitimer(ITIMER_PROF, &timer, nullptr);
}

}  // namespace

void update_cpu_binding(size_t backend_index, int waiting_count) {
  if (waiting_count >= kMinWaitingCount) {
    expiry_time = Clock::now() + kBindingTime;
    if (!is_bound) begin_binding(backend_index);
  } else if (is_bound && Clock::now() >= expiry_time) {
    end_binding();
  }
}

void count_request_for_binding() { has_started_request.store(true, std::memory_order_relaxed); }

}  // namespace baton::compute::gateway
