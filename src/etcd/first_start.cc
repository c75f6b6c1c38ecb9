#include "etcd/first_start.h"

#include <absl/strings/match.h>

#include <mutex>
#include <nlohmann/json.hpp>
#include <set>

#include "catalog/etcd_client.h"
#include "common/crypto.h"
#include "http/server.h"
#include "rpc/server.h"

namespace baton::etcd_member {
namespace {

using Json = nlohmann::json;

constexpr std::string_view kBootstrapPath = "baton/bootstrap";

std::string generate_token() { return fmt::format("{:016x}", generate_random_id()); }

std::string get_text(const Json& object, const char* name) {
  return object.contains(name) && object[name].is_string() ? object[name].get<std::string>() : "";
}

/// Returns the token of the member at `peer_url`.
StatusOr<std::string> call_member(http::Client& client, const std::string& peer_url, std::string_view path,
                                  std::string_view body) {
  ASSIGN_OR_RETURN(const http::Response response, client.send({.method = "POST",
                                                               .url = fmt::format("{}/v3/{}", peer_url, path),
                                                               .body = body,
                                                               .idle_timeout = 2s}));
  const Json reply = Json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  if (std::string token = get_text(reply, "token"); !token.empty()) return token;
  return make_error(StatusCode::kUnavailable, "the etcd member at {} is not waiting for a first start",
                    peer_url);
}

}  // namespace

struct EtcdFirstStart::State {
  const EmptyEtcdMember self;
  std::mutex mutex;
  std::string token = generate_token();
  std::optional<std::string> cluster_token;

  Status coordinate_first_start() const {
    http::Client client({.identity = self.identity});
    std::set<std::string> tokens;
    for (const std::string& url : self.configured_urls) {
      ASSIGN_OR_RETURN(std::string member_token, call_member(client, url, catalog::kEmptyMemberPath, "{}"));
      tokens.insert(std::move(member_token));
    }
    // This member is the last, because it then closes its ports.
    std::vector<std::string> urls = self.configured_urls;
    std::ranges::stable_partition(urls, [this](const std::string& url) { return url != self.peer_url; });
    Status status;
    for (const std::string& url : urls)
      status.Update(call_member(client, url, kBootstrapPath,
                                Json{{"secret", self.first_start_secret}, {"tokens", tokens}}.dump())
                        .status());
    return status;
  }

  /// Returns this member's token.
  StatusOr<std::string> handle_request(http::Exchange& exchange) {
    const std::string& path = exchange.get_request().path;
    std::string body(exchange.get_request().content_length, '\0');
    RETURN_IF_ERROR(exchange.read_body(body));
    const Json request = Json::parse(body, nullptr, /*allow_exceptions=*/false);
    if (!path.ends_with(catalog::kEmptyMemberPath) &&
        !is_equal_in_constant_time(get_text(request, "secret"), self.first_start_secret))
      return absl::UnavailableError(
          "this member is empty; if all have lost their data, run `baton catalog restore`");
    if (path.ends_with(catalog::kFirstStartPath)) RETURN_IF_ERROR(coordinate_first_start());
    const std::lock_guard lock(mutex);
    if (path.ends_with(kBootstrapPath) && !cluster_token) {
      if (!absl::StrContains(body, token))
        return absl::UnavailableError("the request lacks this member's token");
      cluster_token = encode_hex(compute_sha256(body));
    }
    return token;
  }

  void serve_request(http::Exchange& exchange) {
    if (exchange.get_request().path == "/members") {
      exchange.send_response({.body = "[]"});
    } else if (const StatusOr<std::string> result = handle_request(exchange); result.ok()) {
      exchange.send_response({.body = Json{{"header", Json::object()}, {"token", *result}}.dump()});
    } else {
      exchange.send_response(
          {.status = 503, .body = Json{{"message", std::string(result.status().message())}}.dump()});
    }
    // A client that kept this connection would never reach etcd.
    exchange.close_connection();
  }
};

EtcdFirstStart::EtcdFirstStart(EmptyEtcdMember self) : state_(new State{std::move(self)}) {}

Status EtcdFirstStart::start_servers() {
  for (const std::string& address : {state_->self.peer_listen, state_->self.client_listen}) {
    ASSIGN_OR_RETURN(auto listener, rpc::open_listener(pool_.get_executor(), address));
    ASSIGN_OR_RETURN(http::TlsContext context, http::make_tls_context(state_->self.identity));
    http::start_server(std::move(listener), {}, std::bind_front(&State::serve_request, state_),
                       {.context = std::move(context)});
  }
  return OkStatus();
}

std::optional<std::string> EtcdFirstStart::get_cluster_token() const {
  const std::lock_guard lock(state_->mutex);
  return state_->cluster_token;
}

bool EtcdFirstStart::refuse_first_start() {
  const std::lock_guard lock(state_->mutex);
  if (!state_->cluster_token) state_->token = generate_token();
  return !state_->cluster_token;
}

}  // namespace baton::etcd_member
