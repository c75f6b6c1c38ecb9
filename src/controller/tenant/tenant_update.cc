#include "controller/tenant/tenant_update.h"

#include <absl/strings/match.h>

#include "catalog/candidates.h"
#include "catalog/extensions.h"
#include "consensus/swap_policy.h"
#include "controller/tenant/tenant_options.h"
#include "node/tenant_exchange.h"
#include "protocol/agent.pb.h"

namespace baton::controller {
namespace {

using proto::TenantRecord;

constexpr Duration kEffectTimeout = 50s;
constexpr Duration kRequestTimeout = 3s;
constexpr Duration kStartTimeout = 15s;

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

/// Returns the agents that may run a primary although they are no candidates, as during a move that waits for
/// a session. Without `view`, that may be any.
NodeIds list_former_candidates(const Cluster& cluster, const TenantRecord& tenant,
                               const StatusOr<consensus::QuorumView>& view) {
  const proto::Writer* writer = view.ok() ? consensus::find_latest_writer(*view) : nullptr;
  const bool is_ready = view.ok() && consensus::find_ready_writer(*view) != nullptr;
  const NodeIds current_ids = list_agents(tenant);
  NodeIds agent_ids;
  for (const catalog::NodePtr& agent : cluster.node.catalog->list_nodes(kAgent)) {
    const std::string& id = agent->node().id();
    const bool may_be_writer = !view.ok() || (writer != nullptr && writer->agent_id() == id);
    if (may_be_writer && (is_ready || cluster.is_live(id)) && std::ranges::count(current_ids, id) == 0)
      agent_ids.push_back(id);
  }
  return agent_ids;
}

Task<Status> check_agents(Cluster* cluster, NodeIds agent_ids, proto::CheckOptionsAppliedRequest request) {
  Status status;
  for (const auto& reply :
       co_await cluster->call_live_nodes<proto::Empty>(agent_ids, request, kRequestTimeout)) {
    if (absl::IsInvalidArgument(reply.status())) co_return reply.status();
    status.Update(reply.status());
  }
  co_return status;
}

/// Returns once `tenant` has a ready primary. The agent of one in `view` is asked first, because the others
/// learn of a suspension later.
Task<Status> ensure_primary(Cluster* cluster, TenantRecord tenant, consensus::QuorumView view,
                            std::string reason) {
  proto::StartPrimaryRequest request;
  request.set_timeline(tenant.timeline());
  request.set_reason(std::move(reason));
  auto agent_ids = catalog::rank_candidates(tenant);
  if (const proto::Writer* writer = consensus::find_ready_writer(view))
    std::ranges::stable_partition(agent_ids, [&](const std::string& id) { return id == writer->agent_id(); });
  Status status = absl::UnavailableError("no candidate agent is reachable");
  for (const std::string& agent_id : agent_ids) {
    if (status.ok() || !cluster->is_live(agent_id)) continue;
    status = (co_await cluster->call_node<proto::Writer>(agent_id, request, kStartTimeout)).status();
  }
  co_return status;
}

/// Only a primary can find out whether a prepared transaction blocks the new passwords, so this requests one.
Task<Status> check_passwords_committed(Cluster* cluster, TenantRecord tenant, consensus::QuorumView view) {
  uint64_t committed_version = 0;
  for (const auto& [keeper_id, state] : view.get_states())
    committed_version = std::max(committed_version, state.writer().credentials_version());
  if (committed_version >= tenant.credentials_version()) co_return OkStatus();
  const proto::Writer* writer = consensus::find_latest_writer(view);
  const proto::Writer::Phase phase = writer == nullptr ? proto::Writer::NONE : writer->phase();
  // The first primary of a timeline does not serve before it has the passwords.
  if (committed_version == 0 && (phase == proto::Writer::NONE || phase == proto::Writer::STARTING))
    co_return OkStatus();
  const Status status = co_await ensure_primary(cluster, tenant, view, "the passwords were rotated");
  co_return make_error(StatusCode::kUnavailable, "no primary has committed the new passwords{}",
                       status.ok() ? "" : fmt::format(": {}", status));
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
    const Status agents_status = co_await check_agents(cluster, agent_ids, request);
    CO_RETURN_IF_ERROR(absl::IsInvalidArgument(agents_status) || status.ok() ? agents_status : status);
    // In this order, a primary that moves meanwhile goes to an agent that has the change.
    const auto view = co_await cluster->read_quorum_view(tenant, kRequestTimeout);
    CO_RETURN_IF_ERROR(
        co_await check_agents(cluster, list_former_candidates(*cluster, tenant, view), request));
    if (!checks_passwords) co_return OkStatus();
    CO_RETURN_IF_ERROR(view.status());
    co_return co_await check_passwords_committed(cluster, tenant, *view);
  });
}

/// Returns whether `options` can enable scheduled jobs of `tenant`, which already has these options.
bool may_enable_jobs(const proto::TenantOptions& options, const TenantRecord& tenant) {
  if (!catalog::preloads_library(tenant, "pg_cron")) return false;
  const auto affects_jobs = [](const std::string& name) {
    return absl::StartsWithIgnoreCase(name, "cron.") ||
           absl::EqualsIgnoreCase(name, "shared_preload_libraries");
  };
  for (const auto& [name, value] : options.settings()) {
    if (affects_jobs(name)) return true;
  }
  return !options.extensions().empty() || std::ranges::any_of(options.reset_settings(), affects_jobs);
}

/// Only a primary can find out whether a job is active. Without one, it is suspended again.
Task<Status> start_scheduled_jobs(Cluster* cluster, TenantRecord tenant) {
  const Status status = co_await retry_until(Clock::now() + kStartTimeout, [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const auto view, co_await cluster->read_quorum_view(tenant, kRequestTimeout));
    co_return co_await ensure_primary(cluster, tenant, view, "the settings of scheduled jobs were changed");
  });
  if (status.ok()) co_return status;
  co_return make_error(StatusCode::kUnavailable, "no primary runs the scheduled jobs: {}", status);
}

/// PostgreSQL applies this parameter only to new backends, between which an open session would alternate.
Status check_encoding_unchanged(const TenantRecord& original, const TenantRecord& updated) {
  const auto get_encoding = [](const TenantRecord& tenant) {
    return catalog::get_effective_parameters(tenant)["client_encoding"];
  };
  if (get_encoding(original) == get_encoding(updated)) return OkStatus();
  return absl::InvalidArgumentError(
      "cannot change parameter \"client_encoding\" of an existing tenant, because open sessions would change "
      "their encoding; use ALTER DATABASE or ALTER ROLE with SET client_encoding");
}

}  // namespace

Task<Status> plan_update(Cluster* cluster, const Records* records, Observations* observations) {
  const proto::TenantOptions& options = records->operation.update().options();
  TenantRecord& preview = observations->plan = *records->tenant;
  CO_RETURN_IF_ERROR(
      apply_options(options, observations->inventory.emplace(cluster->make_inventory()), preview));
  CO_RETURN_IF_ERROR(check_encoding_unchanged(*records->tenant, preview));
  generate_passwords(preview);
  if (!changes_settings(options)) co_return OkStatus();
  co_return co_await validate_settings(cluster, preview, *records->tenant);
}

Task<Status> wait_for_update(Cluster* cluster, const Records* records) {
  const proto::UpdateTenantRequest request = records->operation.update();
  const TenantRecord tenant = *records->tenant;
  const auto wait_for_options = [&] {
    return wait_until_applied(cluster, tenant, changes_settings(request.options()),
                              request.rotate_passwords());
  };
  CO_RETURN_IF_ERROR(co_await wait_for_options());
  if (!may_enable_jobs(request.options(), tenant)) co_return OkStatus();
  const Status status = co_await start_scheduled_jobs(cluster, tenant);
  // A suspended tenant has only now tried to start with the new settings.
  CO_RETURN_IF_ERROR(co_await wait_for_options());
  co_return status;
}

}  // namespace baton::controller
