#pragma once

#include <string>
#include <vector>

#include "common/status.h"

namespace baton::cli {

/// Both in PEM format.
struct TlsIdentity {
  std::string certificate;
  std::string private_key;
};

/// Returns a self-signed server certificate for `hosts` (names or IP addresses), valid for ten years.
/// Clients verify the server with the certificate itself as their root.
StatusOr<TlsIdentity> generate_tls_identity(const std::vector<std::string>& hosts);

}  // namespace baton::cli
