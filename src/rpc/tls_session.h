#pragma once

#include <openssl/types.h>
#include <sys/socket.h>

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "rpc/credential.h"
#include "rpc/frame.h"

namespace baton::rpc {

/// Returns whether a connection with `peer` must be encrypted: unless `peer` is a loopback address.
bool requires_encryption(const sockaddr* peer);
/// The same for a client that has connected `descriptor`. It also encrypts the cluster's token on loopback if
/// another user may own the server, which must then prove that it has the token.
bool requires_client_encryption(int descriptor, const sockaddr* peer, const Credential& credential);

/// One end of a TLS 1.3 connection whose pre-shared key derives from the client's Credential, so both
/// ends are authenticated without certificates. Performs no I/O. After an error it is unusable.
class TlsSession {
 public:
  explicit TlsSession(Credential client_credential);
  explicit TlsSession(ClusterSecret server_secret);
  explicit TlsSession(std::vector<Credential> accepted_credentials);
  TlsSession(const TlsSession&) = delete;
  ~TlsSession();

  [[nodiscard]] bool is_established() const;

  /// Returns space for received bytes.
  std::span<char> prepare_input();
  /// Processes `size_bytes` of that space, and passes the plaintext to `reader`.
  Status commit_input(size_t size_bytes, FrameReader& reader);

  /// Appends the bytes to send to `output`. Consumes `plaintext` once the session is established.
  Status encrypt(std::string& plaintext, std::string& output);

 private:
  explicit TlsSession(bool is_server);
  static SSL_CTX* get_context();
  [[nodiscard]] Status check_result(int result) const;

  SSL* ssl_;
  Credential client_credential_;
  std::optional<ClusterSecret> server_secret_;
  std::vector<Credential> accepted_credentials_;
  std::string input_;
};

}  // namespace baton::rpc
