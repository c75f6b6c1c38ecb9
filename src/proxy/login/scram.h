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

struct ScramProof {
  std::string client_proof;
  /// The AuthMessage of RFC 5802.
  std::string transcript;
};

/// Parses the format of pg_authid.rolpassword.
StatusOr<ScramVerifier> parse_scram_verifier(std::string_view text);
/// Returns a verifier that no password matches, so that clients cannot tell which roles exist.
/// `seed` is secret and constant for the role.
ScramVerifier make_mock_verifier(std::string_view seed);
/// Returns the verifier of the ASCII `password` with the salt and iteration count of `parameters`.
StatusOr<ScramVerifier> derive_verifier(std::string_view password, ScramVerifier parameters);
bool is_valid_proof(const ScramProof& proof, const ScramVerifier& verifier);

Status make_password_error(std::string_view user);

/// Runs the exchange up to the client's final message, with the salt and iteration count of `parameters`.
Task<StatusOr<ScramProof>> receive_proof(AsyncSocket* client, ScramVerifier parameters, Deadline deadline);
/// Sends the server's final message. `proof` must be valid for `verifier`.
Task<Status> send_server_signature(AsyncSocket* client, ScramProof proof, ScramVerifier verifier,
                                   Deadline deadline);

}  // namespace baton::proxy
