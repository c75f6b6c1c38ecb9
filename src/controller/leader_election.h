#pragma once

#include "controller/cluster.h"

namespace baton::controller {

/// Selects the one controller that repairs. The leader rewrites a key in etcd every second, and another
/// takes over once it has seen that key unchanged for 4 s; a sole controller writes nothing. Two leaders
/// can overlap, which is safe: every repair step is a compare-and-swap.
class LeaderElection {
 public:
  explicit LeaderElection(Cluster& cluster);

  [[nodiscard]] bool is_leader() const { return Clock::now() < leadership_end_time_; }

 private:
  Task<> run_election();
  /// Returns whether this controller has renewed or taken the leadership.
  Task<StatusOr<bool>> attempt_leadership();

  Cluster& cluster_;
  int64_t observed_revision_ = 0;
  TimePoint observation_time_;
  TimePoint leadership_end_time_ = TimePoint::min();
};

}  // namespace baton::controller
