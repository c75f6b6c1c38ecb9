#include "object_store/s3_transport.h"

#include <algorithm>
#include <thread>

#include "common/checksum.h"
#include "common/crypto.h"
#include "object_store/store_clock.h"

namespace baton::object_store {
namespace {

/// A larger payload is protected by a signed CRC-32C instead of SHA-256, which costs 10 times the CPU.
constexpr size_t kMaxHashedPayloadBytes = 256 * kKiB;
constexpr Duration kMinHedgeDelay = 50ms;
constexpr Duration kIdleTimeout = 10s;
/// The slowest rate at which a server is expected to make a received object durable.
constexpr uint64_t kMinSyncBytesPerSecond = 8 * kMiB;
constexpr Duration kInitialBackoff = 20ms;
constexpr Duration kMaxBackoff = 500ms;

bool is_transient(const http::Response& response) {
  if (response.status == 400) {
    const std::string code = get_error_code(response);
    return code == "RequestTimeout" || code == "BadDigest" || code == "IncompleteBody";
  }
  return (response.status >= 500 && response.status != 501) || response.status == 408 ||
         response.status == 409 || response.status == 429;
}

http::Fields make_payload_headers(const S3Request& request) {
  const bool is_hashed = request.body.size() <= kMaxHashedPayloadBytes;
  http::Fields headers = {
      {kPayloadHashHeader, is_hashed ? encode_hex(compute_sha256(request.body)) : kUnsignedPayload}};
  // A bucket with Object Lock refuses a PUT without a checksum.
  if (!is_hashed || request.method == "PUT")
    headers[kCrc32cHeader] = encode_crc32c(compute_crc32c(request.body));
  return headers;
}

/// S3 can fail a write after it has sent the status 200. Only an ETag confirms that an object is stored.
Status check_write_response(std::string_view method, const http::Response& response) {
  if (response.status != 200) return OkStatus();
  if (const std::string code = get_error_code(response); !code.empty())
    return make_error(StatusCode::kUnavailable, "HTTP 200 {}: {}", code,
                      get_error_field(response, "Message"));
  if (method == "PUT" && http::get_field(response.headers, "etag").empty())
    return absl::UnavailableError("HTTP 200 without an ETag");
  return OkStatus();
}

}  // namespace

void ConcurrencyLimiter::acquire_slot() {
  std::unique_lock lock(mutex_);
  slot_released_.wait(lock, [this] { return active_count_ < limit_; });
  ++active_count_;
}

void ConcurrencyLimiter::release_slot(bool was_throttled) {
  const std::lock_guard lock(mutex_);
  --active_count_;
  limit_ = std::clamp(was_throttled ? limit_ / 2 : limit_ + 0.25, kMinLimit, kMaxLimit);
  slot_released_.notify_all();
}

S3Transport::S3Transport(S3Options options)
    : options_(std::move(options)),
      signer_(options_),
      client_({.ca_file = options_.ca_file, .extra_authorities = options_.extra_authorities}) {
  while (options_.endpoint.ends_with('/')) options_.endpoint.pop_back();
}

StatusOr<http::Response> S3Transport::send(const S3Request& request) {
  SignedRequest signed_request{request.method, request.key.empty() ? "" : "/" + request.key, request.query,
                               request.headers};
  signed_request.headers.merge(make_payload_headers(request));

  const TimePoint deadline = Clock::now() + options_.retry_timeout;
  for (Duration backoff = kInitialBackoff;; backoff = std::min(2 * backoff, kMaxBackoff)) {
    limiter_.acquire_slot();
    StatusOr<http::Response> response = send_once(signed_request, request.body, request.max_send_rate_bytes);
    limiter_.release_slot(response.ok() && response->status == 503 &&
                          get_error_code(*response) == "SlowDown");
    if (response.ok()) record_store_time(http::get_field(response->headers, "date"));
    if (response.ok() && !is_transient(*response) && !signer_.adapt_to_response(*response)) return response;
    if (Clock::now() >= deadline || (!response.ok() && !request.is_resent_after_outage)) {
      return response.ok() ? make_response_error(request, *response)
                           : add_context(response.status(), describe_request(request));
    }
    std::this_thread::sleep_for(Duration(generate_random_id() % backoff.count()));
  }
}

StatusOr<http::Response> S3Transport::send_once(SignedRequest signed_request, std::string_view body,
                                                uint64_t max_send_rate_bytes) {
  ASSIGN_OR_RETURN(http::ClientRequest request, signer_.sign_request(std::move(signed_request)));
  request.body = body;
  request.max_send_rate_bytes = max_send_rate_bytes;
  request.idle_timeout = kIdleTimeout + std::chrono::seconds(body.size() / kMinSyncBytesPerSecond);
  if (request.method != "GET") {
    ASSIGN_OR_RETURN(http::Response response, client_.send(request));
    RETURN_IF_ERROR(check_write_response(request.method, response));
    return response;
  }

  const Duration read_latency = read_latency_;
  request.hedge_delay = std::max(kMinHedgeDelay, 4 * read_latency);
  const TimePoint start_time = Clock::now();
  StatusOr<http::Response> response = client_.send(request);
  if (response.ok() && response->status < 500 && response->body.size() <= kMiB) {
    read_latency_ = read_latency + (Clock::now() - start_time - read_latency) / 8;
  }
  return response;
}

Status S3Transport::make_response_error(const S3Request& request, const http::Response& response) const {
  StatusCode code = is_transient(response) ? StatusCode::kUnavailable : StatusCode::kUnknown;
  if (response.status == 403) code = StatusCode::kPermissionDenied;
  if (response.status == 416) code = StatusCode::kOutOfRange;
  return make_error(code, "{}: HTTP {} {}: {}", describe_request(request), response.status,
                    get_error_code(response), get_error_field(response, "Message"));
}

std::string S3Transport::describe_request(const S3Request& request) const {
  return fmt::format("object storage request {} {}/{}/{} failed", request.method, options_.endpoint,
                     options_.bucket, request.key);
}

}  // namespace baton::object_store
