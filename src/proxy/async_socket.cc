#include "proxy/async_socket.h"

#include <absl/cleanup/cleanup.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <atomic>
#include <boost/asio/as_tuple.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/thread_pool.hpp>
#include <thread>

#include "common/local_socket.h"
#include "rpc/connection.h"
#include "rpc/tls_session.h"

namespace baton::proxy {
namespace {

constexpr size_t kMaxMessageBytes = 64 * kKiB;
/// Detects a vanished compute machine within 5 s.
constexpr int kComputeKeepaliveIdleSeconds = 2;
constexpr auto kAsTuple = asio::as_tuple(asio::use_awaitable);

void cancel_wait(const std::shared_ptr<asio::posix::stream_descriptor>& descriptor) {
  if (descriptor != nullptr && descriptor->is_open()) descriptor->cancel();
}

/// The key exchange and the signatures are most of a connection's set-up. The threads run until the process
/// exits.
Executor get_handshake_executor() {
  static auto* const pool =
      new asio::thread_pool(std::clamp(std::thread::hardware_concurrency() / 2, 1U, 8U));
  return pool->get_executor();
}

Status make_closed_error() { return absl::UnavailableError("the connection was refused or closed"); }

}  // namespace

void AbandonSignal::abandon() {
  is_abandoned_ = true;
  cancel_wait(waiting_descriptor_.lock());
}

AsyncSocket::AsyncSocket(const Executor& executor, FileDescriptor socket, int keepalive_idle_seconds)
    : transport_(std::make_unique<Transport>(std::move(socket), keepalive_idle_seconds)),
      descriptor_(std::make_shared<Descriptor>(executor, transport_->get_descriptor())) {}

AsyncSocket::~AsyncSocket() {
  if (transport_ != nullptr) release_transport();
}

std::unique_ptr<Transport> AsyncSocket::release_transport() {
  descriptor_->release();
  return std::move(transport_);
}

std::optional<AsyncSocket> AsyncSocket::connect_locally(const Executor& executor, std::string_view address) {
  const StatusOr<HostPort> parsed = parse_address(address);
  std::optional<FileDescriptor> socket = parsed.ok() ? connect_local_socket(*parsed) : std::nullopt;
  if (!socket) return std::nullopt;
  return AsyncSocket(executor, *std::move(socket), kComputeKeepaliveIdleSeconds);
}

Task<StatusOr<AsyncSocket>> AsyncSocket::connect(std::string address, TimelineId timeline,
                                                 const rpc::ClusterSecret* secret, Deadline deadline) {
  CO_ASSIGN_OR_RETURN(const auto endpoint, co_await rpc::resolve_address(address));
  FileDescriptor descriptor(
      socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_open() ||
      (::connect(descriptor.get(), endpoint.data(), endpoint.size()) != 0 && errno != EINPROGRESS)) {
    const bool is_local_limit = !descriptor.is_open() || errno == EADDRNOTAVAIL;
    co_return make_error(is_local_limit ? StatusCode::kResourceExhausted : StatusCode::kUnavailable,
                         "cannot connect to {}: {}", address, strerrordesc_np(errno));
  }
  AsyncSocket compute(co_await asio::this_coro::executor, std::move(descriptor),
                      kComputeKeepaliveIdleSeconds);
  if (!rpc::requires_encryption(endpoint.data())) co_return compute;
  compute.transport_->start_tls(get_compute_tls_context(), /*is_server=*/false);
  CO_RETURN_IF_ERROR(co_await compute.complete_handshake(deadline));
  if (!secret->is_compute_public_key(timeline, compute.transport_->get_peer_public_key())) {
    co_return make_error(StatusCode::kUnavailable, "the server at {} is not a compute of timeline {}",
                         address, timeline);
  }
  co_return compute;
}

Task<Status> AsyncSocket::wait_for_socket(Descriptor::wait_type wait_type, Deadline deadline) {
  if (Clock::now() >= deadline.time || (deadline.signal != nullptr && deadline.signal->is_abandoned())) {
    co_return absl::DeadlineExceededError("the peer did not respond in time");
  }
  if (deadline.signal != nullptr) deadline.signal->waiting_descriptor_ = descriptor_;
  asio::steady_timer timer(descriptor_->get_executor(), deadline.time);
  timer.async_wait([descriptor = descriptor_](boost::system::error_code error) {
    if (!error) cancel_wait(descriptor);
  });
  co_await descriptor_->async_wait(wait_type, kAsTuple);
  transport_->handle_events(EPOLLIN | EPOLLOUT);
  co_return OkStatus();
}

Task<StatusOr<char>> AsyncSocket::peek_byte(Deadline deadline) {
  while (true) {
    char byte = 0;
    const ssize_t result = recv(transport_->get_descriptor(), &byte, 1, MSG_PEEK | MSG_DONTWAIT);
    if (result == 1) co_return byte;
    if (result == 0 || errno != EAGAIN) co_return make_closed_error();
    CO_RETURN_IF_ERROR(co_await wait_for_socket(Descriptor::wait_read, deadline));
  }
}

Task<StatusOr<std::string>> AsyncSocket::read_bytes(size_t size_bytes, Deadline deadline) {
  std::string bytes(size_bytes, '\0');
  for (std::span<char> remaining(bytes); !remaining.empty();) {
    if (transport_->has_input_ended()) co_return make_closed_error();
    if (!transport_->can_read())
      CO_RETURN_IF_ERROR(co_await wait_for_socket(Descriptor::wait_read, deadline));
    remaining = remaining.subspan(transport_->read(remaining));
  }
  co_return bytes;
}

Task<StatusOr<Message>> AsyncSocket::read_message(Deadline deadline) {
  CO_ASSIGN_OR_RETURN(const std::string header, co_await read_bytes(kMessageHeaderBytes, deadline));
  const uint32_t length = load_uint32(&header[1]);
  if (length < kLengthBytes || length > kMaxMessageBytes) {
    co_return make_client_error(sqlstate::kProtocolViolation,
                                fmt::format("invalid message length {} during authentication", length));
  }
  CO_ASSIGN_OR_RETURN(std::string body, co_await read_bytes(length - kLengthBytes, deadline));
  co_return Message{.type = header[0], .body = std::move(body)};
}

Task<Status> AsyncSocket::write_bytes(std::string data, Deadline deadline) {
  for (std::string_view remaining(data); !remaining.empty();) {
    remaining.remove_prefix(transport_->write(remaining));
    if (transport_->has_failed()) co_return make_closed_error();
    if (!remaining.empty()) CO_RETURN_IF_ERROR(co_await wait_for_socket(Descriptor::wait_write, deadline));
  }
  co_return OkStatus();
}

Task<Status> AsyncSocket::accept_tls(TlsContext context, Deadline deadline) {
  transport_->start_tls(context, /*is_server=*/true);
  co_return co_await complete_handshake(deadline);
}

Task<Status> AsyncSocket::complete_handshake(Deadline deadline) {
  static std::atomic<size_t> handshake_count = 0;
  ++handshake_count;
  const absl::Cleanup finish = [] { --handshake_count; };
  const auto advance = [this] { return transport_->advance_handshake(); };
  while (true) {
    // A lone handshake saves the two wake-ups per step.
    Transport::TlsProgress progress{};
    if (handshake_count == 1) {
      progress = advance();
    } else {
      progress = co_await run_blocking(get_handshake_executor(), advance);
    }
    if (progress == Transport::TlsProgress::kComplete) co_return OkStatus();
    if (progress == Transport::TlsProgress::kFailed)
      co_return absl::UnavailableError("the TLS handshake failed");
    const bool needs_input = progress == Transport::TlsProgress::kNeedsInput;
    CO_RETURN_IF_ERROR(
        co_await wait_for_socket(needs_input ? Descriptor::wait_read : Descriptor::wait_write, deadline));
  }
}

Task<> AsyncSocket::close_gracefully(Deadline deadline) {
  transport_->shutdown_output();
  (co_await read_bytes(kMaxMessageBytes, deadline)).IgnoreError();
}

}  // namespace baton::proxy
