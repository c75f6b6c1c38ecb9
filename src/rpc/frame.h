#pragma once

#include <google/protobuf/message.h>

#include <cstdint>
#include <initializer_list>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/checksum.h"
#include "common/status.h"
#include "common/units.h"

namespace baton::rpc {

enum class FrameKind : uint8_t {
  kNotification = 0,
  kRequest = 1,
  kReply = 2,
  /// Carries a proto::Error. With request_id 0 it explains why the sender closes the connection.
  kError = 3,
};

/// Limits on message plus payload: what a listener accepts, and what a client accepts in return.
inline constexpr size_t kMaxRequestBytes = 32 * kMiB;
inline constexpr size_t kMaxReplyBytes = 1024 * kMiB;

template <class Message>
uint32_t get_message_type() {
  static const uint32_t type = compute_crc32c(Message::descriptor()->full_name());
  return type;
}

/// A received frame. Its views are valid until the next FrameReader::prepare.
struct Frame {
  FrameKind kind = FrameKind::kNotification;
  uint32_t type = 0;
  uint64_t request_id = 0;
  std::string_view message;
  std::string_view payload;

  template <class Message>
  [[nodiscard]] bool holds() const {
    return type == get_message_type<Message>();
  }
  /// Parses the message. Returns the carried error for a kError frame.
  template <class Message>
  Status parse(Message& output) const {
    return parse_as(get_message_type<Message>(), output);
  }
  Status parse_as(uint32_t expected_type, google::protobuf::Message& output) const;

  [[nodiscard]] bool is_connection_error() const { return kind == FrameKind::kError && request_id == 0; }
  /// Returns the error that a kError frame carries.
  [[nodiscard]] Status get_error() const;
};

/// Pieces that are concatenated to form a frame's payload.
using Payload = std::initializer_list<std::string_view>;

/// A frame above kMaxReplyBytes is replaced with an error frame: a reply fails its call, and any other kind
/// fails the connection.
void append_frame(std::string& output, FrameKind kind, uint32_t type, uint64_t request_id,
                  const google::protobuf::Message& message, Payload payload);

template <class Message>
void append_frame(std::string& output, FrameKind kind, uint64_t request_id, const Message& message,
                  Payload payload = {}) {
  append_frame(output, kind, get_message_type<Message>(), request_id, message, payload);
}

void append_error_frame(std::string& output, uint64_t request_id, const Status& error);

/// Appends the first frame of a connection to `address`.
void append_hello_frame(std::string& output, std::string_view address = {});

/// Splits a byte stream into verified frames. Performs no I/O.
class FrameReader {
 public:
  explicit FrameReader(size_t max_frame_bytes) : max_frame_bytes_(max_frame_bytes) {}

  void set_max_frame_bytes(size_t max_frame_bytes) { max_frame_bytes_ = max_frame_bytes; }

  /// Returns space for received bytes; `commit` reports how many were stored.
  std::span<char> prepare();
  void commit(size_t size_bytes) { end_ += size_bytes; }

  /// Returns the next complete frame, or nullopt. After an error the stream is unusable.
  StatusOr<std::optional<Frame>> read_frame();

 private:
  size_t max_frame_bytes_;
  std::unique_ptr<char[]> buffer_;
  size_t capacity_ = 0;
  size_t begin_ = 0;
  size_t end_ = 0;
  size_t incomplete_frame_bytes_ = 0;
};

}  // namespace baton::rpc
