#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "common/cluster_time.h"
#include "node/node.h"

namespace baton::controller {

struct NodeHealth {
  /// Whether the latest probe was answered. A node that was never probed counts as live.
  bool is_live = true;
  /// How long this controller has observed the current value of `is_live`.
  Duration duration{};
  /// How long the node has reported a slow disk; 0 if it does not.
  Duration slow_duration{};
  /// An agent that starts no further compute.
  bool is_full = false;

  [[nodiscard]] bool is_down_for(Duration timeout) const { return !is_live && duration >= timeout; }
  [[nodiscard]] bool is_slow() const { return slow_duration > 0s; }
  [[nodiscard]] bool is_slow_for(Duration timeout) const { return is_live && slow_duration > timeout; }
  [[nodiscard]] bool is_healthy() const { return is_live && !is_slow(); }
};

/// Probes every registered node over RPC, so liveness causes no etcd traffic. It belongs to the main
/// event loop and lives until the process exits.
class NodeMonitor {
 public:
  explicit NodeMonitor(node::Node& node);

  /// Returns the result of the latest probe, which can predate the node's start.
  [[nodiscard]] NodeHealth get_health(const std::string& node_id) const;
  /// Returns false only if a probe fails during this call, or one is outstanding at a silent node.
  Task<bool> check_liveness(std::string node_id);
  /// Calls check_liveness for every node that counts as down.
  Task<> recheck_down_nodes();

  void set_full(const std::string& agent_id, bool is_full) {
    if (const auto entry = observations_.find(agent_id); entry != observations_.end())
      entry->second.health.is_full = is_full;
  }

  /// Whether get_cluster_time_us reflects a probe of every node that was registered at the start.
  [[nodiscard]] bool has_compared_clocks() const { return has_compared_clocks_; }
  /// Returns get_cluster_time_us once has_compared_clocks, which takes at most the timeout of a probe.
  Task<int64_t> read_cluster_time_us();

 private:
  struct Observation {
    NodeHealth health;
    /// When the probe that `health` reflects was sent, and when it ended.
    TimePoint start_time{};
    TimePoint end_time = Clock::now();
    NodeClock clock;

    [[nodiscard]] bool is_silent() const;
  };

  Task<> probe_periodically(std::string node_id);
  Task<> probe_node(std::string node_id);
  Task<> probe_disk(std::string node_id);
  void compare_clocks();

  node::Node& node_;
  TimePoint comparison_time_;
  bool has_compared_clocks_ = false;
  absl::flat_hash_map<std::string, Observation> observations_;
};

}  // namespace baton::controller
