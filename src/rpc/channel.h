#pragma once

#include <optional>
#include <string>

#include "common/file.h"
#include "rpc/credential.h"
#include "rpc/frame.h"

namespace baton::rpc {

/// A non-blocking client connection for processes that have their own wait loop, such as PostgreSQL's.
/// The caller waits for get_descriptor() to be readable, and writable while has_pending_output().
/// After any error the channel is unusable.
class Channel {
 public:
  /// Starts connecting and queues the handshake; frames may be queued at once. Blocks only to
  /// resolve a host name.
  static StatusOr<Channel> connect(std::string_view address, const Credential& credential);

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  [[nodiscard]] size_t get_pending_output_bytes() const { return output_.size() - sent_bytes_; }
  [[nodiscard]] bool has_pending_output() const { return get_pending_output_bytes() > 0; }

  template <class Message>
  void queue_notification(const Message& message, Payload payload = {}) {
    append_frame(output_, FrameKind::kNotification, 0, message, payload);
  }
  /// `request_id` must not be 0; the reply carries it.
  template <class Message>
  void queue_request(uint64_t request_id, const Message& message, Payload payload = {}) {
    append_frame(output_, FrameKind::kRequest, request_id, message, payload);
  }

  /// Writes as much queued output as the socket accepts.
  Status flush();
  /// Reads once from the socket and invalidates earlier frames. Returns whether bytes arrived.
  StatusOr<bool> receive();
  /// Returns the next frame among the received bytes, or nullopt.
  StatusOr<std::optional<Frame>> read_frame();

 private:
  FileDescriptor socket_;
  FrameReader reader_{kMaxReplyBytes};
  std::string output_;
  size_t sent_bytes_ = 0;
};

/// Sets TCP_NODELAY and the keepalive timeouts that detect a vanished peer within about 10 s.
void configure_socket(int descriptor);

}  // namespace baton::rpc
