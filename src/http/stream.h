#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "common/certificates.h"
#include "common/file.h"
#include "common/units.h"
#include "rpc/tls_connection.h"

namespace baton::http {

using rpc::TlsContext;

/// Returns a server context for TLS 1.2 and later. identity.certificate may be a chain.
StatusOr<TlsContext> make_tls_context(const TlsIdentity& identity);

struct FileRange {
  int descriptor = -1;
  uint64_t offset = 0;
  uint64_t size_bytes = 0;
};

/// An accepted TCP connection, with or without TLS. Methods block; after a failure the stream is unusable.
class Stream final : rpc::TlsConnection::Socket {
 public:
  explicit Stream(FileDescriptor socket);
  Stream(const Stream&) = delete;
  ~Stream() override;

  /// Performs the handshake if the peer's first byte starts one.
  bool accept_optional_tls(const TlsContext& context, TimePoint deadline);
  /// Whether the peer is off loopback and does not use TLS.
  [[nodiscard]] bool is_remote_plaintext() const;

  /// Returns 0 at the end of the input, after an error and at `deadline`.
  size_t read(std::span<char> output, TimePoint deadline);
  /// These fail once the peer has accepted no byte for `idle_timeout`.
  bool write(std::string_view bytes, Duration idle_timeout, int send_flags = 0);
  bool write_file(std::string_view prefix, FileRange range, Duration idle_timeout);
  void shut_down();

 private:
  size_t read_socket(std::span<char> output) override;
  size_t write_socket(std::string_view data) override;
  /// Returns the bytes that a nonblocking system call has transferred, and records a failure.
  size_t check_system_call(ssize_t result);
  /// Repeats a nonblocking operation until it makes progress. Returns its result, or 0.
  size_t complete_operation(short socket_event, TimePoint deadline, const auto& operation);
  bool encrypt_file(FileRange range, Duration idle_timeout);

  FileDescriptor socket_;
  std::unique_ptr<rpc::TlsConnection> tls_;
  bool has_failed_ = false;
};

}  // namespace baton::http
