#include "object_store/request_signer.h"

#include <absl/time/clock.h>

#include <pugixml.hpp>

#include "http/url.h"
#include "object_store/store_clock.h"

namespace baton::object_store {
namespace {

/// After this long, requests go to the configured endpoint again, because a redirect can be temporary.
constexpr Duration kRedirectLifetime = 1min;

std::string get_scheme(const std::string& url) { return url.substr(0, url.find('/') + 2); }

std::string get_host(const std::string& url) {
  const std::string rest = url.substr(get_scheme(url).size());
  return rest.substr(0, rest.find_first_of("/?"));
}

}  // namespace

std::string get_error_field(const http::Response& response, const char* name) {
  pugi::xml_document document;
  document.load_buffer(response.body.data(), response.body.size());
  return document.child("Error").child_value(name);
}

RequestSigner::RequestSigner(const S3Options& options)
    : bucket_(options.bucket),
      scheme_(get_scheme(options.endpoint)),
      configured_location_{(options.is_virtual_hosted ? bucket_ + "." : "") + get_host(options.endpoint),
                           options.region.empty() ? "us-east-1" : options.region, options.is_virtual_hosted},
      credentials_(options) {}

StatusOr<http::ClientRequest> RequestSigner::sign_request(SignedRequest request) {
  std::unique_lock lock(mutex_);
  if (Clock::now() >= location_expiry_) location_ = configured_location_;
  const Location location = location_;
  const absl::Time server_time = absl::Now() + clock_offset_;
  lock.unlock();

  ASSIGN_OR_RETURN(const AccessKeys keys, credentials_.get_keys(server_time));
  if (!location.is_virtual_hosted) request.path.insert(0, "/" + bucket_);
  if (request.path.empty()) request.path = "/";
  request.headers["host"] = location.host;
  request.headers[kDateHeader] = absl::FormatTime(kDateFormat, server_time, absl::UTCTimeZone());
  if (!keys.session_token.empty()) request.headers["x-amz-security-token"] = keys.session_token;
  http::ClientRequest result{.method = request.method,
                             .url = scheme_ + location.host + http::encode_percent(request.path, "/"),
                             .headers = request.headers};
  if (!request.query.empty()) result.url += "?" + http::encode_query(request.query);
  result.headers["authorization"] =
      make_authorization(request, {keys.access_key, keys.secret_key, location.region});
  return result;
}

bool RequestSigner::adapt_to_response(const http::Response& response) {
  if (response.status < 300 || response.status > 403) return false;
  const std::string code = get_error_code(response);
  if (code == "RequestTimeTooSkewed") return correct_clock(response);
  if (response.status == 401 || response.status == 403 || code == "ExpiredToken" || code == "InvalidToken" ||
      code == "TokenRefreshRequired")
    return credentials_.request_renewal();
  return (response.status < 400 || code == "AuthorizationHeaderMalformed") && follow_redirect(response);
}

bool RequestSigner::follow_redirect(const http::Response& response) {
  const std::string url = http::get_field(response.headers, "location");
  if (!url.empty() && get_scheme(url) != scheme_) return false;
  const std::string host = url.empty() ? get_error_field(response, "Endpoint") : get_host(url);
  std::string region = http::get_field(response.headers, "x-amz-bucket-region");
  if (region.empty()) region = get_error_field(response, "Region");
  if (host.empty() && region.empty()) return false;
  const std::lock_guard lock(mutex_);
  if (!host.empty()) location_ = {host, location_.region, host.starts_with(bucket_ + ".")};
  if (!region.empty()) location_.region = region;
  location_expiry_ = Clock::now() + kRedirectLifetime;
  return true;
}

bool RequestSigner::correct_clock(const http::Response& response) {
  absl::Time server_time;
  if (!absl::ParseTime(absl::RFC3339_full, get_error_field(response, "ServerTime"), &server_time, nullptr) &&
      !absl::ParseTime(kHttpDateFormat, http::get_field(response.headers, "date"), &server_time, nullptr)) {
    return false;
  }
  const std::lock_guard lock(mutex_);
  clock_offset_ = server_time - absl::Now();
  return true;
}

}  // namespace baton::object_store
