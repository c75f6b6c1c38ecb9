#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <google/protobuf/util/json_util.h>

#include "common/cluster_time.h"
#include "controller/api/route.h"
#include "http/url.h"

namespace baton::controller::api {
namespace {

constexpr int kMaxJsonDepth = 3;
constexpr uint32_t kDefaultPageSize = 100;
constexpr uint32_t kMaxPageSize = 1000;
constexpr uint32_t kMaxWaitSeconds = 60;

bool match_path(const std::string& pattern, const std::string& path, std::string& subject) {
  const std::vector<std::string> expected_segments = absl::StrSplit(pattern, '/');
  const std::vector<std::string> segments = absl::StrSplit(path, '/');
  return std::ranges::equal(expected_segments, segments,
                            [&](const std::string& expected, const std::string& segment) {
                              if (expected.starts_with('{')) subject = segment;
                              return expected.starts_with('{') ? !segment.empty() : expected == segment;
                            });
}

StatusOr<const Route*> find_route(const proto::ApiRequest& request, std::string& subject) {
  std::vector<std::string> methods;
  for (const Route& route : get_routes()) {
    if (!match_path(route.path, request.path(), subject)) continue;
    if (route.method == request.method()) return &route;
    methods.push_back(route.method);
  }
  if (methods.empty())
    return make_error(StatusCode::kNotFound, "no route has the path {:?}; /v1/openapi.json lists them",
                      request.path());
  return make_error(StatusCode::kUnimplemented, "this path accepts only {}", fmt::join(methods, ", "));
}

/// Returns the members of the body together with the query's parameters.
StatusOr<nlohmann::json> parse_members(const proto::ApiRequest& request) {
  bool is_too_deep = false;
  const auto check_depth = [&](int depth, auto, auto&) { return !(is_too_deep |= depth > kMaxJsonDepth); };
  auto members = nlohmann::json::parse(request.body().empty() ? "{}" : request.body(), check_depth,
                                       /*allow_exceptions=*/false);
  if (is_too_deep || !members.is_object())
    return make_error(StatusCode::kInvalidArgument, "the body is not a JSON object of at most {} levels",
                      kMaxJsonDepth);
  ASSIGN_OR_RETURN(const http::Fields parameters, http::decode_query(request.query()));
  for (const auto& [name, value] : parameters) {
    if (members.contains(name) && name != "wait")
      return make_error(StatusCode::kInvalidArgument, "{:?} is both in the query and in the body", name);
    const auto* field = proto::ApiArguments::descriptor()->FindFieldByName(name);
    const bool is_boolean = field != nullptr &&
                            field->type() == google::protobuf::FieldDescriptor::TYPE_BOOL &&
                            (value == "true" || value == "false");
    members[name] = is_boolean ? nlohmann::json(value == "true") : nlohmann::json(value);
  }
  return members;
}

Status merge_member(const std::string& name, const nlohmann::json& value,
                    google::protobuf::Message& message) {
  const std::unique_ptr<google::protobuf::Message> parsed(message.New());
  const std::string text =
      nlohmann::json::object({{name, value}}).dump(-1, ' ', false, Json::error_handler_t::replace);
  if (!google::protobuf::util::JsonStringToMessage(text, parsed.get()).ok())
    return make_error(StatusCode::kInvalidArgument, "{:?} does not have the type that /v1/openapi.json lists",
                      name);
  message.MergeFrom(*parsed);
  return OkStatus();
}

void remove_repeated_resets(proto::TenantOptions& options) {
  std::set<std::string> names;
  for (const std::string& name : options.reset_settings()) names.insert(absl::AsciiStrToLower(name));
  options.mutable_reset_settings()->Assign(names.begin(), names.end());
}

Status resolve_expiry(Call& call) {
  const int64_t now_us = get_cluster_time_us();
  // Such a value has another unit. A repeated request can have a time that has just passed.
  if (const int64_t time_us = call.options.expires_at_us(); time_us != 0 && time_us < now_us - 24h / 1us)
    return make_error(StatusCode::kInvalidArgument, "expires_at_us={} is over a day in the past", time_us);
  if (!call.arguments.has_expires_in_seconds()) return OkStatus();
  if (call.options.has_expires_at_us())
    return absl::InvalidArgumentError("expires_at_us and expires_in_seconds exclude each other");
  const int64_t seconds = call.arguments.expires_in_seconds();
  call.options.set_expires_at_us(seconds == 0 ? 0 : now_us + seconds * 1'000'000);
  return OkStatus();
}

}  // namespace

Status parse_request(const proto::ApiRequest& request, const Route*& route, Call& call) {
  ASSIGN_OR_RETURN(route, find_route(request, call.subject));
  ASSIGN_OR_RETURN(const nlohmann::json members, parse_members(request));
  for (const auto& [name, value] : members.items()) {
    if (std::ranges::count(route->argument_names, name) > 0) {
      RETURN_IF_ERROR(merge_member(name, value, call.arguments));
    } else if (route->accepts_options &&
               proto::TenantOptions::descriptor()->FindFieldByName(name) != nullptr) {
      RETURN_IF_ERROR(merge_member(name, value, call.options));
    } else {
      return make_error(StatusCode::kInvalidArgument, "{} {} has no argument {:?}", route->method,
                        route->path, name);
    }
  }
  proto::ApiArguments& arguments = call.arguments;
  if (!arguments.has_limit()) arguments.set_limit(kDefaultPageSize);
  if (arguments.limit() == 0 || arguments.limit() > kMaxPageSize)
    return make_error(StatusCode::kInvalidArgument, "limit={} is not between 1 and {}", arguments.limit(),
                      kMaxPageSize);
  if (arguments.wait() > kMaxWaitSeconds)
    return make_error(StatusCode::kInvalidArgument, "wait={} exceeds {} seconds", arguments.wait(),
                      kMaxWaitSeconds);
  remove_repeated_resets(call.options);
  return resolve_expiry(call);
}

}  // namespace baton::controller::api
