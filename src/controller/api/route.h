#pragma once

#include <nlohmann/json.hpp>

#include "controller/cluster.h"
#include "protocol/api.pb.h"
#include "protocol/operation.pb.h"

namespace baton::controller::api {

using Json = nlohmann::ordered_json;

/// An authenticated and parsed request.
struct Call {
  Cluster* cluster = nullptr;
  proto::ApiToken token;
  /// 0 for the cluster secret.
  int64_t token_revision = 0;
  proto::Actor actor;
  /// The value of the path's parameter.
  std::string subject;
  proto::ApiArguments arguments;
  proto::TenantOptions options;
  /// Both derive from the idempotency key, and are empty without one.
  uint64_t operation_id = 0;
  std::string request_hash;

  /// The handler sets these.
  int http_status = 200;
  /// The executor writes the audit entry of an operation.
  bool has_operation = false;
  std::vector<proto::FieldChange> changes;
};

struct Route {
  [[nodiscard]] bool starts_operation() const {
    return method != "GET" && std::ranges::count(argument_names, "wait") > 0;
  }

  std::string method;
  /// At most one segment is a parameter, in braces.
  std::string path;
  /// The action that a token needs. Without one, any token is accepted.
  std::string action;
  std::string summary;
  Task<StatusOr<Json>> (*handler)(Call* call) = nullptr;
  /// Fields of ApiArguments.
  std::vector<std::string> argument_names;
  bool accepts_options = false;
};

const std::vector<Route>& get_routes();

/// Sets call.subject, call.arguments and call.options. Returns the route also if that fails after it was
/// found.
Status parse_request(const proto::ApiRequest& request, const Route*& route, Call& call);

struct ErrorKind {
  int http_status;
  std::string_view name;
};
ErrorKind classify_error(const Status& status);
Json describe_error(const Status& status);

Json make_openapi_document();

}  // namespace baton::controller::api
