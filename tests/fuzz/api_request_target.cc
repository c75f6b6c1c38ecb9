// Requests to the HTTP API, which a controller parses before it has checked their token.

#include <absl/strings/str_split.h>

#include "controller/api/route.h"
#include "targets.h"

namespace baton::fuzz {
namespace {

/// The lines of `input` are the method, the path, the query and the body.
bool parse_api_request(std::string_view input) {
  std::vector<std::string> parts = absl::StrSplit(std::string(input), absl::MaxSplits('\n', 3));
  parts.resize(4);
  proto::ApiRequest request;
  request.set_method(parts[0]);
  request.set_path(parts[1]);
  request.set_query(parts[2]);
  request.set_body(parts[3]);
  controller::api::Call call;
  const controller::api::Route* route = nullptr;
  if (!controller::api::parse_request(request, route, call).ok()) return false;
  BATON_CHECK(route->accepts_options || call.options.settings().empty());
  return true;
}

std::vector<std::string> make_api_requests() {
  return {"GET\n/v1/tenants\nlimit=5&after=main\n", "DELETE\n/v1/tenants/main\npurge=true\n",
          "PATCH\n/v1/tenants/main\nwait=1\n{\"replica_count\": 1, \"settings\": {\"work_mem\": \"8MB\"}}"};
}

}  // namespace

const Target kApiRequestTarget = {parse_api_request, make_api_requests};

}  // namespace baton::fuzz
