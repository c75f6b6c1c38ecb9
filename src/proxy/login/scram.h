#pragma once

#include <string>
#include <string_view>

#include "proxy/async_socket.h"
#include "roles/scram_verifier.h"

/// The server's side of SCRAM-SHA-256 (RFC 5802), with channel binding to the proxy's certificate.
namespace baton::proxy {

using roles::derive_verifier;
using roles::parse_scram_verifier;
using roles::ScramVerifier;

struct ScramProof {
  std::string client_proof;
  /// The AuthMessage of RFC 5802.
  std::string transcript;
};

/// Returns a verifier that no password matches, so that clients cannot tell which roles exist.
/// `seed` is secret and constant for the role.
ScramVerifier make_mock_verifier(std::string_view seed);
bool is_valid_proof(const ScramProof& proof, const ScramVerifier& verifier);

Status make_password_error(std::string_view user);

/// Runs the exchange up to the client's final message, with the salt and iteration count of `parameters`.
Task<StatusOr<ScramProof>> receive_proof(AsyncSocket* client, ScramVerifier parameters, Deadline deadline);
/// Sends the server's final message. `proof` must be valid for `verifier`.
Task<Status> send_server_signature(AsyncSocket* client, ScramProof proof, ScramVerifier verifier,
                                   Deadline deadline);

}  // namespace baton::proxy
