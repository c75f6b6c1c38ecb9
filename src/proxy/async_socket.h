#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <memory>
#include <optional>
#include <string>

#include "proxy/pg_protocol.h"
#include "proxy/transport.h"
#include "rpc/credential.h"
#include "runtime/async.h"

namespace baton::proxy {

/// Ends a series of socket operations early.
class AbandonSignal {
 public:
  void abandon();
  [[nodiscard]] bool is_abandoned() const { return is_abandoned_; }

 private:
  friend class AsyncSocket;

  bool is_abandoned_ = false;
  std::weak_ptr<asio::posix::stream_descriptor> waiting_descriptor_;
};

/// When a socket operation fails with DeadlineExceeded: at `time`, or once `signal`, if any, is abandoned.
struct Deadline {
  TimePoint time;
  std::shared_ptr<AbandonSignal> signal;
};

/// Coroutine I/O on a Transport while a connection is set up. It never reads beyond the requested bytes,
/// so the Transport can go to a relay loop, or start TLS, at any point.
class AsyncSocket {
 public:
  AsyncSocket(const Executor& executor, FileDescriptor socket, int keepalive_idle_seconds);
  AsyncSocket(AsyncSocket&&) = default;
  ~AsyncSocket();

  /// Connects to a compute of `timeline`. Off loopback the connection is encrypted, and the compute has
  /// proved its timeline; on loopback the first write waits for the result. Returns ResourceExhausted if a
  /// limit of this machine prevents it.
  static Task<StatusOr<AsyncSocket>> connect(std::string address, TimelineId timeline,
                                             const rpc::ClusterSecret* secret, Deadline deadline);
  /// Connects to the Unix socket of the compute at `address`, if it has one.
  static std::optional<AsyncSocket> connect_locally(const Executor& executor, std::string_view address);

  /// Returns the next byte of an unencrypted connection without consuming it.
  Task<StatusOr<char>> peek_byte(Deadline deadline);
  Task<StatusOr<std::string>> read_bytes(size_t size_bytes, Deadline deadline);
  /// Reads a message of at most 64 KiB, PostgreSQL's limit during authentication.
  Task<StatusOr<Message>> read_message(Deadline deadline);
  Task<Status> write_bytes(std::string data, Deadline deadline);
  Task<Status> accept_tls(TlsContext context, Deadline deadline);
  /// Ends the output and discards input until the peer closes, so that no reset destroys sent data.
  Task<> close_gracefully(Deadline deadline);

  [[nodiscard]] bool is_encrypted() const { return transport_->is_encrypted(); }
  [[nodiscard]] std::string get_channel_binding() const { return transport_->get_channel_binding(); }
  /// Makes this object unusable.
  std::unique_ptr<Transport> release_transport();

 private:
  using Descriptor = asio::posix::stream_descriptor;

  Task<Status> complete_handshake(Deadline deadline);
  /// May return before the socket is ready.
  Task<Status> wait_for_socket(Descriptor::wait_type wait_type, Deadline deadline);

  std::unique_ptr<Transport> transport_;
  /// Does not own the file descriptor.
  std::shared_ptr<Descriptor> descriptor_;
};

}  // namespace baton::proxy
