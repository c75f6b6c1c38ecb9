#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "rpc/credential.h"
#include "rpc/frame.h"
#include "rpc/tls_session.h"
#include "runtime/async.h"

namespace baton::rpc {

class Router;

/// Resolves "host:port" without blocking the caller's event loop. Of several addresses, it returns one that
/// has accepted a connection.
Task<StatusOr<asio::ip::tcp::endpoint>> resolve_address(std::string address, TimePoint deadline);

/// Opens a TCP connection to any address of "host:port" on the caller's event loop and applies
/// configure_socket.
Task<StatusOr<asio::ip::tcp::socket>> connect_socket(std::string address, Duration timeout);

template <class Message>
struct Response {
  Message message;
  std::string payload;
};

/// An authenticated, encrypted and ordered stream of frames in both directions. It belongs to
/// one event loop: call it only there. Frames queued in one loop iteration leave in one system call. A peer
/// that leaves over kMaxReplyBytes unread is disconnected.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  /// Connects and queues the handshake. `router`, if any, handles what the server sends unprompted.
  static Task<StatusOr<std::shared_ptr<Connection>>> connect(std::string address, Credential credential,
                                                             Duration timeout,
                                                             std::shared_ptr<const Router> router = {});
  /// Serves an accepted socket until it closes.
  static std::shared_ptr<Connection> accept(asio::ip::tcp::socket socket, const ClusterSecret& secret,
                                            std::shared_ptr<const Router> router);

  /// Queues a notification; does nothing once the connection is closed.
  template <class Message>
  void send(const Message& message, Payload payload = {}) {
    queue_frame(FrameKind::kNotification, get_message_type<Message>(), 0, message, payload);
  }

  /// Sends a request and awaits its reply. A lost connection is Unavailable and a timeout is
  /// DeadlineExceeded. The caller resumes in a later loop iteration, so notifications that arrived
  /// after the reply may be handled first.
  template <class Reply, class Request>
  Task<StatusOr<Response<Reply>>> call_with_payload(Request request, Duration timeout) {
    Response<Reply> response;
    CO_RETURN_IF_ERROR(co_await exchange(get_message_type<Request>(), &request, get_message_type<Reply>(),
                                         &response.message, &response.payload, timeout));
    co_return response;
  }
  template <class Reply, class Request>
  Task<StatusOr<Reply>> call(Request request, Duration timeout) {
    CO_ASSIGN_OR_RETURN(auto response, co_await call_with_payload<Reply>(std::move(request), timeout));
    co_return std::move(response.message);
  }

  void queue_frame(FrameKind kind, uint32_t type, uint64_t request_id,
                   const google::protobuf::Message& message, Payload payload);
  void queue_error(uint64_t request_id, const Status& error);
  /// Starts writing now instead of at the end of the loop iteration.
  void flush();

  /// Fails outstanding calls with `reason`, then runs the close handlers in a later loop iteration.
  void close(const Status& reason);
  void add_close_handler(std::function<void(const Status&)> handler);

  [[nodiscard]] bool is_open() const { return close_reason_.ok(); }
  [[nodiscard]] size_t get_pending_output_bytes() const {
    return plaintext_.size() + output_.size() + output_in_flight_.size();
  }
  /// Counts received frames; a change shows that the peer is responsive.
  [[nodiscard]] uint64_t get_received_frame_count() const { return received_frame_count_; }
  /// The only timeline that the peer may access, or 0 for a node of the cluster.
  [[nodiscard]] TimelineId get_peer_timeline() const { return tls_->get_client_timeline(); }
  [[nodiscard]] Executor get_executor() { return socket_.get_executor(); }

  Connection(asio::ip::tcp::socket socket, std::shared_ptr<const Router> router,
             std::unique_ptr<TlsSession> tls, size_t max_frame_bytes);

 private:
  struct PendingCall;

  Task<Status> exchange(uint32_t request_type, const google::protobuf::Message* request, uint32_t reply_type,
                        google::protobuf::Message* reply, std::string* reply_payload, Duration timeout);
  void start_read();
  void handle_input(boost::system::error_code error, size_t size_bytes);
  Status handle_frames();
  Status handle_hello(const Frame& frame);
  Status check_dialed_address(const std::string& address);
  void complete_call(const Frame& frame);
  void schedule_flush();

  asio::ip::tcp::socket socket_;
  std::shared_ptr<const Router> router_;
  std::string peer_address_;
  bool is_awaiting_hello_ = false;
  std::unique_ptr<TlsSession> tls_;
  FrameReader reader_;
  /// Frames that await encryption.
  std::string plaintext_;
  std::string output_;
  std::string output_in_flight_;
  bool is_flush_scheduled_ = false;
  uint64_t received_frame_count_ = 0;
  uint64_t last_request_id_ = 0;
  absl::flat_hash_map<uint64_t, std::shared_ptr<PendingCall>> pending_calls_;
  Status close_reason_;
  std::vector<std::function<void(const Status&)>> close_handlers_;
};

using ConnectionPtr = std::shared_ptr<Connection>;

/// Tells a client that has no TLS session why its socket is about to be closed.
void send_refusal(asio::ip::tcp::socket& socket, const Status& reason);

}  // namespace baton::rpc
