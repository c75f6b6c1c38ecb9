#pragma once

#include <optional>
#include <string>

#include "common/file.h"
#include "rpc/credential.h"
#include "rpc/frame.h"
#include "rpc/tls_session.h"

namespace baton::rpc {

/// A non-blocking connection for processes that have their own wait loop, such as PostgreSQL's.
/// The caller waits for get_descriptor() to be readable, and writable while has_pending_output().
/// After any error the channel is unusable.
class Channel {
 public:
  /// Starts connecting and queues the handshake; frames may be queued at once. It fails while the
  /// name cache has no address for the host. After an attempt that has received no bytes, increment
  /// `address_index` to try the host's next address. A protocol with a handshake of its own passes a
  /// `preamble`, which is sent unencrypted and replaces the Hello frame.
  static StatusOr<Channel> connect(std::string_view address, const Credential& credential,
                                   std::string_view preamble = {}, size_t address_index = 0);
  /// Returns the server's end of a connection. The client needs one of `credentials`.
  static StatusOr<Channel> accept(FileDescriptor socket, std::vector<Credential> credentials);

  /// An accepted channel takes frames of kMaxRequestBytes until this call, and of kMaxReplyBytes afterwards.
  void allow_large_frames() { reader_.set_max_frame_bytes(kMaxReplyBytes); }

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  [[nodiscard]] bool has_received_bytes() const { return has_received_bytes_; }
  [[nodiscard]] size_t get_pending_output_bytes() const {
    return plaintext_.size() + output_.size() - sent_bytes_;
  }
  [[nodiscard]] bool has_pending_output() const {
    return output_.size() > sent_bytes_ || (!plaintext_.empty() && tls_->is_established());
  }

  template <class Message>
  void queue_notification(const Message& message, Payload payload = {}) {
    append_frame(plaintext_, FrameKind::kNotification, 0, message, payload);
  }
  /// `request_id` must not be 0; the reply carries it.
  template <class Message>
  void queue_request(uint64_t request_id, const Message& message, Payload payload = {}) {
    append_frame(plaintext_, FrameKind::kRequest, request_id, message, payload);
  }

  /// Writes as much queued output as the socket accepts. Frames stay queued until `receive`, or on a
  /// client `flush`, completes the TLS handshake.
  Status flush();
  /// Reads once from the socket and invalidates earlier frames. Returns whether bytes arrived.
  StatusOr<bool> receive();
  /// Returns the next frame among the received bytes, or nullopt.
  StatusOr<std::optional<Frame>> read_frame();

 private:
  Status write_output();

  FileDescriptor socket_;
  std::unique_ptr<TlsSession> tls_;
  /// Frames that await encryption.
  std::string plaintext_;
  FrameReader reader_{kMaxReplyBytes};
  std::string output_;
  size_t sent_bytes_ = 0;
  bool is_client_ = false;
  bool has_received_bytes_ = false;
};

/// Sets TCP_NODELAY, retransmission timeouts of 20 ms to 1 s, and the keepalive timeouts that detect a
/// vanished peer within about 10 s.
void configure_socket(int descriptor);

}  // namespace baton::rpc
