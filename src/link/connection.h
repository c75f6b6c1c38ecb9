#pragma once

#include <optional>
#include <string>
#include <vector>

#include "link/codec.h"
#include "rpc/channel.h"

namespace baton::link {

/// One end of a link. It never blocks: the caller waits for get_descriptor() to be readable, and writable
/// while has_pending_output(). It is encrypted with a key that derives from the compute's token.
/// After any error it is unusable.
class Connection {
 public:
  /// Starts connecting to a compute's PostgreSQL address, and queues `hello` with the version filled in.
  /// Blocks only to resolve a host name. A compute with another token closes the connection.
  static StatusOr<Connection> connect(std::string_view address, std::string token, proto::link::Hello hello);
  /// Takes a socket whose preamble has been read.
  static StatusOr<Connection> accept(FileDescriptor socket, const std::vector<std::string>& tokens);
  /// Call it once Hello is accepted. The state of a moving session can be large.
  void allow_large_messages() { channel_.allow_large_frames(); }

  [[nodiscard]] int get_descriptor() const { return channel_.get_descriptor(); }

  /// Returns the next batch to send, for the append functions of codec.h.
  std::string& get_batch() { return batch_; }
  /// Sends the batch, or keeps what the socket does not accept. A compute passes its quorum flush
  /// position, which is sent even with an empty batch if it has advanced.
  Status flush(Lsn flush_lsn = Lsn());
  /// Whether the last flush() left bytes that need a writable socket.
  [[nodiscard]] bool has_pending_output() const { return channel_.has_pending_output(); }
  [[nodiscard]] size_t get_pending_output_bytes() const {
    return batch_.size() + channel_.get_pending_output_bytes();
  }
  [[nodiscard]] Lsn get_sent_flush_lsn() const { return sent_flush_lsn_; }

  /// Reads once from the socket, and returns whether bytes arrived. It invalidates earlier messages, and
  /// read_message() must have returned nullopt.
  StatusOr<bool> receive() { return channel_.receive(); }
  /// Returns the next message among the received bytes, or nullopt.
  StatusOr<std::optional<Message>> read_message();
  /// Returns the highest flush position of the batches that read_message() has reached.
  [[nodiscard]] Lsn get_received_flush_lsn() const { return received_flush_lsn_; }

 private:
  explicit Connection(rpc::Channel channel) : channel_(std::move(channel)) {}

  rpc::Channel channel_;
  std::string batch_;
  std::string_view unread_messages_;
  Lsn sent_flush_lsn_;
  Lsn received_flush_lsn_;
};

}  // namespace baton::link
