#include "proxy/login/stopped_tenant_logins.h"

#include "node/shard_call.h"

namespace baton::proxy {
namespace {

/// PostgreSQL truncates a longer user name.
constexpr size_t kMaxRoleNameBytes = 63;
constexpr Duration kReadTimeout = 3s;

}  // namespace

Task<StatusOr<std::optional<roles::Credential>>> predict_credential(node::Node* node,
                                                                    catalog::TenantPtr tenant,
                                                                    PrimaryLocator::Location location,
                                                                    std::string role_name,
                                                                    TimePoint deadline) {
  CO_RETURN_IF_ERROR(roles::check_passwords_are_final(*tenant));
  role_name.resize(std::min(role_name.size(), kMaxRoleNameBytes));
  proto::ReadRolesRequest request;
  request.set_min_lsn(location.commit_lsn.value);
  request.mutable_selection()->add_names(role_name);
  const Duration timeout = std::min(kReadTimeout, (deadline - Clock::now()) / 2);
  const auto response =
      co_await node::call_shard<proto::RoleCatalog>(node, tenant, 0, request, Clock::now() + timeout);
  if (absl::IsResourceExhausted(response.status())) co_return response.status();
  if (!response.ok()) {
    spdlog::warn("cannot read the roles of the stopped tenant {}: {}", tenant->name(), response.status());
    co_return std::nullopt;
  }
  const proto::Role* role = roles::find_role(response->message, role_name);
  if (role == nullptr || role_name == kAgentRole || !role->can_log_in() ||
      (role->has_expiry_time_us() && role->expiry_time_us() < get_unix_time_us()))
    co_return roles::Credential();
  co_return roles::plan_provisioning(*tenant, response->message, location.writer.credentials_version())
      .get_credential(*role);
}

}  // namespace baton::proxy
