#include "controller/placement/load_monitor.h"

#include <algorithm>

#include "common/page_key.h"
#include "controller/placement/requirement_monitor.h"
#include "protocol/agent.pb.h"
#include "protocol/pageserver.pb.h"

namespace baton::controller {
namespace {

constexpr int kRoundsPerWindow = 30;
/// A tenant's size is measured in one of this many rounds.
constexpr uint64_t kRoundsPerSize = 6;
constexpr Duration kRequestTimeout = 2s;
/// Every node receives each catalog write, so a size is stored only after it has changed by both amounts.
constexpr uint64_t kMinSizeChangeBytes = 32 * kMiB;
constexpr uint64_t kMinSizeChangeDivisor = 8;

Task<> find_refused_replicas(Cluster* cluster, NodeIds full_agent_ids, TrafficMap* traffic_map) {
  const auto lists = co_await cluster->call_live_nodes<proto::ComputeList>(
      full_agent_ids, proto::ListComputesRequest(), kRequestTimeout);
  for (size_t index = 0; index < lists.size(); ++index) {
    if (!lists[index].ok()) continue;
    absl::flat_hash_map<uint64_t, int> replica_counts;
    for (const proto::ComputeInfo& compute : lists[index]->computes())
      replica_counts[compute.timeline()] += compute.is_replica() ? 1 : 0;
    for (const catalog::TenantPtr& tenant : cluster->node.catalog->list_tenants()) {
      if (std::ranges::count(tenant->replica_agents(), full_agent_ids[index]) >
          replica_counts[tenant->timeline()])
        (*traffic_map)[TimelineId(tenant->timeline())].refusing_agent_ids.insert(full_agent_ids[index]);
    }
  }
}

Task<TrafficMap> collect_traffic(Cluster* cluster, Duration window) {
  NodeIds agent_ids;
  for (const auto& record : cluster->node.catalog->list_nodes(kAgent))
    agent_ids.push_back(record->node().id());
  proto::ListTrafficRequest request;
  request.set_window_ms(to_milliseconds(window));
  const auto lists =
      co_await cluster->call_live_nodes<proto::TrafficList>(agent_ids, request, kRequestTimeout);
  TrafficMap traffic_map;
  NodeIds full_agent_ids;
  for (size_t index = 0; index < lists.size(); ++index) {
    if (!lists[index].ok()) continue;
    cluster->monitor.set_full(agent_ids[index], lists[index]->is_full());
    if (lists[index]->is_full()) full_agent_ids.push_back(agent_ids[index]);
    for (const proto::TrafficList::Primary& primary : lists[index]->primaries()) {
      TenantTraffic& traffic = traffic_map[TimelineId(primary.timeline())];
      traffic.wal_bytes_per_second += primary.wal_bytes_per_second();
      traffic.transactions_per_second += primary.transactions_per_second();
      if (!primary.is_running()) continue;
      traffic.primary_agent_id = agent_ids[index];
      const auto previous = cluster->traffic->find(TimelineId(primary.timeline()));
      if (previous != cluster->traffic->end() && previous->second.primary_agent_id == agent_ids[index])
        traffic.primary_duration = previous->second.primary_duration + window / kRoundsPerWindow;
    }
  }
  co_await find_refused_replicas(cluster, std::move(full_agent_ids), &traffic_map);
  co_await find_unsuitable_agents(cluster, agent_ids, &traffic_map);
  co_return traffic_map;
}

Task<Status> store_size(Cluster* cluster, catalog::TenantPtr tenant) {
  CO_ASSIGN_OR_RETURN(const uint64_t size_bytes, co_await fetch_tenant_size_bytes(cluster, tenant));
  const auto [smaller_bytes, larger_bytes] = std::minmax({size_bytes, tenant->size_bytes()});
  if (larger_bytes - smaller_bytes < std::max(kMinSizeChangeBytes, larger_bytes / kMinSizeChangeDivisor))
    co_return OkStatus();
  const auto result = co_await cluster->modify_active_tenant(*tenant, [&](proto::TenantRecord& current) {
    current.set_size_bytes(size_bytes);
    return OkStatus();
  });
  co_return result.status();
}

Task<> store_sizes(Cluster* cluster, uint64_t round) {
  std::vector<Task<Status>> measurements;
  for (const auto& [timeline, traffic] : *cluster->traffic) {
    if (timeline.value % kRoundsPerSize != round % kRoundsPerSize || traffic.wal_bytes_per_second <= 0)
      continue;
    const catalog::TenantPtr tenant = cluster->node.catalog->find_tenant(timeline);
    if (tenant && tenant->state() == proto::TenantRecord::ACTIVE)
      measurements.push_back(store_size(cluster, tenant));
  }
  for (const Status& status : co_await await_all(std::move(measurements))) {
    if (!status.ok()) spdlog::debug("cannot store the size of a tenant: {}", status);
  }
}

}  // namespace

Task<StatusOr<uint64_t>> fetch_tenant_size_bytes(Cluster* cluster, catalog::TenantPtr tenant, Lsn min_lsn) {
  min_lsn = std::max(min_lsn, Lsn(tenant->start_lsn()));
  proto::GetDatabaseSizeRequest request;
  request.set_timeline(tenant->timeline());
  request.mutable_shard()->set_count(tenant->shards_size());
  request.mutable_position()->set_request_lsn(min_lsn.value);
  request.mutable_position()->set_not_modified_since(min_lsn.value);
  const std::string& owner_id = tenant->shards(0).pageservers(0);
  if (!cluster->is_live(owner_id))
    co_return make_error(StatusCode::kUnavailable, "{} is unreachable", owner_id);
  CO_ASSIGN_OR_RETURN(const auto size,
                      co_await cluster->call_node<proto::DatabaseSize>(owner_id, request, kRequestTimeout));
  co_return size.block_count() * kPageSize;
}

Task<> monitor_load(Cluster* cluster, const LeaderElection* election, Duration window) {
  for (uint64_t round = 0;; ++round) {
    co_await sleep_for(window / kRoundsPerWindow);
    cluster->traffic = std::make_shared<const TrafficMap>(co_await collect_traffic(cluster, window));
    if (election->is_leader()) co_await store_sizes(cluster, round);
  }
}

}  // namespace baton::controller
