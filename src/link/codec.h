#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/ids.h"
#include "common/status.h"
#include "common/units.h"
#include "protocol/link.pb.h"

// The messages of a link, which carries many sessions between one proxy thread and one compute.
// Performs no I/O. docs/formats/link.md specifies the bytes.

namespace baton::link {

inline constexpr uint32_t kVersion = 2;

/// The first bytes of a link: a PostgreSQL start-up packet with the request code 1234.16980.
inline constexpr std::string_view kPreamble{"\0\0\0\x08\x04\xd2\x42\x54", 8};

/// Each side may send this many PostgreSQL bytes of a session beyond those that kCredit has returned.
/// The receiver returns credit at the latest when it owes kCreditThresholdBytes. The compute may exceed
/// the window by one reply, and by the remaining output of a session that ends or is handed over.
inline constexpr uint32_t kWindowBytes = 2 * kMiB;
inline constexpr uint32_t kCreditThresholdBytes = kWindowBytes / 8;

/// A type without a comment has the message of the same name in link.proto as its body.
enum class MessageType : uint8_t {
  kHello = 1,
  kGetLogin = 2,
  kOpenSession = 3,
  /// The body is bytes of the client, split anywhere.
  kData = 4,
  /// The body is a number: the request to cancel.
  kCancel = 5,
  /// No body and no answer. The compute still executes the complete requests that precede it.
  kCloseSession = 6,
  kDrain = 7,
  kResume = 8,
  kGetStatus = 9,
  /// In both directions. The body is a number: the bytes to add to the session's window.
  kCredit = 10,
  kHelloReply = 11,
  kLogin = 12,
  /// See Reply.
  kReply = 13,
  /// See StateUpdate.
  kStateUpdate = 14,
  /// No body. The compute has ended the session, usually after a reply with a FATAL error.
  kSessionClosed = 15,
  kHandover = 16,
  kGatewayStatus = 17,
};

struct Message {
  MessageType type{};
  /// 0 in a message that concerns the whole link. Messages for unknown sessions are ignored.
  uint64_t session_key = 0;
  std::string_view body;
};

/// Bytes of a backend. They are split anywhere, but a ReadyForQuery is whole and ends its reply.
struct Reply {
  /// The client may see `bytes` once this position is committed.
  Lsn dependency_lsn;
  /// If `is_ready_for_query`: the client bytes that backends have consumed since OpenSession.
  uint64_t consumed_input_bytes = 0;
  bool is_ready_for_query = false;
  /// A compute::session::Pin.
  uint8_t pin = 0;
  std::string_view bytes;
};

struct StateUpdate {
  std::string_view key;
  /// Without a value, `key` is erased.
  std::optional<std::string_view> value;
};

/// These append one message to `batch`.
void append_message(std::string& batch, MessageType type, uint64_t session_key, std::string_view body = {});
void append_protobuf(std::string& batch, MessageType type, uint64_t session_key,
                     const google::protobuf::MessageLite& body);
void append_number(std::string& batch, MessageType type, uint64_t session_key, uint64_t number);
void append_reply(std::string& batch, uint64_t session_key, const Reply& reply);
void append_state_update(std::string& batch, uint64_t session_key, const StateUpdate& update);

/// Removes the first message from `batch`. All results point into the parsed bytes.
StatusOr<Message> take_message(std::string_view& batch);
Status parse_protobuf(std::string_view body, google::protobuf::MessageLite& output);
StatusOr<uint64_t> parse_number(std::string_view body);
StatusOr<Reply> parse_reply(std::string_view body);
StatusOr<StateUpdate> parse_state_update(std::string_view body);

}  // namespace baton::link
