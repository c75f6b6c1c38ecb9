#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <string>
#include <vector>

#include "controller/placement/host_affinity.h"
#include "controller/placement/node_monitor.h"
#include "controller/placement/tenant_traffic.h"
#include "protocol/catalog.pb.h"

namespace baton::controller {

using NodeIds = std::vector<std::string>;

inline constexpr const char* kKeeper = "keeper";
inline constexpr const char* kPageServer = "pageserver";
inline constexpr const char* kAgent = "agent";

/// Returns the ids of `keepers`, a range of proto::NodeAddress.
NodeIds list_ids(const auto& keepers) {
  NodeIds node_ids;
  for (const proto::NodeAddress& keeper : keepers) node_ids.push_back(keeper.id());
  return node_ids;
}

/// A node keeps an assignment unless its utilization exceeds the receiver's by this factor.
inline constexpr double kImbalanceFactor = 1.1;
/// 2.5% of a node.
inline constexpr int64_t kMaxToleratedLoad = 100;

struct NodeUsage {
  proto::NodeAddress node;
  std::string role;
  size_t host_index = 0;
  NodeHealth health;
  bool is_draining = false;
  /// Relative to the other nodes of the role.
  double capacity = 1;
  /// As registered; 0 if it is unknown.
  uint64_t capacity_bytes = 0;
  /// The weights of its logs, shards, candidacies and replicas. That of a small, idle tenant is 1.
  int64_t load = 0;
  /// The part for which the node is first: as a shard's owner, as the best candidate, or as a primary's
  /// agent.
  int64_t first_rank_load = 0;
  /// The part that is due to traffic.
  int64_t traffic_load = 0;

  /// Returns how much load is disregarded before anything moves away. Rates fluctuate, and a node with little
  /// traffic gains nothing from less.
  [[nodiscard]] int64_t get_tolerated_load() const { return std::min(traffic_load / 3, kMaxToleratedLoad); }
  /// Returns the load per capacity with `added_load`.
  [[nodiscard]] double get_utilization(double added_load) const {
    return (static_cast<double>(load) + added_load) / capacity;
  }
  [[nodiscard]] double get_first_rank_utilization(int64_t added_load) const {
    return static_cast<double>(first_rank_load + added_load) / capacity;
  }
  [[nodiscard]] bool accepts_tenants() const { return health.is_live && !is_draining; }
};

/// Calls `visit(node_id, is_first_rank)` for each assignment of `tenant`.
void visit_assignments(const proto::TenantRecord& tenant,
                       absl::FunctionRef<void(const std::string&, bool)> visit);

/// The registered nodes with their health and load, and the ranking of nodes for a new assignment.
class Inventory {
 public:
  /// An assignment that needs a node.
  struct Demand {
    std::string role;
    int64_t weight = 1;
    /// The other nodes of the group, whose zones are avoided.
    NodeIds peers;
    NodeIds excluded;
    /// The hosts of the tenant's other assignments.
    std::vector<size_t> hosts;
    /// Breaks ties.
    uint64_t seed = 0;
    /// The agents that are too small for the tenant, while a larger one accepts tenants.
    NodeIds avoided;
  };

  Inventory(const std::vector<catalog::NodePtr>& nodes,
            absl::FunctionRef<NodeHealth(const std::string&)> get_health,
            std::shared_ptr<const TrafficMap> traffic = std::make_shared<TrafficMap>());

  /// Adds the assignments of `tenant` to the nodes' loads, or subtracts them with `sign` -1.
  void count_assignments(const proto::TenantRecord& tenant, int sign = 1);

  void update_health(absl::FunctionRef<NodeHealth(const std::string&)> get_health) {
    for (auto& [node_id, usage] : nodes_) usage.health = get_health(node_id);
  }

  [[nodiscard]] const auto& get_nodes() const { return nodes_; }
  /// An unregistered node is reported as draining and permanently down.
  [[nodiscard]] const NodeUsage& get_node(const std::string& node_id) const;
  /// Returns the number of nodes of `role` that are not draining.
  [[nodiscard]] size_t count_nodes(const std::string& role) const;
  /// Returns how many of `node_ids` are in `zone`.
  [[nodiscard]] size_t count_in_zone(const NodeIds& node_ids, const std::string& zone) const;

  /// Returns the weight of one log, shard or candidacy of `tenant`.
  [[nodiscard]] int64_t get_weight(const proto::TenantRecord& tenant, const std::string& role) const;
  /// Returns the agent that runs the primary, or an empty string.
  [[nodiscard]] const std::string& get_primary_agent_id(const proto::TenantRecord& tenant) const;
  /// Returns what a running primary weighs in addition to its candidacy.
  [[nodiscard]] int64_t get_primary_weight(const proto::TenantRecord& tenant) const;

  /// Describes an addition to `peers`. Nodes that are `excluded` but not `peers` are leaving the tenant.
  [[nodiscard]] Demand make_demand(const proto::TenantRecord& tenant, const std::string& role, NodeIds peers,
                                   NodeIds excluded) const;
  /// Returns the best node, or null: neither draining nor excluded, then by preference live, not avoided, in
  /// the zone with the fewest peers, and not slow. Of those that are not overloaded beside the least utilized
  /// one, the greatest affinity wins.
  [[nodiscard]] const NodeUsage* select_node(const Demand& demand) const;
  /// Whether `source`, with `added_load`, should leave the assignment to `target`. A node with a greater
  /// affinity to the tenant's other hosts tolerates more load.
  [[nodiscard]] bool is_overloaded(const Demand& demand, const NodeUsage& source, int64_t added_load,
                                   const NodeUsage& target) const;
  [[nodiscard]] const TenantTraffic& get_traffic(const proto::TenantRecord& tenant) const;

 private:
  void add_load(const std::string& node_id, int64_t load, int64_t traffic_load, bool is_first_rank);
  [[nodiscard]] NodeIds list_small_agents(const proto::TenantRecord& tenant) const;
  [[nodiscard]] int64_t get_wal_weight(const proto::TenantRecord& tenant) const;

  absl::btree_map<std::string, NodeUsage> nodes_;
  HostAffinity affinity_;
  std::shared_ptr<const TrafficMap> traffic_;
  /// The stored bytes that weigh 1; 0 if no page server has registered a capacity.
  double unit_size_bytes_ = 0;
};

}  // namespace baton::controller
