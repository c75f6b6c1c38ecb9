#include "controller/repair/moves.h"

#include <algorithm>

#include "controller/repair/keeper_change.h"
#include "controller/tenant/outdated_log.h"
#include "controller/tenant/tenant_flush.h"
#include "log_client/log_reader.h"
#include "protocol/agent.pb.h"
#include "protocol/fleet.pb.h"
#include "protocol/object_access.pb.h"
#include "protocol/pageserver.pb.h"
#include "protocol/shard_warming.pb.h"
#include "runtime/metrics.h"

namespace baton::controller {
namespace {

constexpr Duration kRequestTimeout = 5s;
constexpr Duration kLivenessTimeout = 2s;
constexpr Duration kCatchUpTimeout = 60s;
constexpr Duration kMaxWarmingPollInterval = 250ms;
constexpr uint64_t kMaxPageServerLagBytes = 16 * kMiB;

/// The status request attaches the shard.
Task<Status> check_caught_up(Cluster* cluster, Group group, std::string pageserver_id) {
  CO_ASSIGN_OR_RETURN(const auto states, co_await log_client::read_quorum_states(
                                             cluster->node.client.get(), TimelineId(group.tenant->timeline()),
                                             group.tenant->keepers(), kRequestTimeout));
  const Lsn commit_lsn(std::ranges::max(states, {}, &proto::LogState::commit_lsn).commit_lsn());
  proto::GetTimelineStatusRequest request;
  request.set_timeline(group.tenant->timeline());
  request.mutable_shard()->set_index(group.shard_index);
  request.mutable_shard()->set_count(group.tenant->shards_size());
  CO_ASSIGN_OR_RETURN(const auto status, co_await cluster->call_node<proto::TimelineStatus>(
                                             pageserver_id, request, kRequestTimeout));
  // A log that cannot be ingested must not keep a node from being drained.
  if (Lsn(status.ingested_lsn()) + kMaxPageServerLagBytes >= commit_lsn || !status.ingest_error().empty())
    co_return OkStatus();
  co_return make_error(StatusCode::kUnavailable, "{} has ingested_lsn={} at commit_lsn={}", pageserver_id,
                       Lsn(status.ingested_lsn()), commit_lsn);
}

/// Waits for as long as the page server downloads the shard's layers, because it discards them when the move
/// is abandoned.
Task<Status> wait_until_warm(Cluster* cluster, Group group, std::string pageserver_id) {
  proto::WarmShardRequest request;
  request.set_timeline(group.tenant->timeline());
  request.mutable_shard()->set_index(group.shard_index);
  request.mutable_shard()->set_count(group.tenant->shards_size());
  for (Duration delay = 10ms;; delay = std::min(2 * delay, kMaxWarmingPollInterval)) {
    CO_ASSIGN_OR_RETURN(const auto status, co_await cluster->call_node<proto::WarmingStatus>(
                                               pageserver_id, request, kRequestTimeout));
    if (status.is_warm()) co_return OkStatus();
    if (status.is_object_storage_failing())
      co_return make_error(StatusCode::kUnavailable, "{} cannot download the shard's layers", pageserver_id);
    co_await sleep_for(delay);
    const Group current{cluster->node.catalog->find_tenant(TimelineId(request.timeline())), group.kind,
                        group.shard_index};
    if (!current.tenant || current.tenant->shards_size() != group.tenant->shards_size() ||
        current.get_node_ids() != group.get_node_ids())
      co_return absl::AbortedError("the nodes have changed");
  }
}

Task<Status> probe_object_storage(Cluster* cluster, std::string pageserver_id) {
  co_return (co_await cluster->call_node<proto::Empty>(std::move(pageserver_id),
                                                       proto::ProbeObjectStorageRequest(), kRequestTimeout))
      .status();
}

/// Unlike probe_object_storage, this succeeds with a bucket that refuses only writes.
Task<Status> probe_download(Cluster* cluster, std::string pageserver_id) {
  proto::ReadBucketProbeRequest request;
  request.set_node_id(pageserver_id);
  const auto reply = co_await cluster->call_node<proto::BucketProbe>(pageserver_id, request, kRequestTimeout);
  // Release 0.2.0 does not know that request.
  if (absl::IsUnimplemented(reply.status())) co_return co_await probe_object_storage(cluster, pageserver_id);
  co_return reply.status();
}

/// A page server with a full disk counts as down but serves its pages, which a spare cannot download during
/// an outage of object storage.
Task<Status> check_spare_can_download(Cluster* cluster, Move move) {
  const auto leaving = std::ranges::find_if(move.old_nodes, [&](const std::string& id) {
    return !cluster->is_live(id) && std::ranges::count(move.new_nodes, id) == 0;
  });
  const auto spare = std::ranges::find_if(
      move.new_nodes, [&](const std::string& id) { return std::ranges::count(move.old_nodes, id) == 0; });
  if (leaving == move.old_nodes.end() || spare == move.new_nodes.end()) co_return OkStatus();
  const Status status = co_await probe_download(cluster, *spare);
  if (status.ok()) co_return status;
  const auto leaving_status = co_await cluster->call_node<proto::NodeStatus>(
      *leaving, proto::GetNodeStatusRequest(), kLivenessTimeout);
  // If only this spare lacks object storage, the next move selects another one.
  if (!leaving_status.ok() || (co_await probe_download(cluster, *leaving)).ok()) co_return OkStatus();
  co_return make_error(StatusCode::kUnavailable,
                       "{} keeps the shard until a spare reaches object storage: {}", *leaving,
                       status.message());
}

/// Waits for the new owner, and for the new follower if a live one leaves.
Task<Status> wait_for_pageservers(Cluster* cluster, Group group, Move move) {
  // An owner without object storage would be replaced at once.
  if (move.is_optional && move.new_nodes.front() != move.old_nodes.front())
    CO_RETURN_IF_ERROR(co_await probe_object_storage(cluster, move.new_nodes.front()));
  const bool drops_live_node = std::ranges::any_of(move.old_nodes, [&](const std::string& id) {
    return cluster->is_live(id) && std::ranges::count(move.new_nodes, id) == 0;
  });
  if (drops_live_node) {
    CO_RETURN_IF_ERROR(
        (co_await wait_for_rollback_repair(cluster, *group.tenant, group.shard_index)).status());
  }
  for (const std::string& node_id : move.new_nodes) {
    const bool is_new_owner = node_id == move.new_nodes.front() && node_id != move.old_nodes.front();
    if (!is_new_owner && !(drops_live_node && std::ranges::count(move.old_nodes, node_id) == 0)) continue;
    CO_RETURN_IF_ERROR(co_await wait_until_warm(cluster, group, node_id));
    const TimePoint deadline = Clock::now() + kCatchUpTimeout;
    CO_RETURN_IF_ERROR(
        co_await retry_until(deadline, [&] { return check_caught_up(cluster, group, node_id); }));
  }
  co_return OkStatus();
}

/// An agent that is no longer a candidate hands its primary over, which closes the tenant's connections.
Task<Status> check_no_swap(Cluster* cluster, Group group, Move move) {
  proto::ListComputesRequest request;
  request.set_timeline(group.tenant->timeline());
  for (const std::string& agent_id : move.old_nodes) {
    if (std::ranges::count(move.new_nodes, agent_id) > 0) continue;
    CO_ASSIGN_OR_RETURN(const auto list,
                        co_await cluster->call_node<proto::ComputeList>(agent_id, request, kRequestTimeout));
    if (!std::ranges::all_of(list.computes(), &proto::ComputeInfo::is_replica)) {
      co_return make_error(StatusCode::kAborted, "{} runs the primary", agent_id);
    }
  }
  co_return OkStatus();
}

Status replace_nodes(const Group& group, const Move& move, proto::TenantRecord& tenant) {
  auto& nodes = group.get_stateless_nodes(tenant);
  if (!std::ranges::equal(nodes, move.old_nodes)) return absl::AbortedError("the nodes have changed");
  nodes.Assign(move.new_nodes.begin(), move.new_nodes.end());
  if (group.kind == GroupKind::kPageServers && move.new_nodes.front() != move.old_nodes.front()) {
    proto::ShardPlacement& shard = *tenant.mutable_shards(group.shard_index);
    shard.set_owner_epoch(shard.owner_epoch() + 1);
  }
  return OkStatus();
}

Task<Status> move_stateless_nodes(Cluster* cluster, Group group, Move move) {
  if (group.kind == GroupKind::kPageServers)
    CO_RETURN_IF_ERROR(co_await check_spare_can_download(cluster, move));
  if (group.kind == GroupKind::kPageServers && !move.is_failover)
    CO_RETURN_IF_ERROR(co_await wait_for_pageservers(cluster, group, move));
  if (group.kind == GroupKind::kAgents && move.is_optional && !move.is_swap)
    CO_RETURN_IF_ERROR(co_await check_no_swap(cluster, group, move));
  // If the keepers were restored from a backup, only a leaving page server may have the later commits.
  NodeIds awaited_ids = group.kind == GroupKind::kPageServers ? move.old_nodes : NodeIds();
  std::erase_if(awaited_ids,
                [&](const std::string& id) { return std::ranges::count(move.new_nodes, id) > 0; });
  if (!awaited_ids.empty() && (co_await check_log_is_current(cluster, *group.tenant)).ok())
    awaited_ids.clear();
  const auto result =
      co_await cluster->modify_active_tenant(*group.tenant, [&](proto::TenantRecord& current) {
        current.mutable_replaced_pageservers()->Add(awaited_ids.begin(), awaited_ids.end());
        return replace_nodes(group, move, current);
      });
  co_return result.status();
}

}  // namespace

Task<Status> execute_move(Cluster* cluster, Group group, Move move) {
  CO_RETURN_IF_ERROR(co_await (group.kind == GroupKind::kKeepers
                                   ? begin_keeper_change(cluster, group.tenant, move)
                                   : move_stateless_nodes(cluster, group, move)));
  const std::string description =
      fmt::format("the {} change from {} to {}, because {}", group.get_description(),
                  fmt::join(move.old_nodes, ", "), fmt::join(move.new_nodes, ", "), move.reason);
  spdlog::info("{}", description);
  cluster->node.events->record_event(TimelineId(group.tenant->timeline()),
                                     move.is_optional ? "balancing" : "repair", description);
  metrics::get_counter("baton_controller_moves_total", "Changes of the nodes of a tenant",
                       {{"cause", move.is_optional ? "balancing" : "repair"}})
      .Increment();
  co_return OkStatus();
}

}  // namespace baton::controller
