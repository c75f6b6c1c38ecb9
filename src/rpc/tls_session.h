#pragma once

#include <sys/socket.h>

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "rpc/credential.h"
#include "rpc/frame.h"
#include "rpc/tls_connection.h"

namespace baton::rpc {

/// Returns whether a connection with `peer` must be encrypted: unless `peer` is a loopback address.
bool requires_encryption(const sockaddr* peer);

/// One end of a TLS 1.3 connection whose pre-shared key derives from the client's Credential, so both
/// ends are authenticated without certificates. Performs no I/O. After an error it is unusable.
class TlsSession final : TlsConnection::Socket {
 public:
  explicit TlsSession(Credential client_credential);
  explicit TlsSession(ClusterSecret server_secret);
  explicit TlsSession(std::vector<Credential> accepted_credentials);
  TlsSession(const TlsSession&) = delete;

  [[nodiscard]] bool is_established() const { return connection_.is_established(); }

  /// Returns space for received bytes.
  std::span<char> prepare_input();
  /// Processes `size_bytes` of that space, and passes the plaintext to `reader`.
  Status commit_input(size_t size_bytes, FrameReader& reader);

  /// Appends the bytes to send to `output`. Consumes `plaintext` once the session is established.
  Status encrypt(std::string& plaintext, std::string& output);

 private:
  explicit TlsSession(bool is_server);
  static const TlsContext& get_context();
  size_t read_socket(std::span<char> output) override;
  size_t write_socket(std::string_view data) override;
  [[nodiscard]] Status make_tls_error() const;

  TlsConnection connection_;
  Credential client_credential_;
  std::optional<ClusterSecret> server_secret_;
  std::vector<Credential> accepted_credentials_;
  std::string input_;
  std::string_view unread_input_;
  std::string output_;
};

}  // namespace baton::rpc
