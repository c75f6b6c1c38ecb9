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
/// The allowed CPUs without the reserved ones.
cpu_set_t backend_cpus;
bool is_restricted = false;
TimePoint next_check_time;
Usage last_usage;

Usage get_usage() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return {.cpu_time = absl::ToChronoNanoseconds(absl::DurationFromTimeval(usage.ru_utime) +
                                                absl::DurationFromTimeval(usage.ru_stime)),
          .burst_count = usage.ru_nvcsw};
}

/// Returns false if this machine reserves no CPUs.
bool split_allowed_cpus() {
  if (sched_getaffinity(0, sizeof(allowed_cpus), &allowed_cpus) != 0) return false;
  const int cpu_count = CPU_COUNT(&allowed_cpus);
  const int backend_cpu_count = cpu_count - cpu_count * reserved_cpu_percent / 100;
  for (int cpu = 0; CPU_COUNT(&backend_cpus) < backend_cpu_count; ++cpu) {
    if (CPU_ISSET(cpu, &allowed_cpus)) CPU_SET(cpu, &backend_cpus);
  }
  return cpu_count >= kMinCpuCount && backend_cpu_count < cpu_count;
}

/// A failure leaves the previous affinity.
void set_affinity(const cpu_set_t& cpus) { sched_setaffinity(0, sizeof(cpus), &cpus); }

void adapt_cpu_affinity(XactEvent event, void* /*argument*/) {
  if (event != XACT_EVENT_COMMIT && event != XACT_EVENT_ABORT) return;
  const TimePoint now = Clock::now();
  if (now < next_check_time) return;
  next_check_time = now + kCheckInterval;
  const Usage previous = std::exchange(last_usage, get_usage());
  const int64_t burst_count = last_usage.burst_count - previous.burst_count;
  const bool has_short_bursts =
      burst_count >= kMinBurstCount && last_usage.cpu_time - previous.cpu_time < burst_count * kMaxBurstTime;
  if (std::exchange(is_restricted, has_short_bursts) != has_short_bursts)
    set_affinity(is_restricted ? backend_cpus : allowed_cpus);
}

}  // namespace

void init_cpu_affinity() {
  DefineCustomIntVariable("baton.reserved_cpu_percent",
                          "Share of the CPUs that backends with short requests leave to a local proxy.",
                          nullptr, &reserved_cpu_percent, 50, 0, 75, PGC_POSTMASTER, 0, nullptr, nullptr,
                          nullptr);
}

void start_adapting_cpu_affinity() {
  if (split_allowed_cpus()) RegisterXactCallback(adapt_cpu_affinity, nullptr);
}

void move_to_reserved_cpus() {
  if (!split_allowed_cpus()) return;
  cpu_set_t reserved_cpus;
  CPU_XOR(&reserved_cpus, &allowed_cpus, &backend_cpus);
  set_affinity(reserved_cpus);
}

}  // namespace baton::compute
