#include "controller/tenant/tenant_update.h"

#include "consensus/swap_policy.h"
#include "controller/tenant/tenant_options.h"
#include "node/tenant_exchange.h"
#include "protocol/agent.pb.h"

namespace baton::controller {
namespace {

using proto::TenantRecord;

constexpr Duration kEffectTimeout = 50s;
constexpr Duration kRequestTimeout = 3s;

bool changes_settings(const proto::TenantOptions& options) {
  return !options.settings().empty() || !options.reset_settings().empty() || !options.extensions().empty() ||
         options.has_memory_limit_bytes() || options.has_min_memory_bytes() ||
         options.has_storage_quota_bytes();
}

/// Returns whether `agent_id` is down and has no replica, and the tenant is suspended or runs on another
/// agent.
Task<bool> is_idle_candidate(Cluster* cluster, TenantRecord tenant, std::string agent_id) {
  if (cluster->is_live(agent_id) || std::ranges::count(tenant.replica_agents(), agent_id) > 0)
    co_return false;
  const StatusOr<consensus::QuorumView> view = co_await cluster->read_quorum_view(tenant, kRequestTimeout);
  if (!view.ok()) co_return false;
  if (const proto::Writer* writer = consensus::find_ready_writer(*view))
    co_return writer->agent_id() != agent_id;
  co_return view->has_quorum([](const proto::LogState& state) {
    return state.term() == state.writer().term() && (state.writer().phase() == proto::Writer::SUSPENDED ||
                                                     state.writer().phase() == proto::Writer::NONE);
  });
}

/// An idle candidate that is down learns the change from the keepers; see node/tenant_exchange.h.
Task<Status> wait_until_applied(Cluster* cluster, TenantRecord tenant, bool checks_settings,
                                bool checks_passwords) {
  proto::CheckOptionsAppliedRequest request;
  request.set_timeline(tenant.timeline());
  request.set_options_version(tenant.options_version());
  request.set_checks_settings(checks_settings);
  *request.mutable_tenant() = tenant;
  if (checks_passwords) request.set_credentials_version(tenant.credentials_version());
  co_return co_await retry_until(Clock::now() + kEffectTimeout, [&]() -> Task<Status> {
    Status status;
    NodeIds agent_ids;
    for (const std::string& agent_id : list_agents(tenant)) {
      if (!co_await is_idle_candidate(cluster, tenant, agent_id)) agent_ids.push_back(agent_id);
    }
    if (agent_ids.size() < list_agents(tenant).size()) {
      status = (co_await node::exchange_tenant(&cluster->node, tenant, /*requires_adoption=*/true,
                                               kRequestTimeout))
                   .status();
    }
    for (const auto& reply :
         co_await cluster->call_live_nodes<proto::Empty>(agent_ids, request, kRequestTimeout)) {
      if (absl::IsInvalidArgument(reply.status())) co_return reply.status();
      status.Update(reply.status());
    }
    co_return status;
  });
}

}  // namespace

Task<Status> plan_update(Cluster* cluster, const Records* records, Observations* observations) {
  const proto::TenantOptions& options = records->operation.update().options();
  TenantRecord& preview = observations->plan = *records->tenant;
  CO_RETURN_IF_ERROR(
      apply_options(options, observations->inventory.emplace(cluster->make_inventory()), preview));
  generate_passwords(preview);
  if (!changes_settings(options)) co_return OkStatus();
  co_return co_await validate_settings(cluster, preview);
}

Task<Status> wait_for_update(Cluster* cluster, const Records* records) {
  const proto::UpdateTenantRequest& request = records->operation.update();
  return wait_until_applied(cluster, *records->tenant, changes_settings(request.options()),
                            request.rotate_passwords());
}

}  // namespace baton::controller
