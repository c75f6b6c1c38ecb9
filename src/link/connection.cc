#include "link/connection.h"

#include <algorithm>

namespace baton::link {
namespace {

/// A receiver processes a frame only when it is complete, so a large batch is split between messages.
constexpr size_t kTargetFrameBytes = 128 * kKiB;

std::string_view take_frame_payload(std::string_view& batch) {
  const std::string_view whole_batch = batch;
  if (batch.size() <= kTargetFrameBytes) batch = {};
  while (!batch.empty() && whole_batch.size() - batch.size() < kTargetFrameBytes) {
    BATON_CHECK(take_message(batch).ok());
  }
  return whole_batch.substr(0, whole_batch.size() - batch.size());
}

}  // namespace

StatusOr<Connection> Connection::connect(std::string_view address, std::string token,
                                         proto::link::Hello hello) {
  ASSIGN_OR_RETURN(rpc::Channel channel,
                   rpc::Channel::connect(address, {.token = std::move(token)}, kPreamble));
  Connection connection(std::move(channel));
  hello.set_version(kVersion);
  append_protobuf(connection.batch_, MessageType::kHello, 0, hello);
  return connection;
}

StatusOr<Connection> Connection::accept(FileDescriptor socket, const std::vector<std::string>& tokens) {
  std::vector<rpc::Credential> credentials;
  for (const std::string& token : tokens) {
    if (!token.empty()) credentials.push_back({.token = token});
  }
  ASSIGN_OR_RETURN(rpc::Channel channel, rpc::Channel::accept(std::move(socket), std::move(credentials)));
  return Connection(std::move(channel));
}

Status Connection::flush(Lsn flush_lsn) {
  for (std::string_view rest = batch_; !rest.empty() || flush_lsn > sent_flush_lsn_;) {
    sent_flush_lsn_ = std::max(sent_flush_lsn_, flush_lsn);
    proto::link::Batch header;
    header.set_flush_lsn(sent_flush_lsn_.value);
    channel_.queue_notification(header, {take_frame_payload(rest)});
  }
  batch_.clear();
  return channel_.flush();
}

StatusOr<std::optional<Message>> Connection::read_message() {
  while (unread_messages_.empty()) {
    ASSIGN_OR_RETURN(const std::optional<rpc::Frame> frame, channel_.read_frame());
    if (!frame) return std::nullopt;
    proto::link::Batch header;
    RETURN_IF_ERROR(frame->parse(header));
    received_flush_lsn_ = std::max(received_flush_lsn_, Lsn(header.flush_lsn()));
    unread_messages_ = frame->payload;
  }
  return take_message(unread_messages_);
}

}  // namespace baton::link
