#include "controller/api/server.h"

#include <poll.h>

#include <boost/asio/use_future.hpp>

#include "common/cluster_time.h"
#include "common/crypto.h"
#include "controller/api/audit_log.h"
#include "controller/api/stall_monitor.h"
#include "controller/api/tokens.h"
#include "controller/api/write_budget.h"
#include "controller/operation/audit_entry.h"
#include "controller/operation/requests.h"
#include "http/server.h"
#include "http/url.h"

namespace baton::controller::api {
namespace {

/// Refused requests must not fill etcd. Beyond this many per actor and minute, the node logs one warning.
constexpr int kMaxAuditedRefusalCount = 300;
/// The usual size of an ended operation and its audit entry.
constexpr size_t kOperationBytes = kKiB;

proto::ApiResponse make_response(int http_status, const Json& document) {
  proto::ApiResponse response;
  response.set_status(http_status);
  response.set_body(document.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n");
  return response;
}

std::string get_peer_host(int descriptor) {
  asio::ip::tcp::endpoint endpoint;
  auto size_bytes = static_cast<socklen_t>(endpoint.capacity());
  getpeername(descriptor, endpoint.data(), &size_bytes);
  return endpoint.address().to_string();
}

bool has_peer_closed(int descriptor) {
  pollfd entry = {.fd = descriptor, .events = POLLRDHUP};
  return poll(&entry, 1, 0) == 1;
}

bool is_change(const Route& route) { return route.method != "GET" && !route.path.ends_with("/flush"); }

class Server {
 public:
  explicit Server(Cluster& cluster) : cluster_(&cluster), stall_monitor_(cluster.node.executor) {}

  /// Without `token_text`, the client has the cluster secret.
  Task<StatusOr<proto::ApiResponse>> handle_request(std::optional<std::string> token_text,
                                                    proto::ApiRequest request,
                                                    std::function<bool()> is_disconnected) {
    if (request.method() == "GET" && request.path() == "/v1/openapi.json")
      co_return make_response(200, make_openapi_document());
    Call call{.cluster = cluster_};
    const Route* route = nullptr;
    const Status syntax_status = parse_request(request, route, call);
    Status stall_status;
    if (route != nullptr && is_change(*route))
      stall_status = co_await stall_monitor_.check_request(is_disconnected);
    Status status = co_await identify_actor(std::move(token_text), &request, &call);
    if (route != nullptr) status.Update(authorize_call(*route, call));
    status.Update(syntax_status);
    status.Update(stall_status);
    if (status.ok()) status = admit_call(*route, call);
    StatusOr<Json> result;
    std::optional<proto::AuditEntry> unfinished;
    if (status.ok() && is_change(*route) && !route->starts_operation()) {
      unfinished = mark_unfinished(make_entry(*route, call, status));
      // A swap must work while etcd is full.
      (co_await store_audit_entry(cluster_, *unfinished)).IgnoreError();
    }
    if (status.ok()) {
      result = co_await route->handler(&call);
      status = result.status();
    }
    if (unfinished || (route != nullptr && needs_audit_entry(*route, call, status))) {
      const Status audit_status =
          co_await store_audit_entry(cluster_, make_entry(*route, call, status), unfinished);
      // A change has taken effect, whereas a password can still be withheld.
      if (route->method == "GET") status.Update(audit_status);
    }
    if (status.ok()) co_return make_response(call.http_status, *result);
    Json error = describe_error(status);
    // A client that repeats a deletion takes not_found for success.
    if (route == nullptr && absl::IsNotFound(status)) error["code"] = "unknown_route";
    co_return make_response(classify_error(status).http_status, {{"error", error}});
  }

  Task<> answer_rpc(rpc::Responder responder, proto::ApiRequest request) {
    const auto is_disconnected = [&] { return !responder.get_connection()->is_open(); };
    responder.reply(co_await handle_request(std::nullopt, std::move(request), is_disconnected));
  }

  http::Response handle_exchange(const http::Exchange& exchange, std::string body) {
    const http::ServerRequest& message = exchange.get_request();
    proto::ApiRequest request;
    request.set_method(message.method);
    request.set_path(message.path);
    request.set_query(http::encode_query(message.query));
    request.set_body(std::move(body));
    request.set_idempotency_key(http::get_field(message.headers, "idempotency-key"));
    request.set_client_address(get_peer_host(exchange.get_descriptor()));
    const std::string authorization = http::get_field(message.headers, "authorization");
    const std::string token_text =
        authorization.starts_with("Bearer ") ? authorization.substr(authorization.find(' ') + 1) : "";
    const proto::ApiResponse response =
        *asio::co_spawn(
             cluster_->node.executor,
             handle_request(token_text, request, std::bind_front(has_peer_closed, exchange.get_descriptor())),
             asio::use_future)
             .get();
    http::Fields headers = {{"content-type", "application/json"}};
    if (response.status() == 401) headers["www-authenticate"] = "Bearer";
    return {response.status(), headers, response.body()};
  }

 private:
  Task<Status> identify_actor(std::optional<std::string> token_text, const proto::ApiRequest* request,
                              Call* call) {
    call->actor.set_name("(no valid token)");
    call->actor.set_address(http::encode_percent(request->client_address(), ":@"));
    if (token_text) {
      CO_RETURN_IF_ERROR(co_await authenticate_token(call, *token_text));
    } else {
      call->token.set_name(make_cluster_actor().name());
      call->token.add_actions("admin");
    }
    call->actor.set_name(call->token.name());
    call->actor.set_project(call->token.project());
    call->actor.set_is_admin(allows_action(call->token, "admin"));
    if (request->idempotency_key().empty()) co_return OkStatus();
    std::memcpy(&call->operation_id, compute_sha256(call->token.hash() + request->idempotency_key()).data(),
                sizeof(call->operation_id));
    http::Fields query = http::decode_query(request->query()).value_or(http::Fields());
    query.erase("wait");
    call->request_hash = compute_sha256(fmt::format("{} {} {} {}", request->method(), request->path(),
                                                    http::encode_query(query), request->body()));
    co_return OkStatus();
  }

  Status admit_call(const Route& route, const Call& call) {
    if (!is_change(route)) return OkStatus();
    if (!call.request_hash.empty() && !route.starts_operation()) {
      return make_error(StatusCode::kInvalidArgument,
                        "{} {} stores no operation, so it does not accept the header Idempotency-Key",
                        route.method, route.path);
    }
    const bool is_revocation = route.method == "DELETE" && !route.starts_operation();
    if (call.token_revision == 0 || is_revocation) return OkStatus();
    // The options are copied into a record and an audit entry. So is the tenant, unless it is only updated.
    size_t copied_bytes = call.options.ByteSizeLong();
    if (const catalog::TenantPtr tenant = cluster_->node.catalog->find_tenant(call.subject);
        tenant && route.starts_operation() && route.method != "PATCH")
      copied_bytes += tenant->ByteSizeLong();
    return write_budget_.charge_request(call.actor, kOperationBytes + 2 * copied_bytes, Clock::now());
  }

  bool needs_audit_entry(const Route& route, const Call& call, const Status& status) {
    const bool is_denied = absl::IsUnauthenticated(status) || absl::IsPermissionDenied(status);
    if (call.has_operation || (route.method == "GET" && route.action != "url" && !is_denied)) return false;
    if (status.ok()) return true;
    if (Clock::now() >= window_end_time_) {
      refusal_counts_.clear();
      window_end_time_ = Clock::now() + 1min;
    }
    const int count = ++refusal_counts_[call.actor.name()];
    if (count == kMaxAuditedRefusalCount + 1)
      spdlog::warn("the audit log omits further refusals of {} in this minute", call.actor.name());
    return count <= kMaxAuditedRefusalCount;
  }

  [[nodiscard]] proto::AuditEntry make_entry(const Route& route, const Call& call,
                                             const Status& status) const {
    proto::AuditEntry entry;
    entry.set_id(generate_random_id());
    entry.set_time_us(get_cluster_time_us());
    *entry.mutable_actor() = call.actor;
    entry.set_action(
        fmt::format("{} {}{}", route.method, route.path, call.arguments.admin() ? "?admin=true" : ""));
    entry.set_project(call.actor.project());
    if (route.path.starts_with("/v1/tenants/") && validate_tenant_name(call.subject).ok())
      entry.set_tenant_name(call.subject);
    if (const catalog::TenantPtr tenant = cluster_->node.catalog->find_tenant(entry.tenant_name()))
      set_audited_tenant(*tenant, entry);
    entry.mutable_changes()->Assign(call.changes.begin(), call.changes.end());
    entry.set_error_code(status.raw_code());
    entry.set_error_message(std::string(status.message()));
    return entry;
  }

  Cluster* cluster_;
  StallMonitor stall_monitor_;
  WriteBudget write_budget_;
  std::map<std::string, int> refusal_counts_;
  TimePoint window_end_time_;
};

}  // namespace

ErrorKind classify_error(const Status& status) {
  static const std::map<StatusCode, ErrorKind> kinds = {
      {StatusCode::kInvalidArgument, {400, "invalid_argument"}},
      {StatusCode::kOutOfRange, {400, "out_of_range"}},
      {StatusCode::kUnauthenticated, {401, "unauthenticated"}},
      {StatusCode::kPermissionDenied, {403, "permission_denied"}},
      {StatusCode::kNotFound, {404, "not_found"}},
      {StatusCode::kUnimplemented, {405, "method_not_allowed"}},
      {StatusCode::kAlreadyExists, {409, "already_exists"}},
      {StatusCode::kAborted, {409, "busy"}},
      {StatusCode::kCancelled, {409, "canceled"}},
      {StatusCode::kFailedPrecondition, {409, "failed_precondition"}},
      {StatusCode::kDataLoss, {500, "data_loss"}}};
  if (kinds.contains(status.code())) return kinds.at(status.code());
  return is_retryable(status) ? ErrorKind{503, "unavailable"} : ErrorKind{500, "internal"};
}

Json describe_error(const Status& status) {
  if (status.ok()) return nullptr;
  return {{"code", classify_error(status).name}, {"message", std::string(status.message())}};
}

void add_api_handlers(Cluster& cluster) {
  const auto server = std::make_shared<Server>(cluster);
  cluster.node.router->add_handler<proto::ApiRequest>(
      [server](const rpc::Responder& responder, proto::ApiRequest&& request, std::string_view) {
        spawn(responder.get_connection()->get_executor(), server->answer_rpc(responder, std::move(request)));
      });
  cluster.node.api_handler = std::bind_front(&Server::handle_exchange, server);
}

}  // namespace baton::controller::api
