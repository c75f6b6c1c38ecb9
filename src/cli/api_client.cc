#include "cli/api_client.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <boost/asio/ip/host_name.hpp>

#include "common/crypto.h"
#include "controller/api/route.h"
#include "http/url.h"

namespace baton::cli {
namespace {

constexpr Duration kFlushTimeout = 1h;
constexpr int kWaitSeconds = 20;
constexpr size_t kMinAttemptCount = 3;
constexpr int kUnavailableStatus = 503;

std::string get_variable(const char* name) {
  const char* value = getenv(name);
  return value == nullptr ? "" : value;
}

proto::ApiRequest make_request(const std::string& method, const std::string& path, const Json& arguments) {
  proto::ApiRequest request;
  request.set_method(method);
  request.set_path(path);
  request.set_client_address(get_client_address());
  if (method == "GET" || method == "DELETE") {
    http::Fields query;
    for (const auto& [name, value] : arguments.items())
      query[name] = value.is_string() ? value.get<std::string>() : value.dump();
    request.set_query(http::encode_query(query));
  } else {
    request.set_body(arguments.dump(-1, ' ', false, Json::error_handler_t::replace));
  }
  return request;
}

Status check_controller_urls(const std::filesystem::path& directory, const std::vector<std::string>& urls) {
  ASSIGN_OR_RETURN(const auto cluster, ClusterClient::open(directory));
  ASSIGN_OR_RETURN(const auto controllers, cluster->list_nodes("controller"));
  for (const std::string& url : urls) {
    const auto has_url = [&](const proto::NodeRecord& record) {
      return !record.http_address().empty() &&
             make_http_url(record.http_address()) == absl::StripSuffix(url, "/");
    };
    if (std::ranges::none_of(controllers, has_url))
      return make_error(StatusCode::kInvalidArgument, "no controller of that directory has the URL {}", url);
  }
  return OkStatus();
}

/// Only the codes that a repeatable command accepts are distinguished.
Status parse_error(const Json& error) {
  const std::string message = error.value("message", "");
  for (const StatusCode code : {StatusCode::kNotFound, StatusCode::kAlreadyExists}) {
    Status status(code, message);
    if (error.value("code", "") == controller::api::classify_error(status).name) return status;
  }
  return absl::UnknownError(message);
}

StatusOr<Json> parse_response(const proto::ApiResponse& response) {
  Json document = Json::parse(response.body(), nullptr, /*allow_exceptions=*/false);
  if (document.is_object() && response.status() < 300) return document;
  if (!document.is_object() || !document["error"].is_object())
    return make_error(StatusCode::kUnavailable, "HTTP {}: {}", response.status(), response.body());
  return parse_error(document["error"]);
}

}  // namespace

std::vector<std::string> list_api_urls() {
  return absl::StrSplit(get_variable("BATON_URL"), ',', absl::SkipEmpty());
}

std::string get_client_address() { return fmt::format("{}@{}", getuid(), asio::ip::host_name()); }

StatusOr<ApiClient> ApiClient::open(const std::filesystem::path& directory, bool is_directory_explicit) {
  ApiClient client;
  client.urls_ = list_api_urls();
  if (client.urls_.empty()) return open_directory(directory);
  if (is_directory_explicit) {
    RETURN_IF_ERROR(
        add_context(check_controller_urls(directory, client.urls_),
                    fmt::format("--dir {} and BATON_URL may name different clusters; omit one of them",
                                directory.string())));
  }
  client.token_ = http::encode_percent(get_variable("BATON_TOKEN"));
  if (client.token_.empty()) return absl::InvalidArgumentError("BATON_URL is set, but BATON_TOKEN is not");
  client.http_client_ =
      std::make_unique<http::Client>(http::TlsOptions{.ca_file = get_variable("BATON_CA_FILE")});
  return client;
}

StatusOr<ApiClient> ApiClient::open_directory(const std::filesystem::path& directory) {
  ApiClient client;
  ASSIGN_OR_RETURN(client.cluster_, ClusterClient::open(directory));
  return client;
}

StatusOr<Json> ApiClient::send_request(const std::string& method, const std::string& path,
                                       const Json& arguments) {
  return exchange_request(make_request(method, path, arguments));
}

StatusOr<Json> ApiClient::run_operation(const std::string& method, const std::string& path, Json arguments) {
  arguments["wait"] = kWaitSeconds;
  proto::ApiRequest request = make_request(method, path, arguments);
  request.set_idempotency_key(encode_hex(generate_random_bytes(16)));
  ASSIGN_OR_RETURN(Json operation, exchange_request(request));
  const std::string id = operation.value("id", "");
  while (operation["state"] == "running") {
    const StatusOr<Json> result = send_request("GET", "/v1/operations/" + id, {{"wait", kWaitSeconds}});
    if (!result.ok())
      return make_error(StatusCode::kUnavailable, "operation {} may continue: {}", id, result.status());
    operation = *result;
  }
  if (operation["state"] == "failed") return parse_error(operation["error"]);
  return operation;
}

StatusOr<Json> ApiClient::list_items(const std::string& path, const std::string& member, Json arguments) {
  Json items = Json::array();
  arguments["limit"] = 1000;
  do {
    ASSIGN_OR_RETURN(Json page, send_request("GET", path, arguments));
    for (Json& item : page[member]) items.push_back(std::move(item));
    arguments["after"] = page["next"];
  } while (!arguments["after"].is_null());
  return items;
}

StatusOr<proto::ApiResponse> ApiClient::exchange_once(const proto::ApiRequest& request) {
  const Duration timeout = request.path().ends_with("/flush") ? kFlushTimeout : kControllerTimeout;
  if (cluster_) return cluster_->call_role<proto::ApiResponse>("controller", request, timeout);
  http::ClientRequest message{
      .method = request.method(),
      .url = fmt::format("{}{}?{}", absl::StripSuffix(urls_.front(), "/"), request.path(), request.query()),
      .headers = {{"authorization", "Bearer " + token_}, {"content-type", "application/json"}},
      .body = request.body(),
      .idle_timeout = timeout};
  if (!request.idempotency_key().empty()) message.headers["idempotency-key"] = request.idempotency_key();
  const StatusOr<http::Response> reply = http_client_->send(message);
  if (!reply.ok() || reply->status == kUnavailableStatus) std::ranges::rotate(urls_, urls_.begin() + 1);
  RETURN_IF_ERROR(reply.status());
  proto::ApiResponse response;
  response.set_status(reply->status);
  response.set_body(reply->body);
  return response;
}

StatusOr<Json> ApiClient::exchange_request(const proto::ApiRequest& request) {
  const bool starts_operation = !request.idempotency_key().empty();
  // Without a controller at this point, the request is certain to have no effect.
  if (cluster_) RETURN_IF_ERROR(cluster_->find_live_address("controller").status());
  const bool is_repeatable = starts_operation || request.method() == "GET";
  // A request that is sent only once must go to a controller that answers.
  if (!is_repeatable && urls_.size() > 1) RETURN_IF_ERROR(send_request("GET", "/v1/openapi.json").status());
  for (size_t attempt = 1;; ++attempt) {
    const StatusOr<proto::ApiResponse> response = exchange_once(request);
    // Another controller may have a current catalog.
    if (response.ok() && response->status() == kUnavailableStatus && is_repeatable && attempt < urls_.size())
      continue;
    if (response.ok()) return parse_response(*response);
    if ((!is_repeatable && !request.path().ends_with("/flush")) ||
        attempt >= std::max(kMinAttemptCount, urls_.size()) ||
        (cluster_ && !cluster_->find_live_address("controller").ok())) {
      return starts_operation
                 ? add_context(response.status(), "the operation continues if a controller has stored it")
                 : response.status();
    }
  }
}

std::string make_tenant_path(const std::string& name, std::string_view suffix) {
  return fmt::format("/v1/tenants/{}{}", http::encode_percent(name), suffix);
}

}  // namespace baton::cli
