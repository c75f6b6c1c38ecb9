#include "controller/placement/requirement_monitor.h"

#include "protocol/environment.pb.h"

namespace baton::controller {
namespace {

constexpr Duration kRequestTimeout = 2s;

}  // namespace

Task<> find_unsuitable_agents(Cluster* cluster, NodeIds agent_ids, TrafficMap* traffic_map) {
  // Many tenants have equal requirements, and each agent checks every distinct one once.
  proto::CheckRequirementsRequest request;
  absl::flat_hash_map<std::string, int> entry_indexes;
  std::set<std::pair<int, TimelineId>> uses;
  for (const auto& list : co_await cluster->call_live_nodes<proto::TenantRequirementsList>(
           agent_ids, proto::ListRequirementsRequest(), kRequestTimeout)) {
    if (!list.ok()) continue;
    for (const auto& tenant : list->tenants()) {
      for (proto::Requirement entry : tenant.requirements().entries()) {
        entry.clear_owners();
        const auto [position, is_new] =
            entry_indexes.try_emplace(entry.SerializeAsString(), request.requirements().entries_size());
        if (is_new) *request.mutable_requirements()->add_entries() = entry;
        uses.emplace(position->second, TimelineId(tenant.timeline()));
      }
    }
  }
  if (uses.empty()) co_return;
  const auto replies =
      co_await cluster->call_live_nodes<proto::RequirementErrors>(agent_ids, request, kRequestTimeout);
  for (size_t agent_index = 0; agent_index < replies.size(); ++agent_index) {
    const auto& reply = replies[agent_index];
    if (!reply.ok() || reply->errors_size() != request.requirements().entries_size()) continue;
    for (const auto& [entry_index, timeline] : uses) {
      if (!reply->errors(entry_index).empty())
        (*traffic_map)[timeline].unsuitable_agent_ids.insert(agent_ids[agent_index]);
    }
  }
}

}  // namespace baton::controller
