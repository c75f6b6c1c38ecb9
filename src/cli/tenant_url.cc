#include "cli/tenant_url.h"

#include <absl/strings/str_replace.h>
#include <poll.h>

#include <algorithm>

#include "importer/secrets.h"
#include "rpc/connection.h"

namespace baton::cli {
namespace {

using namespace std::string_view_literals;

constexpr Duration kProbeTimeout = 500ms;
constexpr std::string_view kSslRequest = "\0\0\0\x08\x04\xD2\x16\x2F"sv;

/// A frozen proxy's kernel still accepts connections, so the probe needs an answer from the process.
bool is_proxy_responsive(const std::string& address) {
  asio::io_context context;
  auto socket = run_until_complete(context, rpc::connect_socket(address, kProbeTimeout));
  if (!socket.ok()) return false;
  boost::system::error_code error;
  socket->write_some(asio::buffer(kSslRequest.data(), kSslRequest.size()), error);
  pollfd descriptor{.fd = socket->native_handle(), .events = POLLIN};
  return !error && poll(&descriptor, 1, static_cast<int>(to_milliseconds(kProbeTimeout))) == 1;
}

}  // namespace

StatusOr<std::string> make_tenant_url(ClusterClient& cluster, const proto::TenantRecord& tenant,
                                      UrlOptions options, bool has_password) {
  ASSIGN_OR_RETURN(const auto nodes, cluster.list_nodes());
  ASSIGN_OR_RETURN(std::vector<std::string> addresses, list_proxy_addresses(nodes, tenant, options));
  std::ranges::rotate(addresses, std::find_if(addresses.begin(), addresses.end() - 1, is_proxy_responsive));
  return make_plain_url(addresses, tenant, options, has_password);
}

StatusOr<std::string> make_import_url(ClusterClient& cluster, const proto::TenantRecord& tenant) {
  ASSIGN_OR_RETURN(std::string url, make_tenant_url(cluster, tenant, {.is_admin = true}));
  url += "?options=--event_triggers%3Doff%20--statement_timeout%3D0%20--transaction_timeout%3D0";
  // The options of user mappings and the settings of roles can contain passwords.
  for (const char* setting : importer::kUnrecordedSettings)
    url += "%20--" + absl::StrReplaceAll(setting, {{"=", "%3D"}});
  return url;
}

std::string make_database_url(const std::string& import_url, const std::string& tenant_name,
                              const std::string& database_name) {
  return fmt::format("{}%20-c%20baton.tenant%3D{}&dbname={}", import_url, tenant_name, database_name);
}

}  // namespace baton::cli
