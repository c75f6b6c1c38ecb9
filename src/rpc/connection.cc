#include "rpc/connection.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <boost/asio/redirect_error.hpp>
#include <boost/asio/write.hpp>
#include <cstring>

#include "common/address.h"
#include "common/name_cache.h"
#include "common/version.h"
#include "protocol/common.pb.h"
#include "rpc/channel.h"
#include "rpc/router.h"

namespace baton::rpc {
namespace {

using asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kLookupPollInterval = 1ms;
/// The callers of resolve_address cannot abandon it.
constexpr Duration kMaxResolveTime = 2s;
constexpr size_t kMaxHandshakeBytes = 1024;
constexpr Duration kHandshakeTimeout = 10s;
constexpr Duration kAddressCheckInterval = 1s;
/// Output beyond this is written at once, while it is still in the CPU cache.
constexpr size_t kEagerFlushBytes = 256 * kKiB;
constexpr size_t kRetainedOutputBytes = 32 * kMiB;

/// After the TLS handshake, only a server of 0.1.0 asks for a credential.
Status explain_connection_error(const Status& error) {
  if (!absl::IsUnauthenticated(error)) return error;
  return make_error(StatusCode::kUnavailable, "the node runs Baton 0.1.0; both ends need {}",
                    kRequiredPeerVersion);
}

void clear_buffer(std::string& buffer) {
  buffer.clear();
  if (buffer.capacity() > kRetainedOutputBytes) buffer.shrink_to_fit();
}

Task<StatusOr<std::vector<tcp::endpoint>>> find_endpoints(HostPort peer, TimePoint deadline) {
  const TimePoint start_time = Clock::now();
  HostAddresses result = find_host_addresses(peer.host);
  // With known addresses, half of the time remains for the connection.
  if (result.addresses.ok()) deadline = start_time + (deadline - start_time) / 2;
  while (result.is_pending && Clock::now() < deadline) {
    co_await sleep_for(std::max<Duration>(kLookupPollInterval, (Clock::now() - start_time) / 20));
    result = find_host_addresses(peer.host);
  }
  CO_RETURN_IF_ERROR(result.addresses.status());
  std::vector<tcp::endpoint> endpoints;
  for (const std::string& text : *result.addresses)
    endpoints.emplace_back(asio::ip::make_address(text), peer.port);
  co_return endpoints;
}

Task<StatusOr<tcp::socket>> connect_endpoint(tcp::endpoint endpoint, TimePoint deadline) {
  const auto socket = std::make_shared<tcp::socket>(co_await asio::this_coro::executor);
  asio::steady_timer timer(socket->get_executor(), deadline);
  timer.async_wait([socket](error_code cancellation) {
    if (!cancellation) socket->close(cancellation);  // NOLINT(bugprone-unused-return-value)
  });
  error_code error;
  co_await socket->async_connect(endpoint, asio::redirect_error(asio::use_awaitable, error));
  if (!socket->is_open() && Clock::now() >= deadline) error = asio::error::timed_out;
  if (error) co_return absl::UnavailableError(error.message());
  configure_socket(socket->native_handle());
  co_return std::move(*socket);
}

/// Tries the endpoints in order, each for an equal share of the remaining time.
Task<StatusOr<tcp::socket>> connect_any_endpoint(HostPort peer, std::vector<tcp::endpoint> endpoints,
                                                 TimePoint deadline) {
  Status status;
  for (size_t index = 0; index < endpoints.size(); ++index) {
    const TimePoint now = Clock::now();
    const auto remaining_count = static_cast<int>(endpoints.size() - index);
    auto socket = co_await connect_endpoint(endpoints[index], now + (deadline - now) / remaining_count);
    if (socket.ok() && index > 0) prefer_host_address(peer.host, endpoints[index].address().to_string());
    if (socket.ok()) co_return socket;
    status.Update(socket.status());
  }
  co_return add_context(status, fmt::format("cannot connect to {}", to_string(peer)));
}

}  // namespace

Task<StatusOr<tcp::endpoint>> resolve_address(std::string address, TimePoint deadline) {
  CO_ASSIGN_OR_RETURN(const HostPort peer, parse_address(address));
  deadline = std::min(deadline, Clock::now() + kMaxResolveTime);
  CO_ASSIGN_OR_RETURN(const auto endpoints, co_await find_endpoints(peer, deadline));
  if (endpoints.size() == 1) co_return endpoints.front();
  CO_ASSIGN_OR_RETURN(const tcp::socket socket, co_await connect_any_endpoint(peer, endpoints, deadline));
  error_code error;
  const tcp::endpoint endpoint = socket.remote_endpoint(error);
  if (error)
    co_return make_error(StatusCode::kUnavailable, "cannot connect to {}: {}", address, error.message());
  co_return endpoint;
}

Task<StatusOr<tcp::socket>> connect_socket(std::string address, Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  CO_ASSIGN_OR_RETURN(const HostPort peer, parse_address(address));
  CO_ASSIGN_OR_RETURN(auto endpoints, co_await find_endpoints(peer, deadline));
  co_return co_await connect_any_endpoint(peer, std::move(endpoints), deadline);
}

void send_refusal(tcp::socket& socket, const Status& reason) {
  std::string frame;
  append_error_frame(frame, 0, reason);
  ::send(socket.native_handle(), frame.data(), frame.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
}

struct Connection::PendingCall {
  asio::steady_timer timer;
  uint32_t reply_type;
  google::protobuf::Message* reply;
  std::string* reply_payload;
  std::optional<Status> result;
};

Connection::Connection(tcp::socket socket, std::shared_ptr<const Router> router,
                       std::unique_ptr<TlsSession> tls, size_t max_frame_bytes)
    : socket_(std::move(socket)), router_(std::move(router)), tls_(std::move(tls)), reader_(max_frame_bytes) {
  error_code error;
  const tcp::endpoint endpoint = socket_.remote_endpoint(error);
  peer_address_ = to_string(HostPort{endpoint.address().to_string(), endpoint.port()});
}

Task<StatusOr<ConnectionPtr>> Connection::connect(std::string address, Credential credential,
                                                  Duration timeout, std::shared_ptr<const Router> router) {
  CO_ASSIGN_OR_RETURN(auto socket, co_await connect_socket(address, timeout));
  auto connection =
      std::make_shared<Connection>(std::move(socket), std::move(router),
                                   std::make_unique<TlsSession>(std::move(credential)), kMaxReplyBytes);
  append_hello_frame(connection->plaintext_, address);
  connection->schedule_flush();
  connection->start_read();
  co_return connection;
}

ConnectionPtr Connection::accept(tcp::socket socket, const ClusterSecret& secret,
                                 std::shared_ptr<const Router> router) {
  configure_socket(socket.native_handle());
  auto connection = std::make_shared<Connection>(std::move(socket), std::move(router),
                                                 std::make_unique<TlsSession>(secret), kMaxHandshakeBytes);
  connection->is_awaiting_hello_ = true;
  auto timer = std::make_shared<asio::steady_timer>(connection->get_executor(), kHandshakeTimeout);
  timer->async_wait([timer, weak_connection = connection->weak_from_this()](error_code) {
    if (const auto self = weak_connection.lock(); self && self->is_awaiting_hello_) {
      const Status status =
          make_error(StatusCode::kDeadlineExceeded,
                     "the handshake did not end within {} s: the client is silent, or one side is overloaded",
                     kHandshakeTimeout / 1s);
      spdlog::warn("rejected a connection from {}: {}", self->peer_address_, status);
      self->close(status);
    }
  });
  connection->start_read();
  return connection;
}

void Connection::start_read() {
  const std::span<char> space = tls_->prepare_input();
  socket_.async_read_some(asio::buffer(space.data(), space.size()),
                          std::bind_front(&Connection::handle_input, shared_from_this()));
}

void Connection::handle_input(error_code error, size_t size_bytes) {
  if (error)
    close(make_error(StatusCode::kUnavailable, "lost the connection to {}: {}", peer_address_,
                     error.message()));
  if (!is_open()) return;
  // Replies of synchronous handlers leave right after the batch, without a posted flush.
  is_flush_scheduled_ = true;
  Status status = tls_->commit_input(size_bytes, reader_);
  if (!status.ok() && is_awaiting_hello_ && !tls_->is_established()) {
    spdlog::warn("rejected a connection from {}: {}", peer_address_, status);
    send_refusal(socket_, status);
    return close(status);
  }
  status = status.ok() ? handle_frames() : add_context(status, peer_address_);
  if (!status.ok()) queue_error(0, status);
  flush();
  status.ok() ? start_read() : close(status);
}

Status Connection::handle_frames() {
  while (is_open()) {
    ASSIGN_OR_RETURN(const auto frame, reader_.read_frame());
    if (!frame) break;
    ++received_frame_count_;
    if (is_awaiting_hello_) {
      RETURN_IF_ERROR(handle_hello(*frame));
    } else if (frame->is_connection_error()) {
      close(add_context(explain_connection_error(frame->get_error()), peer_address_));
    } else if (frame->kind == FrameKind::kReply || frame->kind == FrameKind::kError) {
      complete_call(*frame);
    } else if (router_ != nullptr) {
      const Responder responder(shared_from_this(),
                                frame->kind == FrameKind::kRequest ? frame->request_id : 0);
      const Status status = router_->dispatch(responder, *frame);
      // An unknown notification may come from a newer version, so it is ignored.
      if (frame->kind == FrameKind::kNotification && !absl::IsUnimplemented(status)) RETURN_IF_ERROR(status);
      if (!status.ok()) responder.fail(status);
    }
  }
  return OkStatus();
}

Status Connection::handle_hello(const Frame& frame) {
  proto::Hello hello;
  RETURN_IF_ERROR(frame.parse(hello));
  // A compute has its agent's version, and ends with that agent.
  const uint32_t level = get_peer_timeline() == TimelineId() ? get_cluster_feature_level() : kMinFeatureLevel;
  if (hello.feature_level() < level) {
    Status refusal =
        make_error(StatusCode::kUnavailable,
                   "the client runs Baton {:?}, which lacks cluster_feature_level={}: upgrade it to {}",
                   hello.version().empty() ? "0.1.0" : hello.version(), level, get_program_version());
    spdlog::warn("rejected a connection from {}: {}", peer_address_, refusal);
    return refusal;
  }
  RETURN_IF_ERROR(check_dialed_address(hello.address()));
  is_awaiting_hello_ = false;
  reader_.set_max_frame_bytes(kMaxRequestBytes);
  return OkStatus();
}

Status Connection::check_dialed_address(const std::string& address) {
  if (router_ == nullptr || !router_->check_address || address.empty()) return OkStatus();
  ASSIGN_OR_RETURN(const bool is_own_address, router_->check_address(address));
  if (is_own_address) return OkStatus();
  // This node may not know yet that the address is another node's.
  auto timer = std::make_shared<asio::steady_timer>(get_executor(), kAddressCheckInterval);
  timer->async_wait([timer, address, weak_connection = weak_from_this()](error_code) {
    const auto self = weak_connection.lock();
    if (!self || !self->is_open()) return;
    if (const Status status = self->check_dialed_address(address); !status.ok()) self->close(status);
  });
  return OkStatus();
}

void Connection::complete_call(const Frame& frame) {
  const auto entry = pending_calls_.extract(frame.request_id);
  if (entry.empty()) return;
  PendingCall& call = *entry.mapped();
  call.result = frame.parse_as(call.reply_type, *call.reply);
  call.reply_payload->assign(frame.payload);
  call.timer.cancel();
}

Task<Status> Connection::exchange(uint32_t request_type, const google::protobuf::Message* request,
                                  uint32_t reply_type, google::protobuf::Message* reply,
                                  std::string* reply_payload, Duration timeout) {
  const auto self = shared_from_this();
  const uint64_t request_id = ++last_request_id_;
  queue_frame(FrameKind::kRequest, request_type, request_id, *request, {});
  if (!is_open()) co_return close_reason_;
  const auto call = std::make_shared<PendingCall>(asio::steady_timer(get_executor(), timeout), reply_type,
                                                  reply, reply_payload);
  pending_calls_[request_id] = call;
  error_code cancellation;
  co_await call->timer.async_wait(asio::redirect_error(asio::use_awaitable, cancellation));
  if (call->result) co_return *call->result;
  pending_calls_.erase(request_id);
  co_return make_error(StatusCode::kDeadlineExceeded, "{} did not answer a {} within {} ms", peer_address_,
                       request->GetDescriptor()->name(), to_milliseconds(timeout + 500us));
}

void Connection::queue_frame(FrameKind kind, uint32_t type, uint64_t request_id,
                             const google::protobuf::Message& message, Payload payload) {
  if (get_pending_output_bytes() > kMaxReplyBytes) {
    close(make_error(StatusCode::kUnavailable, "{} does not read its connection", peer_address_));
  }
  if (!is_open()) return;
  append_frame(plaintext_, kind, type, request_id, message, payload);
  plaintext_.size() >= kEagerFlushBytes ? flush() : schedule_flush();
}

void Connection::queue_error(uint64_t request_id, const Status& error) {
  if (!is_open()) return;
  append_error_frame(plaintext_, request_id, error);
  schedule_flush();
}

void Connection::schedule_flush() {
  if (std::exchange(is_flush_scheduled_, true)) return;
  asio::post(socket_.get_executor(), [self = shared_from_this()] { self->flush(); });
}

void Connection::flush() {
  is_flush_scheduled_ = false;
  if (!output_in_flight_.empty() || !is_open()) return;
  if (const Status status = tls_->encrypt(plaintext_, output_); !status.ok()) close(status);
  if (plaintext_.empty()) clear_buffer(plaintext_);
  if (output_.empty() || !is_open()) return;
  // The socket usually takes everything, which saves a completion handler. Errors recur in async_write.
  const ssize_t size =
      ::send(socket_.native_handle(), output_.data(), output_.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
  if (size == static_cast<ssize_t>(output_.size())) {
    clear_buffer(output_);
    return;
  }
  std::swap(output_, output_in_flight_);
  const auto write_all = [](error_code error, size_t) { return error ? 0 : kMaxReplyBytes; };
  asio::async_write(socket_, asio::buffer(output_in_flight_) + std::max<ssize_t>(size, 0), write_all,
                    [this, self = shared_from_this()](error_code error, size_t) {
                      clear_buffer(output_in_flight_);
                      if (error)
                        close(make_error(StatusCode::kUnavailable, "cannot send to {}: {}", peer_address_,
                                         error.message()));
                      flush();
                    });
}

void Connection::close(const Status& reason) {
  BATON_CHECK(!reason.ok());
  if (!is_open()) return;
  close_reason_ = reason;
  error_code ignored;
  socket_.close(ignored);  // NOLINT(bugprone-unused-return-value)
  for (const auto& [request_id, call] : std::exchange(pending_calls_, {})) {
    call->result = reason;
    call->timer.cancel();
  }
  for (auto& handler : std::exchange(close_handlers_, {})) add_close_handler(std::move(handler));
}

void Connection::add_close_handler(std::function<void(const Status&)> handler) {
  if (is_open()) {
    close_handlers_.push_back(std::move(handler));
  } else {
    asio::post(get_executor(),
               [self = shared_from_this(), handler = std::move(handler)] { handler(self->close_reason_); });
  }
}

}  // namespace baton::rpc
