#pragma once

#include <openssl/types.h>

#include <memory>
#include <span>
#include <string_view>

#include "common/certificates.h"
#include "common/file.h"
#include "common/units.h"

namespace baton::http {

using TlsContext = std::shared_ptr<SSL_CTX>;

/// Returns a server context for TLS 1.2 and later. identity.certificate may be a chain.
StatusOr<TlsContext> make_tls_context(const TlsIdentity& identity);

struct FileRange {
  int descriptor = -1;
  uint64_t offset = 0;
  uint64_t size_bytes = 0;
};

/// An accepted TCP connection, with or without TLS. Methods block; after a failure the stream is unusable.
class Stream {
 public:
  explicit Stream(FileDescriptor socket);
  Stream(const Stream&) = delete;
  ~Stream();

  /// Performs the handshake if the peer's first byte starts one.
  bool accept_optional_tls(const TlsContext& context, TimePoint deadline);
  /// Whether the peer is off loopback and does not use TLS.
  [[nodiscard]] bool is_remote_plaintext() const;
  [[nodiscard]] int get_descriptor() const { return socket_.get(); }

  /// Returns 0 at the end of the input, after an error and at `deadline`.
  size_t read(std::span<char> output, TimePoint deadline);
  /// These fail once the peer has accepted no byte for `idle_timeout`.
  bool write(std::string_view bytes, Duration idle_timeout, int send_flags = 0);
  bool write_file(std::string_view prefix, FileRange range, Duration idle_timeout);
  void shut_down();

 private:
  /// Repeats a nonblocking system call or OpenSSL call until it succeeds. Returns its result, or 0.
  size_t complete_operation(short socket_event, TimePoint deadline, const auto& operation);
  bool encrypt_file(FileRange range, Duration idle_timeout);

  FileDescriptor socket_;
  SSL* tls_ = nullptr;
  bool has_failed_ = false;
};

}  // namespace baton::http
