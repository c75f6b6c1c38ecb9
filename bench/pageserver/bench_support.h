#pragma once

#include <ctime>

#include "common/status.h"

namespace baton {

template <class Value>
Value get_value(StatusOr<Value> result) {
  BATON_CHECK(result.ok(), "{}", result.status());
  return *std::move(result);
}

/// Returns the CPU time that the process has used.
inline double get_cpu_seconds(pid_t pid) {
  clockid_t clock{};
  timespec time{};
  BATON_CHECK(clock_getcpuclockid(pid, &clock) == 0 && clock_gettime(clock, &time) == 0, "pid={}", pid);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

}  // namespace baton
