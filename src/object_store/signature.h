#pragma once

#include <absl/time/time.h>

#include <string>
#include <string_view>

#include "http/message.h"

/// AWS Signature Version 4 and the payload checksums of S3, for both the client and the blob service.
namespace baton::object_store {

inline constexpr const char* kSignatureAlgorithm = "AWS4-HMAC-SHA256";
inline constexpr const char* kUnsignedPayload = "UNSIGNED-PAYLOAD";
inline constexpr const char* kPayloadHashHeader = "x-amz-content-sha256";
inline constexpr const char* kCrc32cHeader = "x-amz-checksum-crc32c";
inline constexpr const char* kDateHeader = "x-amz-date";
inline constexpr const char* kDateFormat = "%E4Y%m%dT%H%M%SZ";

struct Credentials {
  std::string access_key;
  std::string secret_key;
  std::string region;
};

/// The parts of a request that a signature covers.
struct SignedRequest {
  std::string method;
  /// Not percent-encoded.
  std::string path;
  http::Fields query;
  /// Includes host, kDateHeader and kPayloadHashHeader.
  http::Fields headers;
};

/// Returns the hexadecimal signature.
std::string compute_signature(const SignedRequest& request, const Credentials& credentials);
/// Returns the value of the Authorization header.
std::string make_authorization(const SignedRequest& request, const Credentials& credentials);

/// Returns the value of kCrc32cHeader.
std::string encode_crc32c(uint32_t crc);
/// Returns the value of the Content-MD5 header.
std::string compute_content_md5(std::string_view content);

}  // namespace baton::object_store
