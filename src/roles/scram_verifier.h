#pragma once

#include <string>
#include <string_view>

#include "common/status.h"

namespace baton::roles {

inline constexpr std::string_view kScramMechanism = "SCRAM-SHA-256";
inline constexpr size_t kScramKeyBytes = 32;

struct ScramVerifier {
  std::string iteration_count;
  /// In base64.
  std::string salt;
  std::string stored_key;
  std::string server_key;
};

/// Returns an empty string for invalid input.
std::string decode_base64(std::string_view text);

/// Parses the format of pg_authid.rolpassword.
StatusOr<ScramVerifier> parse_scram_verifier(std::string_view text);
/// Returns the verifier of the ASCII `password` with the salt and iteration count of `parameters`.
StatusOr<ScramVerifier> derive_verifier(std::string_view password, ScramVerifier parameters);
}  // namespace baton::roles
