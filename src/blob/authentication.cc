#include "blob/authentication.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/time/clock.h>

#include "blob/s3_error.h"
#include "common/crypto.h"
#include "object_store/signature.h"

namespace baton::blob {
namespace {

using http::get_field;
using namespace object_store;

constexpr absl::Duration kMaxClockSkew = absl::Minutes(15);

/// Parses "ALGORITHM Credential=..., SignedHeaders=..., Signature=...".
http::Fields parse_authorization(const std::string& header) {
  http::Fields fields;
  for (const absl::string_view field : absl::StrSplit(header, absl::ByAnyChar(", "), absl::SkipEmpty())) {
    fields.insert(std::pair<std::string, std::string>(absl::StrSplit(field, '=')));
  }
  return fields;
}

Status check_request_time(const std::string& date) {
  absl::Time time;
  if (!absl::ParseTime(kDateFormat, date, &time, nullptr)) {
    return make_s3_error(403, "AccessDenied", "the request has no valid x-amz-date header");
  }
  if (absl::AbsDuration(absl::Now() - time) <= kMaxClockSkew) return OkStatus();
  return make_s3_error(403, "RequestTimeTooSkewed",
                       "x-amz-date differs from the server's time by over 15 minutes");
}

std::shared_ptr<EVP_MD_CTX> start_digest(const EVP_MD* algorithm) {
  std::shared_ptr<EVP_MD_CTX> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  BATON_CHECK(EVP_DigestInit_ex(context.get(), algorithm, nullptr) == 1);
  return context;
}

std::string finish_digest(EVP_MD_CTX* context) {
  std::string digest(EVP_MD_CTX_get_size(context), '\0');
  EVP_DigestFinal_ex(context, reinterpret_cast<unsigned char*>(digest.data()), nullptr);
  return digest;
}

}  // namespace

Status authenticate_request(const http::ServerRequest& request, const std::string& access_key,
                            const std::string& secret_key) {
  const http::Fields authorization = parse_authorization(get_field(request.headers, "authorization"));
  // ACCESS_KEY/DAY/REGION/s3/aws4_request
  const std::vector<std::string> scope = absl::StrSplit(get_field(authorization, "Credential"), '/');
  if (!authorization.contains(kSignatureAlgorithm) || scope.size() != 5) {
    return make_s3_error(403, "AccessDenied", "the request has no Signature Version 4 Authorization header");
  }
  if (scope[0] != access_key) return make_s3_error(403, "InvalidAccessKeyId", "the access key is unknown");
  RETURN_IF_ERROR(check_request_time(get_field(request.headers, kDateHeader)));

  SignedRequest signed_request{request.method, request.path, request.query};
  const std::vector<std::string> signed_names =
      absl::StrSplit(get_field(authorization, "SignedHeaders"), ';');
  for (const std::string& name : signed_names)
    signed_request.headers[name] = get_field(request.headers, name);
  for (const auto& [name, value] : request.headers) {
    if ((name == "host" || name.starts_with("x-amz-")) && !signed_request.headers.contains(name)) {
      return make_s3_error(403, "AccessDenied", fmt::format("the header {} is not signed", name));
    }
  }
  const std::string signature = compute_signature(signed_request, {access_key, secret_key, scope[2]});
  if (!is_equal_in_constant_time(signature, get_field(authorization, "Signature"))) {
    return make_s3_error(403, "SignatureDoesNotMatch", "the signature does not match the secret key");
  }
  const std::string payload_hash = get_field(request.headers, kPayloadHashHeader);
  if (payload_hash.empty()) return make_s3_error(400, "InvalidRequest", "x-amz-content-sha256 is missing");
  if (payload_hash.starts_with("STREAMING-")) {
    return make_s3_error(501, "NotImplemented", "aws-chunked payloads are not supported");
  }
  return OkStatus();
}

PayloadVerifier::PayloadVerifier(const http::Fields& headers) : headers_(headers) {
  if (get_field(headers, kPayloadHashHeader) != kUnsignedPayload) sha256_ = start_digest(EVP_sha256());
  if (headers.contains("content-md5")) md5_ = start_digest(EVP_md5());
}

void PayloadVerifier::add_content(std::string_view content) {
  if (sha256_) EVP_DigestUpdate(sha256_.get(), content.data(), content.size());
  if (md5_) EVP_DigestUpdate(md5_.get(), content.data(), content.size());
}

Status PayloadVerifier::verify_digests(uint32_t crc32c) {
  if (sha256_ && encode_hex(finish_digest(sha256_.get())) != get_field(headers_, kPayloadHashHeader)) {
    return make_s3_error(400, "XAmzContentSHA256Mismatch", "the body does not match x-amz-content-sha256");
  }
  if (md5_ && absl::Base64Escape(finish_digest(md5_.get())) != get_field(headers_, "content-md5")) {
    return make_s3_error(400, "BadDigest", "the body does not match Content-MD5");
  }
  if (headers_.contains(kCrc32cHeader) && encode_crc32c(crc32c) != get_field(headers_, kCrc32cHeader)) {
    return make_s3_error(400, "BadDigest", "the body does not match x-amz-checksum-crc32c");
  }
  return OkStatus();
}

}  // namespace baton::blob
