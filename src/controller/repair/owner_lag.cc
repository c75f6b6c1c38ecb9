#include "controller/repair/owner_lag.h"

#include <algorithm>
#include <deque>
#include <map>

#include "controller/repair/moves.h"
#include "protocol/pageserver.pb.h"

namespace baton::controller {
namespace {

constexpr Duration kRoundInterval = 1s;
constexpr Duration kRequestTimeout = 2s;
/// An owner lags if it is kMinLagBytes behind the position that its follower had this many rounds ago.
constexpr size_t kLagRoundCount = 5;
constexpr uint64_t kMinLagBytes = 16 * kMiB;
/// It also lags if it is this far behind in every round, because throttled writers keep it within 64 MiB.
constexpr uint64_t kMinSustainedLagBytes = 32 * kMiB;
/// A change of the owner cancels its running compaction steps.
constexpr Duration kMinChangeInterval = 60s;

/// Timeline, shard count and shard index.
using ShardName = std::tuple<uint64_t, uint32_t, uint32_t>;
/// Ingested positions by node id.
using Positions = std::map<std::string, Lsn>;

struct ShardHistory {
  std::deque<Positions> rounds;
  TimePoint next_change_time;
};

Task<std::map<ShardName, Positions>> collect_positions(Cluster* cluster) {
  NodeIds node_ids;
  for (const auto& record : cluster->node.catalog->list_nodes(kPageServer))
    node_ids.push_back(record->node().id());
  const auto lists = co_await cluster->call_live_nodes<proto::IngestPositions>(
      node_ids, proto::ListIngestPositionsRequest(), kRequestTimeout);
  std::map<ShardName, Positions> positions;
  for (size_t index = 0; index < lists.size(); ++index) {
    if (!lists[index].ok()) continue;
    for (const proto::IngestPositions::Entry& entry : lists[index]->entries()) {
      positions[{entry.timeline(), entry.shard().count(), entry.shard().index()}][node_ids[index]] =
          Lsn(entry.ingested_lsn());
    }
  }
  co_return positions;
}

std::optional<Move> plan_owner_change(const NodeIds& node_ids, const ShardHistory& history) {
  if (history.rounds.size() <= kLagRoundCount || node_ids.size() < 2) return std::nullopt;
  const Positions& earlier = history.rounds.front();
  const Positions& current = history.rounds.back();
  const std::string& owner = node_ids[0];
  const std::string& follower = node_ids[1];
  if (!current.contains(owner) || !current.contains(follower) || !earlier.contains(follower))
    return std::nullopt;
  const bool has_sustained_lag = std::ranges::all_of(history.rounds, [&](const Positions& round) {
    // A slow owner can miss a round.
    return round.contains(follower) &&
           (round.contains(owner) ? round : current).at(owner) + kMinSustainedLagBytes <= round.at(follower);
  });
  if (!has_sustained_lag &&
      current.at(owner) + kMinLagBytes > std::min(earlier.at(follower), current.at(follower)))
    return std::nullopt;
  Move move{node_ids, node_ids, fmt::format("{} ingests more slowly than {}", owner, follower),
            /*is_failover=*/true};
  std::swap(move.new_nodes[0], move.new_nodes[1]);
  return move;
}

Task<Status> replace_owner_if_lagging(Cluster* cluster, ShardName name, ShardHistory* history) {
  const auto [timeline, shard_count, shard_index] = name;
  const catalog::TenantPtr tenant = cluster->node.catalog->find_tenant(TimelineId(timeline));
  if (!tenant || static_cast<uint32_t>(tenant->shards_size()) != shard_count ||
      Clock::now() < history->next_change_time)
    co_return OkStatus();
  const Group group{tenant, GroupKind::kPageServers, static_cast<int>(shard_index)};
  const std::optional<Move> move = plan_owner_change(group.get_node_ids(), *history);
  if (!move) co_return OkStatus();
  CO_RETURN_IF_ERROR(co_await execute_move(cluster, group, *move));
  history->next_change_time = Clock::now() + kMinChangeInterval;
  co_return OkStatus();
}

}  // namespace

Task<> replace_lagging_owners(Cluster* cluster, const LeaderElection* election) {
  std::map<ShardName, ShardHistory> histories;
  while (true) {
    co_await sleep_for(kRoundInterval);
    std::map<ShardName, Positions> positions;
    if (election->is_leader()) positions = co_await collect_positions(cluster);
    std::erase_if(histories, [&](const auto& entry) { return !positions.contains(entry.first); });
    for (auto& [name, shard_positions] : positions) {
      ShardHistory& history = histories[name];
      if (history.rounds.size() > kLagRoundCount) history.rounds.pop_front();
      history.rounds.push_back(std::move(shard_positions));
      if (const Status status = co_await replace_owner_if_lagging(cluster, name, &history); !status.ok())
        spdlog::warn("cannot replace a lagging page server owner yet: {}", status);
    }
  }
}

}  // namespace baton::controller
