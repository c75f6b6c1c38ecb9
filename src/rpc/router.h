#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <string_view>
#include <utility>

#include "rpc/connection.h"

namespace baton::rpc {

/// Answers one request, at any later time, on its connection's event loop. For a notification the
/// answer is dropped.
class Responder {
 public:
  Responder(ConnectionPtr connection, uint64_t request_id)
      : connection_(std::move(connection)), request_id_(request_id) {}

  template <class Reply>
  void reply(const Reply& message, Payload payload = {}) const {
    if (request_id_ == 0) return;
    connection_->queue_frame(FrameKind::kReply, get_message_type<Reply>(), request_id_, message, payload);
  }
  template <class Reply>
  void reply(const Response<Reply>& response) const {
    reply(response.message, {response.payload});
  }
  template <class Reply>
  void reply(const StatusOr<Reply>& result) const {
    result.ok() ? reply(*result) : fail(result.status());
  }
  void fail(const Status& error) const {
    if (request_id_ != 0) connection_->queue_error(request_id_, error);
  }

  [[nodiscard]] const ConnectionPtr& get_connection() const { return connection_; }

 private:
  ConnectionPtr connection_;
  uint64_t request_id_;
};

enum class Access {
  /// Only peers with the cluster credential.
  kCluster,
  /// Also the compute whose credential matches the message's `timeline` field.
  kTimeline,
};

/// Maps message types to handlers. Immutable once connections use it; handlers run on the event loop
/// of the connection that received the message.
class Router {
 public:
  /// Calls `handler(const Responder&, Message&&, std::string_view payload)` synchronously, in arrival
  /// order, for requests and notifications. `payload` is valid only during the call.
  template <class Message, Access kAccess = Access::kCluster, class Handler>
  void add_handler(Handler handler) {
    handlers_[get_message_type<Message>()] = [handler = std::move(handler)](const Responder& responder,
                                                                            const Frame& frame) -> Status {
      Message message;
      RETURN_IF_ERROR(frame.parse(message));
      const TimelineId peer_timeline = responder.get_connection()->get_peer_timeline();
      bool is_allowed = peer_timeline == TimelineId();
      if constexpr (kAccess == Access::kTimeline) is_allowed |= peer_timeline.value == message.timeline();
      if (!is_allowed) {
        return make_error(StatusCode::kPermissionDenied,
                          "the credential of timeline {} does not permit this {}", peer_timeline,
                          Message::descriptor()->name());
      }
      handler(responder, std::move(message), frame.payload);
      return OkStatus();
    };
  }

  /// Spawns `handler(Request)`, which returns Task<StatusOr<Reply>> or Task<StatusOr<Response<Reply>>>,
  /// for each request and sends its result.
  template <class Request, Access kAccess = Access::kCluster, class Handler>
  void add_async_handler(Handler handler) {
    add_handler<Request, kAccess>([handler = std::move(handler)](const Responder& responder,
                                                                 Request&& request, std::string_view) {
      spawn(responder.get_connection()->get_executor(), send_result(responder, handler(std::move(request))));
    });
  }

  Status dispatch(const Responder& responder, const Frame& frame) const {
    const auto handler = handlers_.find(frame.type);
    if (handler == handlers_.end()) {
      return make_error(StatusCode::kUnimplemented, "this node does not handle message type {:#x}",
                        frame.type);
    }
    return handler->second(responder, frame);
  }

  /// If set, returns whether the address that a client has dialed is this node's own. An error refuses the
  /// connection. The call is repeated for as long as it returns false.
  std::function<StatusOr<bool>(const std::string& address)> check_address;

 private:
  template <class Result>
  static Task<> send_result(Responder responder, Task<Result> task) {
    responder.reply(co_await std::move(task));
  }

  absl::flat_hash_map<uint32_t, std::function<Status(const Responder&, const Frame&)>> handlers_;
};

}  // namespace baton::rpc
