#include "tenant_client/tenant_url.h"

#include <algorithm>

#include "common/address.h"
#include "common/ids.h"

namespace baton::tenant_client {
namespace {

/// Clients use the first proxy that answers. Those on the hosts of the candidate agents come first, in their
/// order, then those in the zone of the best candidate.
std::vector<proto::NodeRecord> list_nearest_proxies(std::vector<proto::NodeRecord> nodes,
                                                    const proto::TenantRecord& tenant) {
  const auto get_host = [](const proto::NodeRecord& record) {
    return parse_address(record.node().address()).value_or(HostPort()).host;
  };
  std::vector<std::string> agent_hosts;
  std::string zone;
  for (const std::string& agent_id : tenant.agents()) {
    const auto agent =
        std::ranges::find(nodes, agent_id, [](const auto& record) { return record.node().id(); });
    if (agent == nodes.end()) continue;
    if (agent_hosts.empty()) zone = agent->node().zone();
    agent_hosts.push_back(get_host(*agent));
  }
  std::erase_if(nodes, [](const auto& record) { return record.role() != "proxy"; });
  std::ranges::stable_sort(nodes, {}, [&](const proto::NodeRecord& proxy) {
    const auto host = std::ranges::find(agent_hosts, get_host(proxy));
    return std::pair(host, host == agent_hosts.end() && proxy.node().zone() != zone);
  });
  return nodes;
}

std::string_view get_user(UrlOptions options) { return options.is_admin ? kAdminRole : kOwnerRole; }

/// Generated passwords, like tenant names, need no percent-encoding.
const std::string& get_password(const proto::TenantRecord& tenant, UrlOptions options) {
  return options.is_admin ? tenant.admin_password() : tenant.owner_password();
}

/// Returns the database and the query of a URL.
std::string make_libpq_parameters(const std::vector<std::string>& addresses,
                                  const proto::TenantRecord& tenant, UrlOptions options) {
  // The list repeats until its timeouts add up to the 10 s for which a swap may hold a connection.
  constexpr int kTimeoutSeconds = 2;
  constexpr size_t kMinAttemptCount = 6;
  std::vector<std::string> hosts;
  std::vector<uint16_t> ports;
  for (size_t index = 0; index < std::max(addresses.size(), kMinAttemptCount); ++index) {
    const HostPort address = parse_address(addresses[index % addresses.size()]).value_or(HostPort());
    hosts.push_back(address.host);
    ports.push_back(address.port);
  }
  return fmt::format("{}?user={}&password={}&host={}&port={}&connect_timeout={}", tenant.name(),
                     get_user(options), get_password(tenant, options), fmt::join(hosts, ","),
                     fmt::join(ports, ","), kTimeoutSeconds);
}

}  // namespace

StatusOr<std::vector<std::string>> list_proxy_addresses(const std::vector<proto::NodeRecord>& nodes,
                                                        const proto::TenantRecord& tenant,
                                                        UrlOptions options) {
  std::vector<std::string> addresses;
  for (const auto& proxy : list_nearest_proxies(nodes, tenant)) {
    if (!proxy.is_draining())
      addresses.push_back(options.is_replica ? proxy.replica_address() : proxy.primary_address());
  }
  if (addresses.empty()) return absl::FailedPreconditionError("no proxy is registered in the catalog");
  return addresses;
}

std::string make_plain_url(const std::vector<std::string>& addresses, const proto::TenantRecord& tenant,
                           UrlOptions options, bool has_password) {
  return fmt::format("postgresql://{}{}@{}/{}", get_user(options),
                     has_password ? ":" + get_password(tenant, options) : "", fmt::join(addresses, ","),
                     tenant.name());
}

StatusOr<std::string> format_tenant_url(const std::vector<proto::NodeRecord>& nodes,
                                        const proto::TenantRecord& tenant, UrlOptions options,
                                        UrlFormat format) {
  ASSIGN_OR_RETURN(std::vector<std::string> addresses, list_proxy_addresses(nodes, tenant, options));
  switch (format) {
    case UrlFormat::kPlain:
      return make_plain_url(addresses, tenant, options);
    case UrlFormat::kLibpq:
      return "postgresql:///" + make_libpq_parameters(addresses, tenant, options);
    case UrlFormat::kRails:
      // Rails rejects a list of hosts in a URL's authority, and even an empty authority overrides the query.
      return "postgresql:" + make_libpq_parameters(addresses, tenant, options);
    case UrlFormat::kJdbc:
      return fmt::format(
          "jdbc:postgresql://{}/{}?user={}&password={}&connectTimeout=1&sslResponseTimeout=1000",
          fmt::join(addresses, ","), tenant.name(), get_user(options), get_password(tenant, options));
    case UrlFormat::kNode:
    case UrlFormat::kList:
      break;
  }
  // Unlike libpq, node-postgres uses TLS only on request, and its "require" rejects a self-signed
  // certificate.
  const char* query = format == UrlFormat::kNode ? "?sslmode=no-verify" : "";
  for (std::string& address : addresses) address = make_plain_url({address}, tenant, options) + query;
  return fmt::format("{}", fmt::join(addresses, "\n"));
}

}  // namespace baton::tenant_client
