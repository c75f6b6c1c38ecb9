#pragma once

#include <mutex>

#include "http/client.h"
#include "object_store/credential_source.h"
#include "object_store/signature.h"

namespace baton::object_store {

/// Returns the element `name` of an S3 error response, or an empty string.
std::string get_error_field(const http::Response& response, const char* name);
inline std::string get_error_code(const http::Response& response) {
  return get_error_field(response, "Code");
}

/// Addresses and signs the requests for one bucket, and learns the bucket's location and the server's time
/// from refusals. Thread-safe.
class RequestSigner {
 public:
  explicit RequestSigner(const S3Options& options);

  /// `request.path` is empty for the bucket, or a slash followed by a key.
  StatusOr<http::ClientRequest> sign_request(SignedRequest request);
  /// Returns whether the request that got `response` may succeed when it is signed again.
  bool adapt_to_response(const http::Response& response);

 private:
  struct Location {
    /// With the port, if any.
    std::string host;
    std::string region;
    bool is_virtual_hosted = false;
  };

  bool follow_redirect(const http::Response& response);
  bool correct_clock(const http::Response& response);

  const std::string bucket_;
  /// With "://". A redirect cannot change it, and so cannot remove the encryption.
  const std::string scheme_;
  Location configured_location_;
  CredentialSource credentials_;
  std::mutex mutex_;
  Location location_;
  TimePoint location_expiry_;
  absl::Duration clock_offset_;
};

}  // namespace baton::object_store
