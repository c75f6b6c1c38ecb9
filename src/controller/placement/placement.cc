#include "controller/placement/placement.h"

#include <algorithm>

namespace baton::controller {
namespace {

/// Returns up to `count` nodes; the first is the live one with the least load of the first rank.
StatusOr<NodeIds> select_nodes(const Inventory& inventory, const proto::TenantRecord& tenant,
                               const std::string& role, size_t count) {
  NodeIds node_ids;
  while (node_ids.size() < count) {
    Inventory::Demand demand = inventory.make_demand(tenant, role, node_ids, node_ids);
    // The settings must fit every initial candidate. Repair adds a smaller one at the last rank.
    std::ranges::copy(demand.avoided, std::back_inserter(demand.excluded));
    const NodeUsage* usage = inventory.select_node(demand);
    if (usage == nullptr) break;
    node_ids.push_back(usage->node.id());
  }
  if (node_ids.empty())
    return make_error(StatusCode::kUnavailable, "no {} is registered that is not draining", role);
  const auto get_rank_cost = [&](const std::string& node_id) {
    const NodeUsage& usage = inventory.get_node(node_id);
    return std::tuple(!usage.health.is_live,
                      usage.get_first_rank_utilization(inventory.get_weight(tenant, role)), node_id);
  };
  std::iter_swap(node_ids.begin(), std::ranges::min_element(node_ids, {}, get_rank_cost));
  return node_ids;
}

}  // namespace

Status place_tenant(Inventory& inventory, uint32_t shard_count, proto::TenantRecord& tenant) {
  ASSIGN_OR_RETURN(const NodeIds agents, select_nodes(inventory, tenant, kAgent, kCandidateAgentCount));
  tenant.mutable_agents()->Assign(agents.begin(), agents.end());
  ASSIGN_OR_RETURN(NodeIds keepers, select_nodes(inventory, tenant, kKeeper, kKeeperCount));
  std::ranges::sort(keepers);
  tenant.mutable_keepers()->set_generation(1);
  for (const std::string& id : keepers)
    *tenant.mutable_keepers()->add_members() = inventory.get_node(id).node;
  // A shard's weight depends on their number.
  for (uint32_t index = 0; index < shard_count; ++index) tenant.add_shards()->set_owner_epoch(1);
  inventory.count_assignments(tenant);

  for (proto::ShardPlacement& shard : *tenant.mutable_shards()) {
    ASSIGN_OR_RETURN(const NodeIds servers, select_nodes(inventory, tenant, kPageServer, kPageServerCount));
    inventory.count_assignments(tenant, -1);
    shard.mutable_pageservers()->Assign(servers.begin(), servers.end());
    inventory.count_assignments(tenant);
  }
  return OkStatus();
}

const NodeUsage* select_replica_agent(const Inventory& inventory, const proto::TenantRecord& tenant) {
  NodeIds peers(tenant.replica_agents().begin(), tenant.replica_agents().end());
  if (const std::string& primary_agent_id = inventory.get_primary_agent_id(tenant); !tenant.agents().empty())
    peers.push_back(primary_agent_id.empty() ? tenant.agents(0) : primary_agent_id);
  NodeIds full_ids;
  for (const auto& [id, usage] : inventory.get_nodes()) {
    if (usage.health.is_full) full_ids.push_back(id);
  }
  NodeIds full_or_peer_ids = full_ids;
  full_or_peer_ids.insert(full_or_peer_ids.end(), peers.begin(), peers.end());
  // Computes of one tenant share an agent only if no other is live and has room.
  for (const NodeIds& excluded : {full_or_peer_ids, full_ids, peers, NodeIds()}) {
    const NodeUsage* usage = inventory.select_node(inventory.make_demand(tenant, kAgent, peers, excluded));
    if (usage != nullptr && usage->health.is_live) return usage;
  }
  return nullptr;
}

Status place_replicas(const Inventory& inventory, uint32_t replica_count, proto::TenantRecord& tenant) {
  while (std::cmp_greater(tenant.replica_agents_size(), replica_count))
    tenant.mutable_replica_agents()->RemoveLast();
  while (std::cmp_less(tenant.replica_agents_size(), replica_count)) {
    const NodeUsage* usage = select_replica_agent(inventory, tenant);
    if (usage == nullptr) return absl::UnavailableError("no agent is available for a replica");
    tenant.add_replica_agents(usage->node.id());
  }
  return OkStatus();
}

}  // namespace baton::controller
