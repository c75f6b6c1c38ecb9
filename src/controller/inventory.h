#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "controller/node_monitor.h"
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

struct NodeUsage {
  proto::NodeAddress node;
  std::string role;
  NodeHealth health;
  bool is_draining = false;
  /// Relative to the other nodes of the role.
  double capacity = 1;
  /// Logs, shards, candidacies and replicas.
  int assignment_count = 0;
  /// Those in which the node is first: the shard's owner, or the best candidate for the primary.
  int first_rank_count = 0;

  /// Returns the load per capacity after `change` further assignments.
  [[nodiscard]] double get_utilization(int change) const { return (assignment_count + change) / capacity; }
  [[nodiscard]] bool accepts_tenants() const { return health.is_live && !is_draining; }
};

/// Calls `visit(node_id, is_first_rank)` for each assignment of `tenant`.
void visit_assignments(const proto::TenantRecord& tenant,
                       absl::FunctionRef<void(const std::string&, bool)> visit);

/// The registered nodes with their health and load, and the ranking of nodes for a new assignment.
class Inventory {
 public:
  Inventory(const std::vector<catalog::NodePtr>& nodes,
            absl::FunctionRef<NodeHealth(const std::string&)> get_health);

  /// Adds the assignments of `tenant` to the nodes' loads, or subtracts them with `sign` -1.
  void count_assignments(const proto::TenantRecord& tenant, int sign = 1);

  /// Likewise for one list of nodes, of which the first has the first rank.
  void count_ranked_nodes(const NodeIds& node_ids, int sign);

  /// An unregistered node is reported as draining and permanently down.
  [[nodiscard]] const NodeUsage& get_node(const std::string& node_id) const;
  /// Returns the number of nodes of `role` that are not draining.
  [[nodiscard]] size_t count_nodes(const std::string& role) const;
  /// Returns how many of `node_ids` are in `zone`.
  [[nodiscard]] size_t count_in_zone(const NodeIds& node_ids, const std::string& zone) const;

  /// Returns the best node of `role` to add to `peers`, or null: neither draining nor in `excluded`,
  /// then by preference live, in the zone with the fewest peers, and least utilized. `seed` breaks ties.
  [[nodiscard]] const NodeUsage* select_node(const std::string& role, const NodeIds& peers,
                                             const NodeIds& excluded, uint64_t seed) const;

 private:
  void count_assignment(const std::string& node_id, bool is_first_rank, int sign);

  absl::btree_map<std::string, NodeUsage> nodes_;
};

}  // namespace baton::controller
