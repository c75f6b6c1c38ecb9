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

bool have_equal_settings(const TenantRecord& left, const TenantRecord& right) {
  return catalog::Parameters(left.settings().begin(), left.settings().end()) ==
         catalog::Parameters(right.settings().begin(), right.settings().end());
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

/// Replaces the settings of `failed` with those of `original`, unless another request has changed them.
Task<Status> restore_settings(Cluster* cluster, TenantRecord original, TenantRecord failed) {
  CO_ASSIGN_OR_RETURN(const TenantRecord restored,
                      co_await cluster->modify_active_tenant(failed, [&](TenantRecord& current) {
                        if (!have_equal_settings(current, failed)) return OkStatus();
                        *current.mutable_settings() = original.settings();
                        current.set_memory_limit_bytes(original.memory_limit_bytes());
                        *current.mutable_previous_settings() = original.previous_settings();
                        current.set_options_version(current.options_version() + 1);
                        return OkStatus();
                      }));
  co_return co_await wait_until_applied(cluster, restored, /*checks_settings=*/true,
                                        /*checks_passwords=*/false);
}

}  // namespace

Task<StatusOr<TenantRecord>> update_tenant(Cluster* cluster, proto::UpdateTenantRequest request) {
  const proto::TenantOptions& options = request.options();
  const bool has_settings = !options.settings().empty() || !options.reset_settings().empty() ||
                            !options.extensions().empty() || options.has_memory_limit_bytes();
  TenantRecord original;
  StatusOr<TenantRecord> updated;
  // The validated settings are the stored ones only if no other request changed any in between.
  for (bool has_conflict = true; std::exchange(has_conflict, false);) {
    CO_ASSIGN_OR_RETURN(original, co_await cluster->read_active_tenant(request.name()));
    const Inventory inventory = cluster->make_inventory();
    TenantRecord preview = original;
    CO_RETURN_IF_ERROR(apply_options(options, inventory, preview));
    if (has_settings) CO_RETURN_IF_ERROR(co_await validate_settings(cluster, preview));
    updated = co_await cluster->modify_active_tenant(original, [&](TenantRecord& current) {
      has_conflict = has_settings && !have_equal_settings(current, original);
      if (has_conflict) return absl::AbortedError("the settings have changed");
      if (!have_equal_settings(preview, original)) *current.mutable_previous_settings() = current.settings();
      if (request.rotate_passwords()) generate_passwords(current);
      current.set_options_version(current.options_version() + 1);
      return apply_options(options, inventory, current);
    });
  }
  CO_RETURN_IF_ERROR(updated.status());

  const Status status =
      co_await wait_until_applied(cluster, *updated, has_settings, request.rotate_passwords());
  if (status.ok()) co_return updated;
  if (!absl::IsInvalidArgument(status))
    co_return add_context(status, "the change is stored, but not yet in effect");
  const Status restoration = co_await restore_settings(cluster, original, *updated);
  co_return make_error(StatusCode::kInvalidArgument, "PostgreSQL cannot start with the settings: {}; {}",
                       status,
                       restoration.ok() ? "the previous ones are in effect again"
                                        : fmt::format("restoring the previous ones failed: {}", restoration));
}

}  // namespace baton::controller
