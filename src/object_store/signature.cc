#include "object_store/signature.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/evp.h>

#include <array>
#include <tuple>

#include "common/bytes.h"
#include "common/crypto.h"
#include "http/url.h"

namespace baton::object_store {
namespace {

std::string get_day(const SignedRequest& request) {
  return http::get_field(request.headers, kDateHeader).substr(0, std::string_view("YYYYMMDD").size());
}

std::string get_scope(const SignedRequest& request, const Credentials& credentials) {
  return fmt::format("{}/{}/s3/aws4_request", get_day(request), credentials.region);
}

std::string join_header_names(const http::Fields& headers) {
  std::string names;
  for (const auto& [name, value] : headers) names += (names.empty() ? "" : ";") + name;
  return names;
}

std::string make_canonical_request(const SignedRequest& request) {
  std::string header_lines;
  for (auto [name, value] : request.headers) {
    absl::RemoveExtraAsciiWhitespace(&value);
    header_lines += fmt::format("{}:{}\n", name, value);
  }
  return fmt::format("{}\n{}\n{}\n{}\n{}\n{}", request.method, http::encode_percent(request.path, "/"),
                     http::encode_query(request.query), header_lines, join_header_names(request.headers),
                     http::get_field(request.headers, kPayloadHashHeader));
}

/// The derivation takes four of a signature's five HMACs, and its result changes once a day.
const std::string& get_signing_key(const std::string& day, const Credentials& credentials) {
  thread_local std::tuple<std::string, std::string, std::string> inputs;
  thread_local std::string key;
  if (key.empty() || inputs != std::tie(credentials.secret_key, day, credentials.region)) {
    inputs = {credentials.secret_key, day, credentials.region};
    key = "AWS4" + credentials.secret_key;
    for (const std::string& part : {day, credentials.region, {"s3"}, {"aws4_request"}})
      key = compute_hmac_sha256(key, part);
  }
  return key;
}

}  // namespace

std::string compute_signature(const SignedRequest& request, const Credentials& credentials) {
  const std::string text = fmt::format(
      "{}\n{}\n{}\n{}", kSignatureAlgorithm, http::get_field(request.headers, kDateHeader),
      get_scope(request, credentials), encode_hex(compute_sha256(make_canonical_request(request))));
  return encode_hex(compute_hmac_sha256(get_signing_key(get_day(request), credentials), text));
}

std::string make_authorization(const SignedRequest& request, const Credentials& credentials) {
  return fmt::format("{} Credential={}/{}, SignedHeaders={}, Signature={}", kSignatureAlgorithm,
                     credentials.access_key, get_scope(request, credentials),
                     join_header_names(request.headers), compute_signature(request, credentials));
}

std::string encode_crc32c(uint32_t crc) {
  const uint32_t big_endian_crc = __builtin_bswap32(crc);
  return absl::Base64Escape(std::string(view_bytes(big_endian_crc)));
}

std::string compute_content_md5(std::string_view content) {
  std::array<unsigned char, 16> digest{};
  BATON_CHECK(EVP_Digest(content.data(), content.size(), digest.data(), nullptr, EVP_md5(), nullptr) == 1);
  return absl::Base64Escape(std::string(view_bytes(digest)));
}

}  // namespace baton::object_store
