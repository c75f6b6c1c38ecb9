#include "roles/scram_verifier.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <openssl/evp.h>

#include "common/crypto.h"
#include "roles/role_catalog.h"

namespace baton::roles {
namespace {

/// A tenant chooses the iteration count of its verifiers, and thereby the cost of derive_verifier.
constexpr int kMaxIterationCount = 100'000;

}  // namespace

std::string decode_base64(std::string_view text) {
  std::string bytes;
  return absl::Base64Unescape({text.data(), text.size()}, &bytes) ? bytes : "";
}

StatusOr<ScramVerifier> parse_scram_verifier(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), absl::ByAnyChar("$:"));
  if (!is_usable_verifier(text) || parts.size() != 5 || parts[0] != kScramMechanism ||
      decode_base64(parts[3]).size() != kScramKeyBytes)
    return absl::InvalidArgumentError("invalid SCRAM verifier");
  return ScramVerifier{parts[1], parts[2], decode_base64(parts[3]), decode_base64(parts[4])};
}

StatusOr<ScramVerifier> derive_verifier(std::string_view password, ScramVerifier parameters) {
  int iteration_count = 0;
  if (!absl::SimpleAtoi(parameters.iteration_count, &iteration_count) ||
      iteration_count > kMaxIterationCount) {
    return make_error(StatusCode::kInvalidArgument, "iteration_count={:?} is not an integer up to {}",
                      parameters.iteration_count, kMaxIterationCount);
  }
  const std::string salt = decode_base64(parameters.salt);
  std::string salted_password(kScramKeyBytes, '\0');
  if (PKCS5_PBKDF2_HMAC(password.data(), static_cast<int>(password.size()),
                        reinterpret_cast<const unsigned char*>(salt.data()), static_cast<int>(salt.size()),
                        iteration_count, EVP_sha256(), kScramKeyBytes,
                        reinterpret_cast<unsigned char*>(salted_password.data())) != 1) {
    return make_error(StatusCode::kInternal, "PBKDF2 failed with iteration_count={}", iteration_count);
  }
  parameters.stored_key = compute_sha256(compute_hmac_sha256(salted_password, "Client Key"));
  parameters.server_key = compute_hmac_sha256(salted_password, "Server Key");
  return parameters;
}

}  // namespace baton::roles
