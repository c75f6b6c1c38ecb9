#include "controller/repair/owner_access.h"

#include <map>

#include "controller/repair/moves.h"
#include "protocol/object_access.pb.h"

namespace baton::controller {
namespace {

constexpr Duration kRoundInterval = 1s;
constexpr Duration kRequestTimeout = 2s;
/// A single round can coincide with the start or the end of an outage of the whole bucket.
constexpr int kRequiredRoundCount = 3;

/// Returns the shards with a follower whose owner fails to synchronize with object storage.
Task<std::vector<Group>> list_failing_shards(Cluster* cluster) {
  NodeIds node_ids;
  for (const auto& record : cluster->node.catalog->list_nodes(kPageServer))
    node_ids.push_back(record->node().id());
  const auto lists = co_await cluster->call_live_nodes<proto::FailingShards>(
      node_ids, proto::ListFailingShardsRequest(), kRequestTimeout);
  std::vector<Group> groups;
  for (size_t index = 0; index < lists.size(); ++index) {
    if (!lists[index].ok()) continue;
    for (const proto::FailingShards::Entry& entry : lists[index]->entries()) {
      const catalog::TenantPtr tenant = cluster->node.catalog->find_tenant(TimelineId(entry.timeline()));
      if (!tenant || std::cmp_not_equal(tenant->shards_size(), entry.shard().count())) continue;
      const Group group{tenant, GroupKind::kPageServers, static_cast<int>(entry.shard().index())};
      const NodeIds shard_node_ids = group.get_node_ids();
      if (shard_node_ids.size() >= 2 && shard_node_ids[0] == node_ids[index]) groups.push_back(group);
    }
  }
  co_return groups;
}

struct ProbeHistory {
  bool has_access = false;
  /// The number of consecutive rounds with that result.
  int round_count = 0;
};
/// By node id.
using ProbeHistories = std::map<std::string, ProbeHistory>;

/// Probes the page servers of `groups`, and returns only their histories.
Task<ProbeHistories> probe_pageservers(Cluster* cluster, std::vector<Group> groups, ProbeHistories previous) {
  ProbeHistories histories;
  NodeIds node_ids;
  for (const Group& group : groups) {
    for (const std::string& node_id : group.get_node_ids()) {
      if (histories.emplace(node_id, previous[node_id]).second) node_ids.push_back(node_id);
    }
  }
  const auto replies = co_await cluster->call_live_nodes<proto::Empty>(
      node_ids, proto::ProbeObjectStorageRequest(), kRequestTimeout);
  for (size_t index = 0; index < node_ids.size(); ++index) {
    ProbeHistory& history = histories[node_ids[index]];
    if (history.has_access != replies[index].ok()) history = {.has_access = replies[index].ok()};
    ++history.round_count;
  }
  co_return histories;
}

}  // namespace

Task<> replace_owners_without_object_storage(Cluster* cluster, const LeaderElection* election) {
  ProbeHistories histories;
  while (true) {
    co_await sleep_for(kRoundInterval);
    std::vector<Group> groups;
    if (election->is_leader()) groups = co_await list_failing_shards(cluster);
    histories = co_await probe_pageservers(cluster, groups, std::move(histories));
    for (const Group& group : groups) {
      const NodeIds node_ids = group.get_node_ids();
      const ProbeHistory owner = histories.at(node_ids[0]);
      const ProbeHistory follower = histories.at(node_ids[1]);
      if (owner.has_access || !follower.has_access ||
          std::min(owner.round_count, follower.round_count) < kRequiredRoundCount)
        continue;
      Move move{node_ids, node_ids, fmt::format("{} cannot reach object storage", node_ids[0]),
                /*is_failover=*/true};
      std::swap(move.new_nodes[0], move.new_nodes[1]);
      if (const Status status = co_await execute_move(cluster, group, move); !status.ok())
        spdlog::warn("cannot replace a page server owner without object storage yet: {}", status);
    }
  }
}

}  // namespace baton::controller
