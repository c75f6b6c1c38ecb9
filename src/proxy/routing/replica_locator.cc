#include "proxy/routing/replica_locator.h"

#include "protocol/agent.pb.h"

namespace baton::proxy {
namespace {

constexpr Duration kQueryTimeout = 1s;
constexpr Duration kQueryInterval = 100ms;
constexpr Duration kExclusionTime = 5s;

}  // namespace

Task<StatusOr<ComputeAddress>> ReplicaLocator::select_replica(catalog::TenantPtr tenant, bool is_dump) {
  auto& slot = states_[TimelineId(tenant->timeline())];
  if (slot == nullptr) slot = std::make_shared<TenantState>(node_.executor);
  const std::shared_ptr<TenantState> state = slot;
  // The answers arrive in the background: a frozen agent must not delay connections to other replicas.
  for (const std::string& agent_id : tenant->replica_agents()) {
    AgentState& agent = state->agents[agent_id];
    if (Clock::now() < agent.next_query_time || std::exchange(agent.is_query_running, true)) continue;
    spawn(node_.executor, query_agent(state, agent_id, tenant->timeline()));
  }
  std::vector<ComputeAddress> candidates;
  const auto has_candidates = [&] { return !(candidates = list_candidates(*tenant, *state)).empty(); };
  if (!co_await state->changed.wait_until(has_candidates, Clock::now() + kQueryInterval)) {
    co_return make_error(StatusCode::kUnavailable, "no replica is ready on {}",
                         fmt::join(tenant->replica_agents(), ", "));
  }
  if (is_dump && std::ranges::count(candidates, state->dump_replica) > 0) co_return state->dump_replica;
  const ComputeAddress& replica = candidates[state->selection_count++ % candidates.size()];
  if (is_dump) state->dump_replica = replica;
  co_return replica;
}

std::vector<ComputeAddress> ReplicaLocator::list_candidates(const proto::TenantRecord& tenant,
                                                            TenantState& state) {
  absl::erase_if(state.exclusions,
                 [now = Clock::now()](const auto& exclusion) { return exclusion.second <= now; });
  std::vector<ComputeAddress> preferred;
  std::vector<ComputeAddress> excluded;
  for (const auto& [agent_id, agent] : state.agents) {
    if (std::ranges::find(tenant.replica_agents(), agent_id) == tenant.replica_agents().end()) continue;
    for (const ComputeAddress& replica : agent.replicas) {
      (state.exclusions.contains(replica.address) ? excluded : preferred).push_back(replica);
    }
  }
  return preferred.empty() ? excluded : preferred;
}

void ReplicaLocator::report_failure(TimelineId timeline, const std::string& address) {
  const auto state = states_.find(timeline);
  if (state != states_.end()) state->second->exclusions[address] = Clock::now() + kExclusionTime;
}

Task<> ReplicaLocator::query_agent(std::shared_ptr<TenantState> state, std::string agent_id,
                                   uint64_t timeline) {
  proto::ListComputesRequest request;
  request.set_timeline(timeline);
  StatusOr<proto::ComputeList> reply;
  if (const catalog::NodePtr record = node_.catalog->find_node(agent_id)) {
    reply = co_await node_.client->call<proto::ComputeList>(record->node().address(), request, kQueryTimeout);
  }
  AgentState& agent = state->agents[agent_id];
  agent.is_query_running = false;
  agent.next_query_time = Clock::now() + kQueryInterval;
  // The replicas of an agent that does not answer may still work.
  if (!reply.ok()) co_return;
  agent.replicas.clear();
  for (const proto::ComputeInfo& compute : reply->computes()) {
    if (!compute.is_replica() || !compute.is_ready()) continue;
    agent.replicas.push_back({.timeline = TimelineId(timeline),
                              .address = compute.address(),
                              .replica_nonce = compute.replica_nonce()});
  }
  state->changed.notify_all();
}

}  // namespace baton::proxy
