#pragma once

#include <optional>
#include <vector>

#include "common/units.h"

/// The time on which most nodes agree, so that one machine's wrong clock does not order or end history.
namespace baton {

/// Returns the local Unix time minus the monotonic time.
int64_t read_local_clock_offset_us();

/// Returns whether the local clock has been stepped by more than 5 s since read_local_clock_offset_us
/// returned `local_offset_us`. Only later readings show whether the other nodes' clocks have been stepped
/// too.
bool has_local_clock_stepped(int64_t local_offset_us);

/// Bounds of a machine's Unix time minus the monotonic time of this process.
struct ClockOffset {
  /// Of a machine whose time is unknown. It agrees with every local time.
  static ClockOffset make_unbounded() { return {.min_us = INT64_MIN / 4, .max_us = INT64_MAX / 4}; }
  /// The machine has read `time_us` between `start_time` and `end_time`. A release that reports no time
  /// gives 0, and the result is then unbounded.
  static ClockOffset from_reading(int64_t time_us, TimePoint start_time, TimePoint end_time);

  /// Returns that machine's present time, or `local_time_us` if the two are about equal.
  [[nodiscard]] int64_t correct_time_us(int64_t local_time_us) const;
  /// Returns `local_time_us` if it is within 5 s of that machine's present time, so that the result is
  /// ordered with clock_timestamp(). Otherwise returns the lower bound of that time, which precedes the
  /// commit's reply.
  [[nodiscard]] int64_t select_transaction_time_us(int64_t local_time_us) const;
  /// Returns whether `other` differs by more than the error of a reading.
  [[nodiscard]] bool differs_from(const ClockOffset& other) const;

  int64_t min_us = 0;
  int64_t max_us = 0;
  /// Of a median: read_local_clock_offset_us() at its computation.
  int64_t local_us = 0;
};

/// The latest reading of a node's clock. It outlasts the node's outage, because it is relative to the
/// monotonic clock.
struct NodeClock {
  /// `reading` is empty after a failed probe. That discards the latest one only after a step of the local
  /// clock, when the monotonic clock may have been suspended.
  void update(std::optional<ClockOffset> reading, int64_t probe_local_offset_us);

  /// Empty if the node has given no reading.
  std::optional<ClockOffset> offset;
  /// read_local_clock_offset_us() at the start of the probe that gave `offset`.
  int64_t local_offset_us = 0;
};

/// Replaces the clocks that get_cluster_time_us follows. Thread-safe.
void set_node_clocks(std::vector<ClockOffset> offsets);

/// Returns the median of those clocks, or nullopt if there are none. Thread-safe.
std::optional<ClockOffset> find_cluster_clock_offset();

/// Returns the local Unix time, unless most of those clocks are ahead of it, or most are behind. Then it
/// returns their median. Thread-safe.
int64_t get_cluster_time_us();

}  // namespace baton
