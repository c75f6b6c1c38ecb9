#include "node/role_reads.h"

#include "node/shard_call.h"

namespace baton::node {
namespace {

constexpr Duration kRelayTimeout = 3s;

Task<StatusOr<proto::RoleCatalog>> relay_request(Node* node, RelayErrorHandler handle_error,
                                                 proto::ReadRolesRequest request) {
  const TimelineId timeline(request.timeline());
  const catalog::TenantPtr tenant = node->catalog->find_tenant(timeline);
  if (!tenant) co_return make_error(StatusCode::kUnavailable, "timeline={} is not in the catalog", timeline);
  auto roles = co_await read_roles(node, tenant, std::move(request), Clock::now() + kRelayTimeout);
  // ResourceExhausted means only that many logins arrive at once.
  if (!roles.ok() && !absl::IsResourceExhausted(roles.status())) handle_error(timeline, roles.status());
  co_return roles;
}

}  // namespace

Task<StatusOr<proto::RoleCatalog>> read_roles(Node* node, catalog::TenantPtr tenant,
                                              proto::ReadRolesRequest request, TimePoint deadline) {
  CO_ASSIGN_OR_RETURN(auto response,
                      co_await call_shard<proto::RoleCatalog>(node, tenant, 0, std::move(request), deadline));
  co_return std::move(response.message);
}

void add_role_relay_handler(Node& node, RelayErrorHandler handle_error) {
  node.router->add_async_handler<proto::ReadRolesRequest>(
      std::bind_front(relay_request, &node, std::move(handle_error)));
}

}  // namespace baton::node
