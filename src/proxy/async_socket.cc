#include "proxy/async_socket.h"

#include <absl/cleanup/cleanup.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <thread>

namespace baton::proxy {
namespace {

constexpr size_t kMaxMessageBytes = 64 * kKiB;

/// The key exchange and the signatures are most of a connection's set-up. The threads run until the process
/// exits.
Executor get_handshake_executor() {
  static auto* const pool =
      new asio::thread_pool(std::clamp(std::thread::hardware_concurrency() / 2, 1U, 8U));
  return pool->get_executor();
}

Status make_closed_error() { return absl::UnavailableError("the connection was refused or closed"); }

}  // namespace

AsyncSocket::AsyncSocket(const Executor& executor, FileDescriptor socket, int keepalive_idle_seconds)
    : transport_(std::make_unique<Transport>(std::move(socket), keepalive_idle_seconds)),
      waiter_(std::in_place, executor, transport_->get_descriptor()) {}

std::unique_ptr<Transport> AsyncSocket::release_transport() {
  waiter_.reset();
  return std::move(transport_);
}

Task<Status> AsyncSocket::wait_for_socket(bool is_writing, Deadline deadline) {
  CO_RETURN_IF_ERROR(co_await waiter_->wait(is_writing, deadline));
  transport_->handle_events(EPOLLIN | EPOLLOUT);
  co_return OkStatus();
}

Task<StatusOr<char>> AsyncSocket::peek_byte(Deadline deadline) {
  while (true) {
    char byte = 0;
    const ssize_t result = recv(transport_->get_descriptor(), &byte, 1, MSG_PEEK | MSG_DONTWAIT);
    if (result == 1) co_return byte;
    if (result == 0 || errno != EAGAIN) co_return make_closed_error();
    CO_RETURN_IF_ERROR(co_await wait_for_socket(/*is_writing=*/false, deadline));
  }
}

Task<StatusOr<std::string>> AsyncSocket::read_bytes(size_t size_bytes, Deadline deadline) {
  std::string bytes(size_bytes, '\0');
  for (std::span<char> remaining(bytes); !remaining.empty();) {
    if (transport_->has_input_ended()) co_return make_closed_error();
    if (!transport_->can_read()) CO_RETURN_IF_ERROR(co_await wait_for_socket(/*is_writing=*/false, deadline));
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
    if (!remaining.empty()) CO_RETURN_IF_ERROR(co_await wait_for_socket(/*is_writing=*/true, deadline));
  }
  co_return OkStatus();
}

Task<Status> AsyncSocket::accept_tls(TlsContext context, Deadline deadline) {
  transport_->start_tls(context);
  co_return co_await complete_handshake(deadline);
}

Task<StatusOr<std::string>> AsyncSocket::connect_tls(Deadline deadline) {
  transport_->start_tls(get_compute_tls_context(), /*is_server=*/false);
  CO_RETURN_IF_ERROR(co_await complete_handshake(deadline));
  co_return transport_->get_peer_public_key();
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
    CO_RETURN_IF_ERROR(co_await wait_for_socket(!needs_input, deadline));
  }
}

Task<> AsyncSocket::close_gracefully(Deadline deadline) {
  transport_->shutdown_output();
  (co_await read_bytes(kMaxMessageBytes, deadline)).IgnoreError();
}

}  // namespace baton::proxy
