#include "rpc/frame.h"

#include <algorithm>
#include <cstring>

#include "common/bytes.h"
#include "common/version.h"
#include "protocol/common.pb.h"

namespace baton::rpc {
namespace {

constexpr uint16_t kMagic = 0x7442;  // "Bt"
constexpr uint8_t kVersion = 1;

struct [[gnu::packed]] FrameHeader {
  /// Covers the rest of the header, the message and the payload.
  uint32_t crc = 0;
  uint16_t magic = kMagic;
  uint8_t version = kVersion;
  FrameKind kind = FrameKind::kNotification;
  uint32_t type = 0;
  uint32_t message_bytes = 0;
  uint32_t payload_bytes = 0;
  uint64_t request_id = 0;
};

constexpr size_t kMinimumReadBytes = 16 * kKiB;
/// A larger buffer is released once it is empty.
constexpr size_t kRetainedBufferBytes = 32 * kMiB;

}  // namespace

Status Frame::get_error() const {
  proto::Error error;
  if (!error.ParseFromArray(message.data(), static_cast<int>(message.size())) || error.code() == 0) {
    return make_error(StatusCode::kInvalidArgument, "the peer sent an invalid error frame");
  }
  return {static_cast<StatusCode>(error.code()), error.message()};
}

Status Frame::parse_as(uint32_t expected_type, google::protobuf::Message& output) const {
  if (kind == FrameKind::kError) return get_error();
  if (type == expected_type && output.ParseFromArray(message.data(), static_cast<int>(message.size())))
    return OkStatus();
  return make_error(StatusCode::kInvalidArgument, "frame of type {:#x} is not a valid {}", type,
                    output.GetTypeName());
}

void append_frame(std::string& output, FrameKind kind, uint32_t type, uint64_t request_id,
                  const google::protobuf::Message& message, Payload payload) {
  const size_t start = output.size();
  const size_t message_bytes = message.ByteSizeLong();
  size_t payload_bytes = 0;
  for (const std::string_view piece : payload) payload_bytes += piece.size();
  if (message_bytes + payload_bytes > kMaxReplyBytes) [[unlikely]] {
    return append_error_frame(
        output, kind == FrameKind::kReply ? request_id : 0,
        make_error(StatusCode::kOutOfRange, "a {} of {} bytes exceeds the limit of {}", message.GetTypeName(),
                   message_bytes + payload_bytes, kMaxReplyBytes));
  }

  append_value(output, FrameHeader{.kind = kind,
                                   .type = type,
                                   .message_bytes = static_cast<uint32_t>(message_bytes),
                                   .payload_bytes = static_cast<uint32_t>(payload_bytes),
                                   .request_id = request_id});
  output.resize(output.size() + message_bytes);
  message.SerializeWithCachedSizesToArray(
      reinterpret_cast<uint8_t*>(output.data() + start + sizeof(FrameHeader)));
  for (const std::string_view piece : payload) output.append(piece);
  const uint32_t crc = compute_crc32c(std::string_view(output).substr(start + sizeof(crc)));
  std::memcpy(output.data() + start, &crc, sizeof(crc));
}

void append_error_frame(std::string& output, uint64_t request_id, const Status& error) {
  proto::Error message;
  message.set_code(static_cast<int>(error.code()));
  message.set_message(std::string(error.message()));
  append_frame(output, FrameKind::kError, request_id, message);
}

void append_hello_frame(std::string& output, std::string_view address) {
  proto::Hello hello;
  hello.set_address(std::string(address));
  hello.set_feature_level(get_program_feature_level());
  hello.set_version(std::string(get_program_version()));
  append_frame(output, FrameKind::kNotification, 0, hello);
}

std::span<char> FrameReader::prepare() {
  const size_t used_bytes = end_ - begin_;
  const size_t required_bytes = std::max(used_bytes + kMinimumReadBytes, incomplete_frame_bytes_);
  // A read that filled the buffer suggests that more was available.
  const bool should_grow = end_ == capacity_ && capacity_ < kMiB;
  if (required_bytes > capacity_ || should_grow || (used_bytes == 0 && capacity_ > kRetainedBufferBytes)) {
    capacity_ = std::max(required_bytes, capacity_ < kRetainedBufferBytes / 2 ? 2 * capacity_ : 0);
    auto buffer = std::make_unique_for_overwrite<char[]>(capacity_);
    std::copy_n(buffer_.get() + begin_, used_bytes, buffer.get());
    buffer_ = std::move(buffer);
    begin_ = 0;
  } else if (used_bytes == 0 || begin_ + required_bytes > capacity_) {
    std::memmove(buffer_.get(), buffer_.get() + begin_, used_bytes);
    begin_ = 0;
  }
  end_ = begin_ + used_bytes;
  return {buffer_.get() + end_, capacity_ - end_};
}

StatusOr<std::optional<Frame>> FrameReader::read_frame() {
  const std::string_view bytes(buffer_.get() + begin_, end_ - begin_);
  if (bytes.size() < sizeof(FrameHeader)) return std::nullopt;
  const auto header = load_value<FrameHeader>(bytes.data());
  if (header.magic != kMagic || header.version != kVersion || header.kind > FrameKind::kError) {
    return make_error(StatusCode::kInvalidArgument, "the peer does not speak version {} of Baton's protocol",
                      kVersion);
  }
  const size_t body_bytes = size_t{header.message_bytes} + header.payload_bytes;
  if (body_bytes > max_frame_bytes_) {
    return make_error(StatusCode::kInvalidArgument, "a frame of {} bytes exceeds the limit of {}", body_bytes,
                      max_frame_bytes_);
  }
  const size_t frame_bytes = sizeof(header) + body_bytes;
  incomplete_frame_bytes_ = bytes.size() < frame_bytes ? frame_bytes : 0;
  if (incomplete_frame_bytes_ > 0) return std::nullopt;
  if (compute_crc32c(bytes.substr(sizeof(header.crc), frame_bytes - sizeof(header.crc))) != header.crc) {
    return make_error(StatusCode::kDataLoss, "a frame of {} bytes fails its checksum", body_bytes);
  }
  begin_ += frame_bytes;
  return Frame{.kind = header.kind,
               .type = header.type,
               .request_id = header.request_id,
               .message = bytes.substr(sizeof(header), header.message_bytes),
               .payload = bytes.substr(sizeof(header) + header.message_bytes, header.payload_bytes)};
}

}  // namespace baton::rpc
