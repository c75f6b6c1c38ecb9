#include "tenant_client/tenant_swap.h"

#include "catalog/candidates.h"
#include "consensus/swap_policy.h"
#include "log_client/log_reader.h"
#include "protocol/agent.pb.h"
#include "protocol/planned_swap.pb.h"

namespace baton::tenant_client {
namespace {

constexpr Duration kSwapTimeout = 30s;
constexpr Duration kRequestTimeout = 5s;

/// Asks the live candidates in turn. The request names the term to replace, so at most one swap succeeds.
Task<StatusOr<proto::Writer>> request_primary(rpc::Client* client, std::vector<proto::NodeRecord> candidates,
                                              proto::StartPrimaryRequest request) {
  std::vector<std::string> errors;
  Status probe_error;
  // The short timeout skips a frozen agent quickly; the long one tolerates a slow network.
  for (const Duration timeout : {Duration(300ms), Duration(3s)}) {
    for (const proto::NodeRecord& agent : std::exchange(candidates, {})) {
      const std::string& address = agent.node().address();
      const auto status =
          co_await client->call<proto::NodeStatus>(address, proto::GetNodeStatusRequest(), timeout);
      if (!status.ok()) {
        probe_error = status.status();
        candidates.push_back(agent);
        continue;
      }
      auto writer = co_await client->call<proto::Writer>(address, request, kSwapTimeout);
      // The primary has refused to lose its unlogged rows, which no other candidate changes.
      if (writer.ok() || absl::IsDataLoss(writer.status())) co_return writer;
      errors.emplace_back(writer.status().message());
    }
  }
  if (!candidates.empty())
    errors.push_back(fmt::format("no {} is running: {}",
                                 errors.empty() ? "candidate agent" : "other candidate", probe_error));
  co_return make_error(StatusCode::kUnavailable, "{}", fmt::join(errors, "; "));
}

/// A primary can crash or be fenced during its clean stop. That is an error if `expects_clean_stop`.
Task<StatusOr<std::vector<std::string>>> list_warnings(rpc::Client* client, proto::TenantRecord tenant,
                                                       std::string agent_address, bool expects_clean_stop) {
  proto::GetSwapResultRequest request;
  request.set_timeline(tenant.timeline());
  const auto result = co_await client->call<proto::SwapResult>(agent_address, request, kRequestTimeout);
  std::vector<std::string> warnings;
  if (!result.ok()) {
    warnings.push_back(fmt::format("cannot tell whether the swap kept unlogged tables: {}", result.status()));
  } else if (result->has_emptied_unlogged_relations()) {
    warnings.push_back(
        fmt::format("{} has a new primary, but empty unlogged tables: the previous one did not stop cleanly",
                    tenant.name()));
    if (expects_clean_stop) co_return absl::DataLossError(warnings.back());
  }
  co_return warnings;
}

}  // namespace

Task<StatusOr<nlohmann::ordered_json>> swap_primary(rpc::Client* client, std::vector<proto::NodeRecord> nodes,
                                                    proto::TenantRecord tenant, std::string agent_id,
                                                    bool is_forced) {
  CO_ASSIGN_OR_RETURN(const auto states,
                      co_await log_client::read_quorum_states(client, TimelineId(tenant.timeline()),
                                                              tenant.keepers(), kRequestTimeout));
  const auto& newest = *std::ranges::max_element(states, {}, &proto::LogState::term);

  std::vector<proto::NodeRecord> candidates;
  for (const std::string& id : catalog::rank_candidates(tenant)) {
    if (!agent_id.empty() && id != agent_id) continue;
    std::ranges::copy_if(nodes, std::back_inserter(candidates),
                         [&](const auto& agent) { return agent.node().id() == id; });
  }
  if (candidates.empty()) {
    co_return make_error(StatusCode::kInvalidArgument,
                         "agent {:?} is not among the candidates of tenant {}: {}", agent_id, tenant.name(),
                         fmt::join(tenant.agents(), ", "));
  }
  std::ranges::stable_partition(
      candidates, [&](const auto& agent) { return agent.node().id() != newest.writer().agent_id(); });

  proto::StartPrimaryRequest request;
  request.set_timeline(tenant.timeline());
  request.set_replaces_term(newest.term());
  request.set_reason("baton tenant swap");
  request.set_drain_timeout_ms(
      to_milliseconds((is_forced ? consensus::kUrgentDrain : consensus::kForcedDrain).timeout));
  CO_ASSIGN_OR_RETURN(const auto writer, co_await request_primary(client, std::move(candidates), request));
  std::vector<std::string> warnings;
  const auto agent =
      std::ranges::find(nodes, writer.agent_id(), [](const auto& record) { return record.node().id(); });
  if (agent != nodes.end()) {
    const bool was_live = newest.writer().phase() == proto::Writer::READY &&
                          !std::ranges::all_of(states, &proto::LogState::is_writer_silent);
    CO_ASSIGN_OR_RETURN(
        warnings, co_await list_warnings(client, tenant, agent->node().address(), !is_forced && was_live));
  }
  co_return nlohmann::ordered_json{
      {"name", tenant.name()}, {"term", writer.term()}, {"agent", writer.agent_id()}, {"warnings", warnings}};
}

}  // namespace baton::tenant_client
