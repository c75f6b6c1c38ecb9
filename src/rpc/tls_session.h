#pragma once

#include <openssl/types.h>

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "rpc/credential.h"
#include "rpc/frame.h"

namespace baton::rpc {

/// One end of a TLS 1.3 connection whose pre-shared key derives from the client's Credential, so both
/// ends are authenticated without certificates. Performs no I/O. After an error it is unusable.
/// A server that refuses a client before the handshake sends one unencrypted error frame instead.
class TlsSession {
 public:
  explicit TlsSession(Credential client_credential);
  explicit TlsSession(ClusterSecret server_secret);
  explicit TlsSession(std::vector<Credential> accepted_credentials);
  TlsSession(const TlsSession&) = delete;
  ~TlsSession();

  [[nodiscard]] bool is_established() const;
  /// Returns the scope of the client's credential. On a server, it requires an established session.
  [[nodiscard]] TimelineId get_client_timeline() const { return client_credential_.timeline; }

  /// Returns space for received bytes.
  std::span<char> prepare_input();
  /// Processes `size_bytes` of that space, and passes the plaintext to `reader`.
  Status commit_input(size_t size_bytes, FrameReader& reader);

  /// Appends the bytes to send to `output`. Consumes `plaintext` once the session is established.
  Status encrypt(std::string& plaintext, std::string& output);

 private:
  explicit TlsSession(bool is_server);
  static SSL_CTX* get_context();
  BIO* make_bio();
  [[nodiscard]] Status check_result(int result) const;

  SSL* ssl_;
  Credential client_credential_;
  std::optional<ClusterSecret> server_secret_;
  std::vector<Credential> accepted_credentials_;
  std::string input_;
  std::string_view unread_input_;
  /// What OpenSSL writes outside of `encrypt`.
  std::string handshake_output_;
  std::string* output_ = &handshake_output_;
};

}  // namespace baton::rpc
