#pragma once

#include <string>
#include <string_view>

#include "proxy/async_socket.h"

/// SCRAM-SHA-256 (RFC 5802) for connections to suspended tenants; all others authenticate directly with
/// their compute. The proxy verifies the client against the role's stored verifier, which reveals the
/// client's key but not its password, and then proves that key to the resumed compute.
namespace baton::proxy {

struct ScramVerifier {
  std::string iteration_count;
  /// In base64.
  std::string salt;
  std::string stored_key;
  std::string server_key;
};

/// Parses the format of pg_authid.rolpassword.
StatusOr<ScramVerifier> parse_scram_verifier(std::string_view text);
/// Returns a verifier that no password matches, so that clients cannot tell which roles exist.
/// `seed` is secret and constant for the role.
ScramVerifier make_mock_verifier(std::string_view seed);

/// Runs the server's side up to, and without, AuthenticationOk. Returns the client's key.
Task<StatusOr<std::string>> authenticate_client(AsyncSocket* client, std::string user, ScramVerifier verifier,
                                                Deadline deadline);

/// Runs the client's side after the compute's AuthenticationSASL. Returns the compute's next message for
/// the client: AuthenticationOk or an error.
Task<StatusOr<Message>> authenticate_to_compute(AsyncSocket* compute, std::string client_key,
                                                Deadline deadline);

}  // namespace baton::proxy
