#pragma once

#include <map>

#include "consensus/degradation_policy.h"
#include "node/node.h"
#include "protocol/agent.pb.h"

namespace baton::agent {

/// An idle machine always has lower latencies than a saturated one. Before this machine takes a primary over,
/// it therefore proves that it sustains twice the network traffic of the other, or that its disk is fast.
class CapacityCheck {
 public:
  explicit CapacityCheck(node::Node& node) : node_(node), finished_(node.executor) {}

  /// The primaries of one agent share a result for a few seconds.
  Task<bool> check_capacity(proto::DegradationReport report, consensus::DegradationPolicy::Cause cause,
                            proto::Configuration keepers, Duration own_round_trip);

 private:
  struct Result {
    /// The maximum while the check runs.
    TimePoint expiry = TimePoint::min();
    bool has_capacity = false;
  };

  Task<bool> check_network(proto::DegradationReport report, proto::Configuration keepers,
                           Duration own_round_trip);
  Task<bool> check_disk_speed();

  node::Node& node_;
  std::map<std::pair<std::string, consensus::DegradationPolicy::Cause>, Result> results_;
  AsyncCondition finished_;
};

}  // namespace baton::agent
