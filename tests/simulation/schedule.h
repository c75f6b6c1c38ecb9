#pragma once

#include "simulation/world.h"

namespace baton::simulation {

struct ScheduleResult {
  /// Empty if every invariant held.
  std::string violation;
  uint64_t trace_hash = 0;
  Counters counters;
  /// From the end of the faults until one primary had committed a write and served a read.
  Duration recovery_time{};
};

/// Injects faults for `fault_duration` of simulated time, then checks that the system recovers. The result
/// depends only on the arguments. A failed BATON_CHECK prints them before the process aborts.
ScheduleResult run_schedule(uint64_t seed, Duration fault_duration);

}  // namespace baton::simulation
