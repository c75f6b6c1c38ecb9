#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "http/client.h"
#include "object_store/object_store.h"
#include "object_store/request_signer.h"

namespace baton::object_store {

struct S3Request {
  std::string method;
  /// Empty for a request on the bucket.
  std::string key;
  http::Fields query;
  http::Fields headers;
  std::string_view body;
  /// Bytes per second; 0 is no limit.
  uint64_t max_send_rate_bytes = 0;
  /// False makes an attempt without a response the last one.
  bool is_resent_after_outage = true;
};

/// Bounds the requests in flight: the limit halves when S3 answers SlowDown and grows with each success.
class ConcurrencyLimiter {
 public:
  void acquire_slot();
  void release_slot(bool was_throttled);

 private:
  static constexpr double kMinLimit = 8;
  static constexpr double kMaxLimit = 1024;

  std::mutex mutex_;
  std::condition_variable slot_released_;
  double limit_ = kMaxLimit;
  int active_count_ = 0;
};

/// Signs, sends, hedges and retries the requests for one bucket. Blocking and thread-safe.
class S3Transport {
 public:
  explicit S3Transport(S3Options options);

  /// Resends identical bytes and conditions after each transient failure. Returns the first response
  /// that is not one, or Unavailable after S3Options::retry_timeout.
  StatusOr<http::Response> send(const S3Request& request);

  /// Describes a response that the caller did not expect. Never NotFound or FailedPrecondition.
  [[nodiscard]] Status make_response_error(const S3Request& request, const http::Response& response) const;

 private:
  StatusOr<http::Response> send_once(SignedRequest signed_request, std::string_view body,
                                     uint64_t max_send_rate_bytes);
  [[nodiscard]] std::string describe_request(const S3Request& request) const;

  S3Options options_;
  RequestSigner signer_;
  http::Client client_;
  ConcurrencyLimiter limiter_;
  /// A moving average over small reads, from which the hedge delay follows.
  std::atomic<Duration> read_latency_{Duration(50ms)};
};

}  // namespace baton::object_store
