#include "compute/gateway/cpu_binding.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <ctime>
#include <thread>

#include "common/units.h"

namespace baton::compute::gateway {
namespace {

constexpr int kHighWaitingCount = 100;

int count_allowed_cpus() {
  cpu_set_t cpus;
  sched_getaffinity(0, sizeof(cpus), &cpus);
  return CPU_COUNT(&cpus);
}

void use_cpu_time(void (*action)()) {
  for (const clock_t end_time = clock() + CLOCKS_PER_SEC / 10; clock() < end_time;) action();
}

TEST(CpuBindingTest, ShortRequestsKeepTheBindingAndALongOneEndsIt) {
  const int cpu_count = count_allowed_cpus();
  update_cpu_binding(0, kHighWaitingCount);
  use_cpu_time(count_request_for_binding);
  EXPECT_EQ(count_allowed_cpus(), 1);
  use_cpu_time([] {});
  EXPECT_EQ(count_allowed_cpus(), cpu_count);
}

TEST(CpuBindingTest, BindsOnlyWhileManyBackendsWait) {
  const int cpu_count = count_allowed_cpus();
  update_cpu_binding(0, 1);
  EXPECT_EQ(count_allowed_cpus(), cpu_count);
  update_cpu_binding(0, kHighWaitingCount);
  std::this_thread::sleep_for(1s);
  update_cpu_binding(0, 1);
  EXPECT_EQ(count_allowed_cpus(), cpu_count);
}

}  // namespace
}  // namespace baton::compute::gateway
