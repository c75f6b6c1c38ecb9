#include "link/codec.h"

#include "common/bytes.h"

namespace baton::link {
namespace {

struct [[gnu::packed]] MessageHeader {
  MessageType type;
  uint32_t body_bytes;
  uint64_t session_key;
};

struct [[gnu::packed]] ReplyHeader {
  uint64_t dependency_lsn;
  uint64_t consumed_input_bytes;
  uint8_t flags;
};
constexpr uint8_t kPinMask = 3;
constexpr uint8_t kReadyForQueryFlag = 4;

struct [[gnu::packed]] StateUpdateHeader {
  uint32_t key_bytes;
  uint8_t has_value;
};

void append_header(std::string& batch, MessageType type, uint64_t session_key, size_t body_bytes) {
  append_value(batch, MessageHeader{type, static_cast<uint32_t>(body_bytes), session_key});
}

Status make_format_error(std::string_view name, std::string_view bytes) {
  return make_error(StatusCode::kInvalidArgument, "the link carries an invalid {} of {} bytes", name,
                    bytes.size());
}

}  // namespace

void append_message(std::string& batch, MessageType type, uint64_t session_key, std::string_view body) {
  append_header(batch, type, session_key, body.size());
  batch.append(body);
}

void append_protobuf(std::string& batch, MessageType type, uint64_t session_key,
                     const google::protobuf::MessageLite& body) {
  append_message(batch, type, session_key, body.SerializeAsString());
}

void append_number(std::string& batch, MessageType type, uint64_t session_key, uint64_t number) {
  append_message(batch, type, session_key, view_bytes(number));
}

void append_reply(std::string& batch, uint64_t session_key, const Reply& reply) {
  append_header(batch, MessageType::kReply, session_key, sizeof(ReplyHeader) + reply.bytes.size());
  const uint8_t flags = (reply.pin & kPinMask) | (reply.is_ready_for_query ? kReadyForQueryFlag : 0);
  append_value(batch, ReplyHeader{reply.dependency_lsn.value, reply.consumed_input_bytes, flags});
  batch.append(reply.bytes);
}

void append_state_update(std::string& batch, uint64_t session_key, const StateUpdate& update) {
  const std::string_view value = update.value.value_or("");
  append_header(batch, MessageType::kStateUpdate, session_key,
                sizeof(StateUpdateHeader) + update.key.size() + value.size());
  append_value(batch, StateUpdateHeader{static_cast<uint32_t>(update.key.size()), update.value.has_value()});
  batch.append(update.key).append(value);
}

StatusOr<Message> take_message(std::string_view& batch) {
  if (batch.size() < sizeof(MessageHeader)) return make_format_error("message header", batch);
  const auto header = load_value<MessageHeader>(batch.data());
  if (header.type < MessageType::kHello || header.type > MessageType::kGatewayStatus ||
      header.body_bytes > batch.size() - sizeof(header)) {
    return make_format_error("batch", batch);
  }
  const Message message{header.type, header.session_key, batch.substr(sizeof(header), header.body_bytes)};
  batch.remove_prefix(sizeof(header) + header.body_bytes);
  return message;
}

Status parse_protobuf(std::string_view body, google::protobuf::MessageLite& output) {
  if (output.ParseFromArray(body.data(), static_cast<int>(body.size()))) return OkStatus();
  return make_format_error(output.GetTypeName(), body);
}

StatusOr<uint64_t> parse_number(std::string_view body) {
  if (body.size() != sizeof(uint64_t)) return make_format_error("number", body);
  return load_value<uint64_t>(body.data());
}

StatusOr<Reply> parse_reply(std::string_view body) {
  if (body.size() < sizeof(ReplyHeader)) return make_format_error("reply", body);
  const auto header = load_value<ReplyHeader>(body.data());
  return Reply{.dependency_lsn = Lsn(header.dependency_lsn),
               .consumed_input_bytes = header.consumed_input_bytes,
               .is_ready_for_query = (header.flags & kReadyForQueryFlag) != 0,
               .pin = static_cast<uint8_t>(header.flags & kPinMask),
               .bytes = body.substr(sizeof(header))};
}

StatusOr<StateUpdate> parse_state_update(std::string_view body) {
  if (body.size() < sizeof(StateUpdateHeader)) return make_format_error("state update", body);
  const auto header = load_value<StateUpdateHeader>(body.data());
  const std::string_view rest = body.substr(sizeof(header));
  if (header.key_bytes > rest.size()) return make_format_error("state update", body);
  StateUpdate update{.key = rest.substr(0, header.key_bytes)};
  if (header.has_value != 0) update.value = rest.substr(header.key_bytes);
  return update;
}

}  // namespace baton::link
