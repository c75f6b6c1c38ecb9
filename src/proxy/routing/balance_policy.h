#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/units.h"

namespace baton::proxy {

/// Decides which sessions move between relay loops. Performs no I/O and reads no clock.
///
/// Invariant: a loop's sessions join an earlier loop only if both have had little work for kMergeDelay, so a
/// stall or a swap does not undo a distribution that the load needs.
class BalancePolicy {
 public:
  struct Loop {
    /// Averaged over a few ticks.
    double utilization = 0;
    /// Many sessions waited for the loop during most of its last tick.
    bool is_backlogged = false;
  };
  struct Link {
    size_t loop_index = 0;
    /// Its tenant fills the loops from this index on, modulo their count.
    uint64_t first_loop_index = 0;
    size_t active_session_count = 0;
  };
  struct Transfer {
    size_t link_index = 0;
    size_t target_loop_index = 0;
    size_t session_count = 0;

    bool operator==(const Transfer&) const = default;
  };

  static constexpr Duration kPlanInterval = 50ms;
  /// After a transfer, `is_backlogged` and `utilization` reflect it once these times have passed.
  static constexpr Duration kBacklogDelay = 200ms;
  static constexpr Duration kUtilizationDelay = 400ms;
  static constexpr Duration kMergeDelay = 5s;

  BalancePolicy(size_t loop_count, double max_utilization)
      : histories_(loop_count), max_utilization_(max_utilization) {}

  /// Call it every kPlanInterval. Returns whether to call plan_transfers.
  bool record_load(std::span<const Loop> loops, TimePoint now);
  std::vector<Transfer> plan_transfers(std::span<const Loop> loops, std::span<const Link> links,
                                       TimePoint now);

 private:
  struct History {
    TimePoint transfer_time;
    /// The highest utilization in the current and in the previous period of kMergeDelay.
    double peak_utilization = 0;
    double previous_peak_utilization = 0;
  };

  std::vector<History> histories_;
  const double max_utilization_;
  TimePoint period_end_time_;
  TimePoint next_utilization_check_time_;
};

}  // namespace baton::proxy
