#pragma once

#include <vector>

#include "common/units.h"

/// The time on which most nodes agree, so that one machine's wrong clock does not order or end history.
namespace baton {

/// Bounds of a machine's Unix time minus the monotonic time of this process.
struct ClockOffset {
  /// The machine has read `time_us` between `start_time` and `end_time`.
  static ClockOffset from_reading(int64_t time_us, TimePoint start_time, TimePoint end_time);

  /// Returns that machine's present time, or `local_time_us` if the two are about equal.
  [[nodiscard]] int64_t correct_time_us(int64_t local_time_us) const;

  int64_t min_us = 0;
  int64_t max_us = 0;
};

/// Replaces the clocks that get_cluster_time_us follows. Thread-safe.
void set_node_clocks(std::vector<ClockOffset> offsets);

/// Returns the local Unix time, unless most of those clocks are ahead of it, or most are behind. Then it
/// returns their median. Thread-safe.
int64_t get_cluster_time_us();

}  // namespace baton
