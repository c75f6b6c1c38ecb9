#include "proxy/login/stopped_tenant_logins.h"

#include "node/role_reads.h"

namespace baton::proxy {
namespace {

/// PostgreSQL truncates a longer user name.
constexpr size_t kMaxRoleNameBytes = 63;
constexpr Duration kReadTimeout = 3s;

/// Asks the page servers, and then the candidate agents to relay `request`, so that a valid login needs no
/// connection that a start does not need.
Task<StatusOr<proto::RoleCatalog>> fetch_roles(node::Node* node, catalog::TenantPtr tenant,
                                               proto::ReadRolesRequest request, TimePoint deadline) {
  const auto get_timeout = [&] { return std::min(kReadTimeout, (deadline - Clock::now()) / 2); };
  auto roles = co_await node::read_roles(node, tenant, request, Clock::now() + get_timeout());
  for (const std::string& agent_id : tenant->agents()) {
    if (!is_retryable(roles.status()) || absl::IsResourceExhausted(roles.status())) break;
    const catalog::NodePtr agent = node->catalog->find_node(agent_id);
    if (agent == nullptr) continue;
    auto relayed_roles =
        co_await node->client->call<proto::RoleCatalog>(agent->node().address(), request, get_timeout());
    if (relayed_roles.ok()) co_return relayed_roles;
  }
  co_return roles;
}

}  // namespace

Task<StatusOr<std::optional<roles::Credential>>> predict_credential(node::Node* node,
                                                                    catalog::TenantPtr tenant,
                                                                    PrimaryLocator::Location location,
                                                                    std::string role_name,
                                                                    TimePoint deadline) {
  CO_RETURN_IF_ERROR(roles::check_passwords_are_final(*tenant));
  role_name.resize(std::min(role_name.size(), kMaxRoleNameBytes));
  proto::ReadRolesRequest request;
  request.set_timeline(tenant->timeline());
  request.set_min_lsn(location.commit_lsn.value);
  request.mutable_selection()->add_names(role_name);
  const auto response = co_await fetch_roles(node, tenant, request, deadline);
  if (is_retryable(response.status())) co_return response.status();
  if (!response.ok()) {
    spdlog::warn("cannot read the roles of the stopped tenant {}: {}", tenant->name(), response.status());
    co_return std::nullopt;
  }
  const proto::Role* role = roles::find_role(*response, role_name);
  if (role == nullptr || role_name == kAgentRole || !role->can_log_in() ||
      (role->has_expiry_time_us() && role->expiry_time_us() < get_unix_time_us()))
    co_return roles::Credential();
  co_return roles::plan_provisioning(*tenant, *response, location.writer.credentials_version())
      .get_credential(*role);
}

}  // namespace baton::proxy
