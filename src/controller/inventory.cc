#include "controller/inventory.h"

#include <algorithm>
#include <tuple>

#include "common/checksum.h"

namespace baton::controller {

void visit_assignments(const proto::TenantRecord& tenant,
                       absl::FunctionRef<void(const std::string&, bool)> visit) {
  const auto visit_ranked = [&](const auto& node_ids) {
    for (int index = 0; index < node_ids.size(); ++index) visit(node_ids[index], index == 0);
  };
  // A log that is being moved already counts on its target, so that no further move compensates for it.
  for (const auto& keeper :
       tenant.has_keeper_change() ? tenant.keeper_change().target() : tenant.keepers().members()) {
    visit(keeper.id(), false);
  }
  for (const auto& shard : tenant.shards()) visit_ranked(shard.pageservers());
  visit_ranked(tenant.agents());
  for (const std::string& agent_id : tenant.replica_agents()) visit(agent_id, true);
}

Inventory::Inventory(const std::vector<catalog::NodePtr>& nodes,
                     absl::FunctionRef<NodeHealth(const std::string&)> get_health) {
  std::map<std::string, uint64_t> max_capacity_by_role;
  for (const auto& record : nodes) {
    uint64_t& max_capacity = max_capacity_by_role[record->role()];
    max_capacity = std::max(max_capacity, record->capacity_bytes());
  }
  for (const auto& record : nodes) {
    const auto capacity = static_cast<double>(record->capacity_bytes());
    nodes_[record->node().id()] = {
        .node = record->node(),
        .role = record->role(),
        .health = get_health(record->node().id()),
        .is_draining = record->is_draining(),
        .capacity = capacity == 0 ? 1 : capacity / max_capacity_by_role[record->role()]};
  }
}

void Inventory::count_assignments(const proto::TenantRecord& tenant, int sign) {
  visit_assignments(tenant, [&](const std::string& node_id, bool is_first_rank) {
    count_assignment(node_id, is_first_rank, sign);
  });
}

void Inventory::count_ranked_nodes(const NodeIds& node_ids, int sign) {
  for (size_t index = 0; index < node_ids.size(); ++index)
    count_assignment(node_ids[index], index == 0, sign);
}

void Inventory::count_assignment(const std::string& node_id, bool is_first_rank, int sign) {
  const auto usage = nodes_.find(node_id);
  if (usage == nodes_.end()) return;
  usage->second.assignment_count += sign;
  if (is_first_rank) usage->second.first_rank_count += sign;
}

const NodeUsage& Inventory::get_node(const std::string& node_id) const {
  static const NodeUsage unregistered_node{.health = {.is_live = false, .duration = Duration::max()},
                                           .is_draining = true};
  const auto usage = nodes_.find(node_id);
  return usage == nodes_.end() ? unregistered_node : usage->second;
}

size_t Inventory::count_nodes(const std::string& role) const {
  return std::count_if(nodes_.begin(), nodes_.end(), [&](const auto& entry) {
    return entry.second.role == role && !entry.second.is_draining;
  });
}

size_t Inventory::count_in_zone(const NodeIds& node_ids, const std::string& zone) const {
  return std::ranges::count_if(node_ids,
                               [&](const std::string& id) { return get_node(id).node.zone() == zone; });
}

const NodeUsage* Inventory::select_node(const std::string& role, const NodeIds& peers,
                                        const NodeIds& excluded, uint64_t seed) const {
  const NodeUsage* best_node = nullptr;
  std::tuple<bool, size_t, double, uint64_t> best_cost;
  for (const auto& [id, usage] : nodes_) {
    if (usage.role != role || usage.is_draining || std::ranges::count(excluded, id) > 0) continue;
    const std::tuple cost(!usage.health.is_live, count_in_zone(peers, usage.node.zone()),
                          usage.get_utilization(1), compute_crc32c(id) * (seed | 1));
    if (best_node == nullptr || cost < best_cost) {
      best_node = &usage;
      best_cost = cost;
    }
  }
  return best_node;
}

}  // namespace baton::controller
