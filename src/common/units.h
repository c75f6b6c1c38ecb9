#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/status.h"

namespace baton {

using namespace std::chrono_literals;

/// Monotonic time. Sans-I/O state machines take a TimePoint argument and never call Clock::now.
using Clock = std::chrono::steady_clock;
using TimePoint = Clock::time_point;
using Duration = Clock::duration;

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;

/// Parses sizes such as "256MB" or "1.5 GiB". As in PostgreSQL, every unit is a power of 1024.
StatusOr<uint64_t> parse_size(std::string_view text);
/// Parses durations such as "500ms", "30 s", "5min" or "7d". Only "0" needs no unit.
StatusOr<Duration> parse_duration(std::string_view text);

inline int64_t to_milliseconds(Duration duration) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(duration).count();
}
inline double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

int64_t get_unix_time_us();

}  // namespace baton
