#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

namespace baton {

/// All in PEM format.
struct TlsIdentity {
  std::string certificate;
  std::string private_key;
  /// The trusted roots. The first verifies `certificate`.
  std::string authority_certificate;
};

/// Returns a self-signed server certificate for `hosts` (names or IP addresses), valid for ten years.
StatusOr<TlsIdentity> generate_tls_identity(const std::vector<std::string>& hosts);

/// Browsers do not accept Ed25519 certificates.
enum class KeyType : uint8_t { kEd25519, kP256 };

/// Returns a server and client certificate for `hosts` that never expires. Its key and its authority
/// depend only on the secret `seed`, so all holders of `seed` recognize each other without exchanging a file.
StatusOr<TlsIdentity> derive_tls_identity(std::string_view seed, const std::vector<std::string>& hosts,
                                          KeyType key_type = KeyType::kEd25519);

/// Returns the raw public key of the Ed25519 certificates that derive_tls_identity makes from `seed`.
std::string derive_public_key(std::string_view seed);

}  // namespace baton
