#include "compute/gateway/cpu_placement.h"

#include <sched.h>

#include <utility>

#include "compute/gateway/shared_state.h"

#include "compute/postgres_api.h"

namespace baton::compute::gateway {

void publish_gateway_cpu(bool is_polling) {
  // Each change costs a system call in every backend.
  constexpr Duration kMinChangeInterval = 50ms;
  static TimePoint next_change_time;
  std::atomic<int>& published_number = shared_state.gateway->polling_cpu_number;
  const int number = is_polling ? sched_getcpu() + 1 : 0;
  if (number == published_number || (is_polling && Clock::now() < next_change_time)) return;
  published_number = number;
  next_change_time = Clock::now() + kMinChangeInterval;
}

void avoid_gateway_cpu() {
  static int avoided_number = 0;
  const int number = shared_state.gateway->polling_cpu_number;
  if (std::exchange(avoided_number, number) == number) return;
  cpu_set_t cpus;
  if (sched_getaffinity(PostmasterPid, sizeof(cpus), &cpus) != 0) return;
  if (number > 0) CPU_CLR(number - 1, &cpus);
  // A failure leaves the previous set.
  sched_setaffinity(0, sizeof(cpus), &cpus);
}

}  // namespace baton::compute::gateway
