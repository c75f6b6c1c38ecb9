#include "node/http_endpoint.h"

#include <absl/strings/escaping.h>

#include "common/address.h"
#include "common/crypto.h"
#include "common/file.h"
#include "common/local_peers.h"
#include "common/version.h"
#include "http/server.h"
#include "rpc/server.h"

namespace baton::node {
namespace {

constexpr Duration kEventLoopTimeout = 3s;
constexpr http::ServerLimits kLimits = {.max_connection_count = 64, .max_body_bytes = 0, .idle_timeout = 30s};
/// A client that waits for an operation keeps its connection.
constexpr http::ServerLimits kApiLimits = {.max_connection_count = 512, .max_body_bytes = 64 * kKiB};

/// Prometheus sends the token as a bearer token; a browser sends it as the password of any user.
bool has_token(const http::ServerRequest& request, const std::string& token) {
  const std::string authorization = http::get_field(request.headers, "authorization");
  const std::string value = authorization.substr(authorization.find(' ') + 1);
  if (authorization.starts_with("Bearer ")) return is_equal_in_constant_time(value, token);
  std::string credentials;
  return authorization.starts_with("Basic ") && absl::Base64Unescape(value, &credentials) &&
         is_equal_in_constant_time(credentials.substr(credentials.find(':') + 1), token);
}

/// A web page can make its own host name resolve to loopback, but its requests still carry that name.
bool has_loopback_host(const http::ServerRequest& request) {
  const std::string field = http::get_field(request.headers, "host");
  return is_loopback_host(parse_address(field).value_or(HostPort{field}).host);
}

Task<http::Response> check_health(const Service* service) {
  Status status = service->check_health();
  status.Update(service->check_accepts_clients());
  if (!status.ok()) co_return make_text_response(503, std::string(status.message()));
  co_return service->is_recovering() ? make_text_response(503, "recovering") : make_text_response(200, "up");
}

Task<metrics::Snapshot> collect_metrics(const Node* node, const Service* service) {
  metrics::Snapshot snapshot;
  snapshot.add_gauge("baton_node_info", "Always 1",
                     {{"id", node->get_id()},
                      {"role", node->record.role()},
                      {"zone", node->record.node().zone()},
                      {"version", node->record.version()}},
                     1);
  snapshot.add_gauge("baton_node_feature_level", "The highest cluster feature level that the program knows",
                     {}, get_program_feature_level());
  snapshot.add_gauge("baton_node_cluster_feature_level", "The feature level at which the node writes", {},
                     get_cluster_feature_level());
  snapshot.add_gauge("baton_node_is_recovering", "1 until the node has caught up on every tenant", {},
                     service->is_recovering());
  snapshot.add_gauge("baton_node_is_healthy", "0 while the node answers but counts as down", {},
                     service->check_health().ok());
  snapshot.add_gauge("baton_node_is_catalog_current", "0 while the node works from its cached catalog", {},
                     node->catalog->is_current());
  std::error_code error;
  if (const auto space = std::filesystem::space(node->data_directory, error); !error) {
    snapshot.add_gauge("baton_node_disk_available_bytes", "Free space at data_dir", {}, space.available);
    snapshot.add_gauge("baton_node_disk_capacity_bytes", "Size of the file system at data_dir", {},
                       space.capacity);
  }
  service->collect_metrics(snapshot);
  co_return snapshot;
}

struct Endpoint {
  [[nodiscard]] StatusOr<http::Response> answer_request(http::Exchange& exchange) const {
    const http::ServerRequest& request = exchange.get_request();
    if (node.api_handler && request.path.starts_with("/v1/")) {
      std::string body(request.content_length, '\0');
      RETURN_IF_ERROR(exchange.read_body(body));
      return node.api_handler(exchange, std::move(body));
    }
    if (request.method != "GET" && request.method != "HEAD")
      return make_text_response(405, "only GET and HEAD are allowed");
    if (request.path == "/health")
      return wait_for_task(node.executor, check_health(&service), kEventLoopTimeout);
    const auto has_token_of = [&](const rpc::ClusterSecret& secret) {
      return has_token(request, secret.get_monitoring_token());
    };
    if (std::ranges::none_of(node.secret.list_accepted_secrets(), has_token_of) &&
        (requires_token || !has_loopback_host(request) || may_be_tenant_client(exchange.get_descriptor()))) {
      http::Response response = make_text_response(401, "the output of `baton monitoring token` is required");
      response.headers["www-authenticate"] = "Basic realm=\"Baton\"";
      return response;
    }
    if (request.path == "/metrics") {
      ASSIGN_OR_RETURN(const metrics::Snapshot snapshot,
                       wait_for_task(node.executor, collect_metrics(&node, &service), kEventLoopTimeout));
      return http::Response{
          200, {{"content-type", "text/plain; version=0.0.4"}}, metrics::render_text(snapshot)};
    }
    const auto route = node.http_routes.find(request.path);
    if (route == node.http_routes.end()) return make_text_response(404, "this node has no such path");
    return route->second(request.query);
  }

  const Node& node;
  const Service& service;
  bool requires_token = true;
};

StatusOr<http::TlsContext> load_tls_context(const Node& node, const NodeOptions& options) {
  if (options.http_certificate_file.empty()) return derive_tls_context(node);
  TlsIdentity identity;
  ASSIGN_OR_RETURN(identity.certificate, read_file(options.http_certificate_file));
  ASSIGN_OR_RETURN(identity.private_key, read_file(options.http_key_file));
  auto context = http::make_tls_context(identity);
  RETURN_IF_ERROR(add_context(
      context.status(), fmt::format("http_certificate_file={} with http_key_file={}",
                                    options.http_certificate_file.string(), options.http_key_file.string())));
  return context;
}

}  // namespace

StatusOr<http::TlsContext> derive_tls_context(const Node& node) {
  ASSIGN_OR_RETURN(const TlsIdentity identity,
                   node.secret.get_http_identity({node.advertised_host, "localhost"}));
  return http::make_tls_context(identity);
}

Status start_http_endpoint(Node& node, const Service& service, const NodeOptions& options) {
  // Its own event loop lets /health report a main event loop that is stuck.
  ASSIGN_OR_RETURN(auto listener, rpc::open_listener(start_event_loops("http", 1).front(),
                                                     to_string(*options.http_address)));
  node.record.set_http_address(to_string(HostPort{node.advertised_host, listener.local_endpoint().port()}));
  const Endpoint endpoint{node, service,
                          options.http_requires_token || !listener.local_endpoint().address().is_loopback()};
  ASSIGN_OR_RETURN(http::TlsContext tls_context, load_tls_context(node, options));
  const auto handle_exchange = [endpoint](http::Exchange& exchange) {
    const StatusOr<http::Response> result = endpoint.answer_request(exchange);
    const int error_status = absl::IsNotFound(result.status()) ? 404 : 503;
    http::Response response =
        result.ok() ? *result : make_text_response(error_status, std::string(result.status().message()));
    response.headers.insert({{"cache-control", "no-store"},
                             {"x-content-type-options", "nosniff"},
                             {"content-security-policy", "default-src 'self'; frame-ancestors 'none'"}});
    exchange.send_response(response);
  };
  http::start_server(std::move(listener), node.api_handler ? kApiLimits : kLimits, handle_exchange,
                     {.context = std::move(tls_context)});
  return OkStatus();
}

}  // namespace baton::node
