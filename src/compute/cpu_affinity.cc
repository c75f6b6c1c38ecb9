#include "compute/cpu_affinity.h"

#include <absl/time/time.h>
#include <sched.h>
#include <sys/resource.h>

#include <utility>

#include "common/units.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/xact.h"
}

namespace baton::compute {
namespace {

/// A smaller machine has no CPU to spare.
constexpr int kMinCpuCount = 16;
constexpr Duration kCheckInterval = 100ms;
/// With longer bursts, the backends need nearly all of the machine's CPU time.
constexpr Duration kMaxBurstTime = 200us;
/// A backend with fewer bursts between two checks causes no queue.
constexpr int64_t kMinBurstCount = 10;

struct Usage {
  Duration cpu_time{};
  /// How often the process has gone to sleep.
  int64_t burst_count = 0;
};

int reserved_cpu_percent = 0;
cpu_set_t allowed_cpus;
int excluded_cpu_count = 0;
TimePoint next_check_time;
Usage last_usage;

Usage get_usage() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return {.cpu_time = absl::ToChronoNanoseconds(absl::DurationFromTimeval(usage.ru_utime) +
                                                absl::DurationFromTimeval(usage.ru_stime)),
          .burst_count = usage.ru_nvcsw};
}

/// Excludes the last `count` of the allowed CPUs. A failure leaves the previous affinity.
void exclude_cpus(int count) {
  if (std::exchange(excluded_cpu_count, count) == count) return;
  cpu_set_t cpus = allowed_cpus;
  for (int cpu = CPU_SETSIZE - 1; count > 0; --cpu) {
    if (CPU_ISSET(cpu, &cpus)) --count;
    CPU_CLR(cpu, &cpus);
  }
  sched_setaffinity(0, sizeof(cpus), &cpus);
}

void adapt_cpu_affinity(XactEvent event, void* /*argument*/) {
  if (event != XACT_EVENT_COMMIT && event != XACT_EVENT_ABORT) return;
  const TimePoint now = Clock::now();
  if (now < next_check_time) return;
  next_check_time = now + kCheckInterval;
  const Usage previous = std::exchange(last_usage, get_usage());
  const int64_t burst_count = last_usage.burst_count - previous.burst_count;
  const bool has_short_bursts =
      burst_count >= kMinBurstCount && last_usage.cpu_time - previous.cpu_time < burst_count * kMaxBurstTime;
  exclude_cpus(has_short_bursts ? CPU_COUNT(&allowed_cpus) * reserved_cpu_percent / 100 : 0);
}

}  // namespace

void init_cpu_affinity() {
  DefineCustomIntVariable("baton.reserved_cpu_percent",
                          "Share of the CPUs that backends with short requests leave to a local proxy.",
                          nullptr, &reserved_cpu_percent, 45, 0, 75, PGC_SIGHUP, 0, nullptr, nullptr,
                          nullptr);
}

void start_adapting_cpu_affinity() {
  if (sched_getaffinity(0, sizeof(allowed_cpus), &allowed_cpus) != 0 ||
      CPU_COUNT(&allowed_cpus) < kMinCpuCount)
    return;
  RegisterXactCallback(adapt_cpu_affinity, nullptr);
}

}  // namespace baton::compute
