#include "controller/repair/repair_planner.h"

#include <algorithm>

#include "catalog/upgrade_agent.h"
#include "catalog/zone_spread.h"
#include "controller/placement/placement.h"

namespace baton::controller {
namespace {

struct GroupPolicy {
  const char* role;
  size_t node_count;
  const char* description;
};

GroupPolicy get_policy(GroupKind kind) {
  if (kind == GroupKind::kKeepers) return {kKeeper, kKeeperCount, "keepers"};
  if (kind == GroupKind::kPageServers) return {kPageServer, kPageServerCount, "page servers"};
  return kind == GroupKind::kAgents ? GroupPolicy{kAgent, kCandidateAgentCount, "candidate agents"}
                                    : GroupPolicy{kAgent, 0, "replica agents"};
}

size_t count_required_nodes(GroupKind kind, size_t node_count) {
  return kind == GroupKind::kKeepers ? node_count / 2 + 1 : 1;
}

NodeIds remove_node(NodeIds node_ids, const std::string& node_id) {
  std::erase(node_ids, node_id);
  return node_ids;
}

NodeIds append_node(NodeIds node_ids, const NodeUsage& usage) {
  node_ids.push_back(usage.node.id());
  return node_ids;
}

class GroupPlanner {
 public:
  GroupPlanner(const Group& group, const Inventory& inventory, const RepairOptions& options)
      : group_(group), inventory_(inventory), options_(options), nodes_(group.get_node_ids()) {}

  [[nodiscard]] std::optional<Move> plan_repair() const {
    if (group_.kind == GroupKind::kReplicaAgents) return plan_replica_replacement();
    if (auto move = plan_owner_failover()) return move;
    if (auto move = plan_address_update()) return move;
    // A membership change needs a quorum of the old keepers.
    if (group_.kind == GroupKind::kKeepers && count_tolerated_failures(group_, inventory_) < 0)
      return std::nullopt;
    if (auto move = plan_upgrade_candidacy()) return move;
    if (auto move = plan_replacement()) return move;
    if (auto move = plan_unsuitable_replacement()) return move;
    if (auto move = plan_last_resort_candidacy()) return move;
    if (nodes_.size() < get_policy(group_.kind).node_count) {
      if (const NodeUsage* spare = select_spare(nodes_))
        return Move{nodes_, append_node(nodes_, *spare), spare->node.id() + " is available"};
    }
    if (auto move = plan_zone_spreading()) return move;
    if (auto move = plan_slow_owner_exchange()) return move;
    return plan_slow_replacement();
  }

  [[nodiscard]] std::optional<Move> plan_balancing() const {
    if (!std::ranges::all_of(nodes_, [&](const std::string& id) { return get_node(id).accepts_tenants(); })) {
      return std::nullopt;
    }
    if (group_.kind == GroupKind::kReplicaAgents) return plan_replica_spreading();
    if (!get_upgrade_agent_id().empty()) return std::nullopt;
    for (const std::string& node_id : nodes_) {
      if (auto move = plan_relief(get_node(node_id))) return move;
    }
    return plan_rank_exchange();
  }

 private:
  [[nodiscard]] const NodeUsage& get_node(const std::string& node_id) const {
    return inventory_.get_node(node_id);
  }

  [[nodiscard]] bool is_unsuitable(const std::string& node_id) const {
    return inventory_.get_traffic(*group_.tenant).unsuitable_agent_ids.contains(node_id);
  }

  [[nodiscard]] std::string get_upgrade_agent_id() const {
    return group_.kind == GroupKind::kAgents ? catalog::get_upgrade_agent_id(*group_.tenant) : "";
  }

  [[nodiscard]] std::string describe_defect(const std::string& node_id) const {
    if (get_node(node_id).is_draining) return node_id + " is draining";
    return node_id + (is_unsuitable(node_id) ? " does not meet the tenant's requirements" : " is down");
  }

  [[nodiscard]] Inventory::Demand make_demand(const NodeIds& peers) const {
    return inventory_.make_demand(*group_.tenant, get_policy(group_.kind).role, peers, nodes_);
  }

  [[nodiscard]] const NodeUsage* select_spare(const NodeIds& peers) const {
    return select_spare(make_demand(peers));
  }

  [[nodiscard]] const NodeUsage* select_spare(const Inventory::Demand& demand) const {
    const NodeUsage* spare = inventory_.select_node(demand);
    return spare != nullptr && spare->health.is_live ? spare : nullptr;
  }

  [[nodiscard]] NodeIds order_live_first(NodeIds node_ids) const {
    std::ranges::stable_partition(node_ids,
                                  [&](const std::string& id) { return get_node(id).health.is_live; });
    return node_ids;
  }

  [[nodiscard]] std::optional<Move> plan_owner_failover() const {
    if (group_.kind != GroupKind::kPageServers ||
        !get_node(nodes_.front()).health.is_down_for(options_.failover_timeout))
      return std::nullopt;
    const NodeIds new_nodes = order_live_first(nodes_);
    if (new_nodes == nodes_) return std::nullopt;
    return Move{nodes_, new_nodes, nodes_.front() + " is down", /*is_failover=*/true};
  }

  [[nodiscard]] std::optional<Move> plan_replacement() const {
    // Page servers and agents hold no state that their replacement would need.
    const bool is_stateless = group_.kind != GroupKind::kKeepers;
    const bool is_failover = is_stateless && std::ranges::all_of(nodes_, [&](const std::string& id) {
                               return get_node(id).health.is_down_for(options_.failover_timeout);
                             });
    const NodeIds candidates = order_live_first(nodes_);
    const auto leaving = std::find_if(candidates.rbegin(), candidates.rend(), [&](const std::string& id) {
      return is_failover || get_node(id).is_draining ||
             get_node(id).health.is_down_for(options_.dead_timeout);
    });
    if (leaving == candidates.rend()) return std::nullopt;

    NodeIds new_nodes = remove_node(nodes_, *leaving);
    if (const NodeUsage* spare = select_spare(new_nodes)) {
      new_nodes = append_node(new_nodes, *spare);
    } else if (!is_stateless || !get_node(*leaving).is_draining ||
               std::ranges::none_of(new_nodes, [&](const std::string& id) {
                 return get_node(id).accepts_tenants() && !is_unsuitable(id);
               })) {
      return std::nullopt;
    }
    return Move{nodes_, order_live_first(new_nodes), describe_defect(*leaving), is_failover};
  }

  [[nodiscard]] std::optional<Move> plan_unsuitable_replacement() const {
    const auto leaving =
        std::ranges::find_if(nodes_, [&](const std::string& id) { return is_unsuitable(id); });
    // During an upgrade, the agents' reports may concern the previous fingerprints.
    if (leaving == nodes_.end() || !get_upgrade_agent_id().empty()) return std::nullopt;
    const NodeIds peers = remove_node(nodes_, *leaving);
    const NodeUsage* spare = select_spare(peers);
    if (spare == nullptr) return std::nullopt;
    return Move{nodes_, append_node(peers, *spare), describe_defect(*leaving), /*is_failover=*/true};
  }

  /// A draining agent becomes a candidate again if no other agent can run the tenant.
  [[nodiscard]] std::optional<Move> plan_last_resort_candidacy() const {
    const auto is_unusable = [&](const std::string& id) {
      return get_node(id).health.is_down_for(options_.failover_timeout) || is_unsuitable(id);
    };
    if (group_.kind != GroupKind::kAgents || !get_upgrade_agent_id().empty() ||
        !std::ranges::all_of(nodes_, is_unusable) || select_spare(nodes_) != nullptr)
      return std::nullopt;
    for (const auto& [id, usage] : inventory_.get_nodes()) {
      if (usage.role != kAgent || !usage.is_draining || !usage.health.is_live || is_unsuitable(id)) continue;
      NodeIds new_nodes = nodes_;
      new_nodes.insert(new_nodes.begin(), id);
      new_nodes.resize(std::min(new_nodes.size(), kCandidateAgentCount));
      return Move{nodes_, new_nodes, "no other agent can run the tenant", /*is_failover=*/true};
    }
    return std::nullopt;
  }

  [[nodiscard]] std::optional<Move> plan_slow_owner_exchange() const {
    if (group_.kind != GroupKind::kPageServers || !get_node(nodes_.back()).health.is_healthy() ||
        !get_node(nodes_.front()).health.is_slow_for(options_.failover_timeout))
      return std::nullopt;
    return Move{.old_nodes = nodes_,
                .new_nodes = {nodes_.rbegin(), nodes_.rend()},
                .reason = nodes_.front() + " has a slow disk",
                .is_optional = true};
  }

  /// A slow node still serves, so it is replaced only by a healthy one, and never at the cost of a zone.
  [[nodiscard]] std::optional<Move> plan_slow_replacement() const {
    for (const std::string& node_id : nodes_) {
      const NodeUsage& leaving = get_node(node_id);
      if (!leaving.health.is_slow_for(options_.dead_timeout)) continue;
      const NodeIds peers = remove_node(nodes_, node_id);
      const NodeUsage* spare = select_spare(peers);
      if (spare == nullptr || spare->health.is_slow() ||
          (find_critical_zone(append_node(peers, *spare)) && !find_critical_zone(nodes_)))
        continue;
      return Move{nodes_, order_live_first(append_node(peers, *spare)), node_id + " has a slow disk"};
    }
    return std::nullopt;
  }

  [[nodiscard]] std::optional<Move> plan_upgrade_candidacy() const {
    const std::string agent_id = get_upgrade_agent_id();
    const NodeUsage& agent = get_node(agent_id);
    if (agent.role != kAgent || !agent.accepts_tenants() || std::ranges::count(nodes_, agent_id) > 0)
      return std::nullopt;
    NodeIds new_nodes = nodes_;
    new_nodes.insert(new_nodes.begin(), agent_id);
    new_nodes.resize(std::min(new_nodes.size(), kCandidateAgentCount));
    return Move{nodes_, new_nodes, fmt::format("{}={}", environment::kUpgradeAgentParameter, agent_id),
                /*is_failover=*/true};
  }

  [[nodiscard]] std::optional<std::string> find_critical_zone(const NodeIds& node_ids) const {
    std::vector<std::string> zones;
    zones.reserve(node_ids.size());
    for (const std::string& node_id : node_ids) zones.push_back(get_node(node_id).node.zone());
    return catalog::find_critical_zone(zones, count_required_nodes(group_.kind, node_ids.size()));
  }

  /// Whether no zone is critical for `node_ids`, at the latest after the replacement of their first node.
  [[nodiscard]] bool can_finish_zone_spreading(const NodeIds& node_ids) const {
    if (!find_critical_zone(node_ids)) return true;
    const NodeIds peers = remove_node(node_ids, node_ids.front());
    const NodeUsage* spare = select_spare(peers);
    return spare != nullptr && !find_critical_zone(append_node(peers, *spare));
  }

  /// Replaces one node if the loss of its zone would stop the tenant. Three keepers in one zone need two
  /// moves.
  [[nodiscard]] std::optional<Move> plan_zone_spreading() const {
    const std::optional<std::string> zone = find_critical_zone(nodes_);
    if (!zone) return std::nullopt;
    const auto leaving = std::find_if(nodes_.rbegin(), nodes_.rend(), [&](const std::string& id) {
      return get_node(id).node.zone() == *zone && id != inventory_.get_primary_agent_id(*group_.tenant);
    });
    if (leaving == nodes_.rend()) return std::nullopt;
    const NodeIds peers = remove_node(nodes_, *leaving);
    if (!std::ranges::all_of(peers, [&](const std::string& id) { return get_node(id).health.is_live; }))
      return std::nullopt;
    const NodeUsage* spare = select_spare(peers);
    if (spare == nullptr || spare->health.duration < options_.failover_timeout ||
        !can_finish_zone_spreading(append_node(peers, *spare)))
      return std::nullopt;
    return Move{nodes_, append_node(peers, *spare), "they depend on zone " + *zone};
  }

  [[nodiscard]] bool is_replica_refused(size_t index) const {
    return get_node(nodes_[index]).health.is_full &&
           inventory_.get_traffic(*group_.tenant).refusing_agent_ids.contains(nodes_[index]);
  }

  [[nodiscard]] std::optional<Move> plan_replica_replacement() const {
    for (size_t index = 0; index < nodes_.size(); ++index) {
      const NodeUsage& agent = get_node(nodes_[index]);
      const bool must_leave = agent.is_draining || is_unsuitable(nodes_[index]) ||
                              agent.health.is_down_for(options_.failover_timeout);
      if (!must_leave && !is_replica_refused(index)) continue;
      const NodeUsage* spare = select_replica_agent(inventory_, *group_.tenant);
      if (spare == nullptr) break;
      if (!must_leave && spare->health.is_full) continue;
      Move move{nodes_, nodes_, must_leave ? describe_defect(nodes_[index]) : nodes_[index] + " is full",
                /*is_failover=*/true};
      move.new_nodes[index] = spare->node.id();
      return move;
    }
    return std::nullopt;
  }

  /// Moves a replica that shares its agent with another, or with a primary that has stayed there.
  [[nodiscard]] std::optional<Move> plan_replica_spreading() const {
    const TenantTraffic& traffic = inventory_.get_traffic(*group_.tenant);
    NodeIds peers = nodes_;
    if (traffic.primary_duration >= options_.balance_delay && !traffic.primary_agent_id.empty())
      peers.push_back(traffic.primary_agent_id);
    const auto find_shared = [&] {
      return std::ranges::find_if(nodes_,
                                  [&](const std::string& id) { return std::ranges::count(peers, id) > 1; });
    };
    if (find_shared() == nodes_.end()) return std::nullopt;
    // Without an agent for each compute, the replicas at least get different ones.
    if (select_spare(peers) == nullptr) peers = nodes_;
    const auto shared = find_shared();
    const NodeUsage* spare = shared == nodes_.end() ? nullptr : select_spare(peers);
    if (spare == nullptr || spare->health.is_full || spare->health.duration < options_.balance_delay)
      return std::nullopt;
    Move move{.old_nodes = nodes_,
              .new_nodes = nodes_,
              .reason = *shared + " runs several of its computes",
              .is_optional = true};
    move.new_nodes[shared - nodes_.begin()] = spare->node.id();
    return move;
  }

  /// Unlike the other groups, a configuration holds addresses.
  [[nodiscard]] std::optional<Move> plan_address_update() const {
    if (group_.kind != GroupKind::kKeepers) return std::nullopt;
    for (const proto::NodeAddress& member : group_.tenant->keepers().members()) {
      const NodeUsage& keeper = get_node(member.id());
      if (keeper.health.is_live && keeper.node.address() != member.address()) {
        return Move{nodes_, nodes_, member.id() + " has a new address", /*is_failover=*/true};
      }
    }
    return std::nullopt;
  }

  [[nodiscard]] std::optional<Move> plan_relief(const NodeUsage& source) const {
    const NodeIds peers = remove_node(nodes_, source.node.id());
    Inventory::Demand demand = make_demand(peers);
    const bool is_swap = source.node.id() == inventory_.get_primary_agent_id(*group_.tenant);
    if (is_swap) {
      const int64_t primary_weight = inventory_.get_primary_weight(*group_.tenant);
      if (!options_.balances_primaries || primary_weight == 0) return std::nullopt;
      demand.weight += primary_weight;
    }
    const NodeUsage* spare = select_spare(demand);
    if (spare == nullptr || spare->health.is_slow() || spare->health.duration < options_.balance_delay)
      return std::nullopt;
    const size_t old_zone_count = inventory_.count_in_zone(peers, source.node.zone());
    const size_t new_zone_count = inventory_.count_in_zone(peers, spare->node.zone());
    if (new_zone_count > old_zone_count ||
        (new_zone_count == old_zone_count && !inventory_.is_overloaded(demand, source, 0, *spare)))
      return std::nullopt;
    Move move{
        .old_nodes = nodes_,
        .new_nodes = append_node(peers, *spare),
        .reason = source.node.id() + (new_zone_count < old_zone_count ? " shares a zone" : " has more load"),
        .is_optional = true,
        .is_swap = is_swap};
    if (is_swap) std::swap(move.new_nodes.front(), move.new_nodes.back());
    return move;
  }

  [[nodiscard]] std::optional<Move> plan_rank_exchange() const {
    if (group_.kind == GroupKind::kKeepers) return std::nullopt;
    // A running primary would stay, and URLs would then begin with a proxy on another host.
    if (nodes_.front() == inventory_.get_primary_agent_id(*group_.tenant)) return std::nullopt;
    const NodeUsage& first = get_node(nodes_.front());
    const int64_t weight = inventory_.get_weight(*group_.tenant, first.role);
    for (size_t index = 1; index < nodes_.size(); ++index) {
      const NodeUsage& other = get_node(nodes_[index]);
      if (other.health.is_slow() || other.health.duration < options_.balance_delay ||
          first.get_first_rank_utilization(-first.get_tolerated_load()) <=
              kImbalanceFactor * other.get_first_rank_utilization(weight)) {
        continue;
      }
      Move move{.old_nodes = nodes_,
                .new_nodes = nodes_,
                .reason = nodes_.front() + " has more load of the first rank",
                .is_optional = true};
      std::swap(move.new_nodes.front(), move.new_nodes[index]);
      return move;
    }
    return std::nullopt;
  }

  const Group& group_;
  const Inventory& inventory_;
  const RepairOptions& options_;
  const NodeIds nodes_;
};

}  // namespace

NodeIds Group::get_node_ids() const {
  if (kind == GroupKind::kKeepers) return list_ids(tenant->keepers().members());
  if (kind == GroupKind::kPageServers) {
    return {tenant->shards(shard_index).pageservers().begin(),
            tenant->shards(shard_index).pageservers().end()};
  }
  const auto& agents = kind == GroupKind::kAgents ? tenant->agents() : tenant->replica_agents();
  return {agents.begin(), agents.end()};
}

google::protobuf::RepeatedPtrField<std::string>& Group::get_stateless_nodes(
    proto::TenantRecord& record) const {
  if (kind == GroupKind::kPageServers) return *record.mutable_shards(shard_index)->mutable_pageservers();
  return kind == GroupKind::kAgents ? *record.mutable_agents() : *record.mutable_replica_agents();
}

std::string Group::get_description() const {
  const std::string shard = kind == GroupKind::kPageServers ? fmt::format(" of shard {}", shard_index) : "";
  return fmt::format("{}{} of tenant {}", get_policy(kind).description, shard, tenant->name());
}

std::vector<Group> list_groups(const catalog::TenantPtr& tenant) {
  std::vector<Group> groups = {{tenant, GroupKind::kKeepers}, {tenant, GroupKind::kAgents}};
  if (!tenant->replica_agents().empty()) groups.push_back({tenant, GroupKind::kReplicaAgents});
  for (int index = 0; index < tenant->shards_size(); ++index)
    groups.push_back({tenant, GroupKind::kPageServers, index});
  return groups;
}

proto::TenantRecord preview_move(const Group& group, const Move& move, const Inventory& inventory) {
  proto::TenantRecord tenant = *group.tenant;
  if (group.kind != GroupKind::kKeepers) {
    group.get_stateless_nodes(tenant).Assign(move.new_nodes.begin(), move.new_nodes.end());
    return tenant;
  }
  tenant.mutable_keepers()->clear_members();
  for (const std::string& id : move.new_nodes)
    *tenant.mutable_keepers()->add_members() = inventory.get_node(id).node;
  return tenant;
}

std::optional<Move> plan_repair(const Group& group, const Inventory& inventory,
                                const RepairOptions& options) {
  return GroupPlanner(group, inventory, options).plan_repair();
}

std::optional<Move> plan_balancing(const Group& group, const Inventory& inventory,
                                   const RepairOptions& options) {
  return GroupPlanner(group, inventory, options).plan_balancing();
}

int count_tolerated_failures(const Group& group, const Inventory& inventory) {
  const NodeIds node_ids = group.get_node_ids();
  const auto live_count = std::ranges::count_if(
      node_ids, [&](const std::string& id) { return inventory.get_node(id).health.is_live; });
  return static_cast<int>(live_count) - static_cast<int>(count_required_nodes(group.kind, node_ids.size()));
}

}  // namespace baton::controller
