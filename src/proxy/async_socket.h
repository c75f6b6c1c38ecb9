#pragma once

#include <memory>
#include <optional>
#include <string>

#include "proxy/pg_protocol.h"
#include "proxy/transport.h"
#include "runtime/descriptor_waiter.h"

namespace baton::proxy {

/// Coroutine I/O on a Transport while a connection is set up. It never reads beyond the requested bytes,
/// so the Transport can go to a relay loop, or start TLS, at any point.
class AsyncSocket {
 public:
  AsyncSocket(const Executor& executor, FileDescriptor socket, int keepalive_idle_seconds);

  /// Returns the next byte of an unencrypted connection without consuming it.
  Task<StatusOr<char>> peek_byte(Deadline deadline);
  Task<StatusOr<std::string>> read_bytes(size_t size_bytes, Deadline deadline);
  /// Reads a message of at most 64 KiB, PostgreSQL's limit during authentication.
  Task<StatusOr<Message>> read_message(Deadline deadline);
  Task<Status> write_bytes(std::string data, Deadline deadline);
  Task<Status> accept_tls(TlsContext context, Deadline deadline);
  /// Starts TLS as the client of a compute, and returns the public key that the caller must check.
  Task<StatusOr<std::string>> connect_tls(Deadline deadline);
  /// Ends the output and discards input until the peer closes, so that no reset destroys sent data.
  Task<> close_gracefully(Deadline deadline);

  [[nodiscard]] bool is_encrypted() const { return transport_->is_encrypted(); }
  [[nodiscard]] std::string get_channel_binding() const { return transport_->get_channel_binding(); }
  /// Makes this object unusable.
  std::unique_ptr<Transport> release_transport();

 private:
  Task<Status> complete_handshake(Deadline deadline);
  /// May return before the socket is ready.
  Task<Status> wait_for_socket(bool is_writing, Deadline deadline);

  std::unique_ptr<Transport> transport_;
  std::optional<DescriptorWaiter> waiter_;
};

}  // namespace baton::proxy
