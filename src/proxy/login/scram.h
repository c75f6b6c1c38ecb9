#pragma once

#include <string>
#include <string_view>

#include "proxy/async_socket.h"

/// The server's side of SCRAM-SHA-256 (RFC 5802), with channel binding to the proxy's certificate.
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

Status make_password_error(std::string_view user);

/// Runs the exchange up to, and without, AuthenticationOk.
Task<Status> authenticate_client(AsyncSocket* client, std::string user, ScramVerifier verifier,
                                 Deadline deadline);

}  // namespace baton::proxy
