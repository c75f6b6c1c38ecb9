#pragma once

#include <cstdint>
#include <optional>

#include "common/units.h"

namespace baton::compute {

/// Decides when a primary may rely on the replica xmin that the keepers relay. Keepers have it only in
/// memory, so one that has just restarted or resumed reports too few replicas. An xmin has an epoch, and 0
/// means none.
class XminFilter {
 public:
  /// A running replica reports to every keeper twice within this time.
  static constexpr Duration kGracePeriod = 2s;

  /// Call it while no quorum of keepers is attached. A new filter is in this state.
  void handle_quorum_loss() { complete_time_.reset(); }

  /// Returns the xmin to apply, or nullopt while nothing is known in this term.
  std::optional<uint64_t> select_xmin(uint64_t reported_xmin, TimePoint now);

 private:
  std::optional<uint64_t> xmin_;
  /// From then on, the attached keepers have heard from every running replica.
  std::optional<TimePoint> complete_time_;
  /// The time of the first of the consecutive reports without an xmin.
  std::optional<TimePoint> absence_start_time_;
};

}  // namespace baton::compute
