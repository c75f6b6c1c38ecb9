#include "controller/placement/inventory.h"

#include <algorithm>
#include <tuple>

#include "catalog/tenant_size.h"
#include "common/address.h"
#include "common/checksum.h"

namespace baton::controller {
namespace {

/// The weight of a whole node: of the largest page server's disk, or of each of the following rates.
constexpr double kNodeWeight = 4000;
constexpr double kNodeWalBytesPerSecond = 256 * kMiB;
constexpr double kNodeTransactionsPerSecond = 100'000;
/// What a node with the greatest advantage in affinity tolerates, beyond kImbalanceFactor.
constexpr double kAffinityImbalance = 0.15;
constexpr double kAffinityLoad = 2;

/// A tenant's superuser can forge its rates, so none weighs more than a node.
int64_t get_rate_weight(double rate, double node_rate) {
  return rate > 0 ? static_cast<int64_t>(std::min(rate / node_rate, 1.0) * kNodeWeight) : 0;
}

void add_host(std::vector<size_t>& hosts, const NodeUsage& usage) {
  if (!usage.role.empty() && std::ranges::count(hosts, usage.host_index) == 0)
    hosts.push_back(usage.host_index);
}

}  // namespace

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
                     absl::FunctionRef<NodeHealth(const std::string&)> get_health,
                     std::shared_ptr<const TrafficMap> traffic)
    : traffic_(std::move(traffic)) {
  std::map<std::string, uint64_t> max_capacity_by_role;
  for (const auto& record : nodes) {
    uint64_t& max_capacity = max_capacity_by_role[record->role()];
    max_capacity = std::max(max_capacity, record->capacity_bytes());
  }
  unit_size_bytes_ = static_cast<double>(max_capacity_by_role[kPageServer]) / kNodeWeight;
  std::map<std::string, size_t> host_indexes;
  for (const auto& record : nodes) {
    const auto capacity = static_cast<double>(record->capacity_bytes());
    const std::string host = parse_address(record->node().address()).value_or(HostPort()).host;
    nodes_[record->node().id()] = {
        .node = record->node(),
        .role = record->role(),
        .host_index = host_indexes.emplace(host, host_indexes.size()).first->second,
        .health = get_health(record->node().id()),
        .is_draining = record->is_draining(),
        .capacity = capacity == 0 ? 1 : capacity / max_capacity_by_role[record->role()],
        .capacity_bytes = record->capacity_bytes()};
  }
  affinity_ = HostAffinity(host_indexes.size());
}

void Inventory::count_assignments(const proto::TenantRecord& tenant, int sign) {
  std::vector<size_t> hosts;
  visit_assignments(tenant, [&](const std::string& node_id, bool is_first_rank) {
    const NodeUsage& usage = get_node(node_id);
    const int64_t traffic_weight = usage.role == kAgent ? 0 : get_wal_weight(tenant);
    add_load(node_id, sign * get_weight(tenant, usage.role), sign * traffic_weight, is_first_rank);
    add_host(hosts, usage);
  });
  affinity_.count_tenant(hosts, sign);
  const int64_t primary_load = sign * get_primary_weight(tenant);
  add_load(get_primary_agent_id(tenant), primary_load, primary_load, /*is_first_rank=*/true);
}

void Inventory::add_load(const std::string& node_id, int64_t load, int64_t traffic_load, bool is_first_rank) {
  const auto usage = nodes_.find(node_id);
  if (usage == nodes_.end()) return;
  usage->second.load += load;
  usage->second.traffic_load += traffic_load;
  if (is_first_rank) usage->second.first_rank_load += load;
}

const TenantTraffic& Inventory::get_traffic(const proto::TenantRecord& tenant) const {
  static const TenantTraffic no_traffic;
  const auto traffic = traffic_->find(TimelineId(tenant.timeline()));
  return traffic == traffic_->end() ? no_traffic : traffic->second;
}

int64_t Inventory::get_wal_weight(const proto::TenantRecord& tenant) const {
  return get_rate_weight(get_traffic(tenant).wal_bytes_per_second, kNodeWalBytesPerSecond);
}

int64_t Inventory::get_weight(const proto::TenantRecord& tenant, const std::string& role) const {
  if (role == kAgent) return 1;
  // Every shard reads the whole log.
  const int64_t weight = 1 + get_wal_weight(tenant);
  if (role != kPageServer || unit_size_bytes_ == 0) return weight;
  return weight + static_cast<int64_t>(static_cast<double>(tenant.size_bytes()) / tenant.shards_size() /
                                       unit_size_bytes_);
}

const std::string& Inventory::get_primary_agent_id(const proto::TenantRecord& tenant) const {
  const std::string& agent_id = get_traffic(tenant).primary_agent_id;
  const bool is_leaving = !agent_id.empty() && std::ranges::count(tenant.agents(), agent_id) == 0;
  return is_leaving && !tenant.agents().empty() ? tenant.agents(0) : agent_id;
}

int64_t Inventory::get_primary_weight(const proto::TenantRecord& tenant) const {
  return get_rate_weight(get_traffic(tenant).transactions_per_second, kNodeTransactionsPerSecond);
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

NodeIds Inventory::list_small_agents(const proto::TenantRecord& tenant) const {
  if (!tenant.settings().contains("shared_buffers")) return {};
  // With default capacities, this exceeds the whole shared memory.
  const uint64_t shared_bytes = catalog::find_buffers_bytes(tenant).value_or(0) / 8 * 9 + 64 * kMiB;
  NodeIds small_ids;
  bool has_larger_agent = false;
  for (const auto& [id, usage] : nodes_) {
    if (usage.role != kAgent) continue;
    if (usage.capacity_bytes != 0 && usage.capacity_bytes < shared_bytes) {
      small_ids.push_back(id);
    } else {
      has_larger_agent |= usage.accepts_tenants() && !get_traffic(tenant).unsuitable_agent_ids.contains(id);
    }
  }
  return has_larger_agent ? small_ids : NodeIds();
}

Inventory::Demand Inventory::make_demand(const proto::TenantRecord& tenant, const std::string& role,
                                         NodeIds peers, NodeIds excluded) const {
  std::vector<size_t> hosts;
  // Shards exist to spread a tenant.
  if (role != kPageServer || tenant.shards_size() == 1) {
    for (const std::string& node_id : peers) add_host(hosts, get_node(node_id));
    visit_assignments(tenant, [&](const std::string& node_id, bool) {
      if (std::ranges::count(excluded, node_id) == 0) add_host(hosts, get_node(node_id));
    });
  }
  const std::set<std::string>& unsuitable_ids = get_traffic(tenant).unsuitable_agent_ids;
  excluded.insert(excluded.end(), unsuitable_ids.begin(), unsuitable_ids.end());
  return {role,
          get_weight(tenant, role),
          std::move(peers),
          std::move(excluded),
          std::move(hosts),
          tenant.timeline(),
          role == kAgent ? list_small_agents(tenant) : NodeIds()};
}

const NodeUsage* Inventory::select_node(const Demand& demand) const {
  std::vector<const NodeUsage*> candidates;
  std::vector<std::string> peer_zones;
  peer_zones.reserve(demand.peers.size());
  for (const std::string& node_id : demand.peers) peer_zones.push_back(get_node(node_id).node.zone());
  std::tuple best_class(true, true, SIZE_MAX, true);
  for (const auto& [id, usage] : nodes_) {
    if (usage.role != demand.role || usage.is_draining || std::ranges::count(demand.excluded, id) > 0)
      continue;
    const std::tuple node_class(!usage.health.is_live, std::ranges::count(demand.avoided, id) > 0,
                                static_cast<size_t>(std::ranges::count(peer_zones, usage.node.zone())),
                                usage.health.is_slow());
    if (node_class < best_class) candidates.clear();
    best_class = std::min(best_class, node_class);
    if (node_class == best_class) candidates.push_back(&usage);
  }
  if (candidates.empty()) return nullptr;
  const auto get_load_cost = [&](const NodeUsage* usage) {
    return std::pair(usage->get_utilization(static_cast<double>(demand.weight)),
                     compute_crc32c(usage->node.id()) * (demand.seed | 1));
  };
  const NodeUsage* least_utilized = *std::ranges::min_element(candidates, {}, get_load_cost);
  return *std::ranges::min_element(candidates, {}, [&](const NodeUsage* usage) {
    return std::tuple(is_overloaded(demand, *usage, demand.weight, *least_utilized),
                      -affinity_.get_affinity(usage->host_index, demand.hosts), get_load_cost(usage));
  });
}

bool Inventory::is_overloaded(const Demand& demand, const NodeUsage& source, int64_t added_load,
                              const NodeUsage& target) const {
  const double advantage = std::clamp(affinity_.get_affinity(source.host_index, demand.hosts) -
                                          affinity_.get_affinity(target.host_index, demand.hosts),
                                      0.0, 1.0);
  return source.get_utilization(static_cast<double>(added_load - source.get_tolerated_load())) >
         (kImbalanceFactor + advantage * kAffinityImbalance) *
             target.get_utilization(static_cast<double>(demand.weight) + advantage * kAffinityLoad);
}

}  // namespace baton::controller
