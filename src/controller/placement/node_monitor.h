#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "node/node.h"

namespace baton::controller {

struct NodeHealth {
  /// Whether the latest probe was answered. A node that was never probed counts as live.
  bool is_live = true;
  /// How long this controller has observed the current value of `is_live`.
  Duration duration{};

  [[nodiscard]] bool is_down_for(Duration timeout) const { return !is_live && duration >= timeout; }
};

/// Probes every registered node over RPC, so liveness causes no etcd traffic. It belongs to the main
/// event loop and lives until the process exits.
class NodeMonitor {
 public:
  explicit NodeMonitor(node::Node& node);

  [[nodiscard]] NodeHealth get_health(const std::string& node_id) const;

 private:
  Task<> probe_node(std::string node_id);

  node::Node& node_;
  absl::flat_hash_map<std::string, NodeHealth> health_by_id_;
};

}  // namespace baton::controller
