#include "rpc/channel.h"

#include <fcntl.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cerrno>
#include <cstring>

#include "common/address.h"
#include "common/name_cache.h"

namespace baton::rpc {
namespace {

/// TCP_RTO_MAX_MS and TCP_RTO_MIN_US of Linux 6.15. Earlier kernels refuse them and keep their defaults.
constexpr int kMaxRetransmissionTimeoutOption = 44;
constexpr int kMinRetransmissionTimeoutOption = 45;

Status make_socket_error(std::string_view operation) {
  return make_error(StatusCode::kUnavailable, "cannot {}: {}", operation, strerrordesc_np(errno));
}

}  // namespace

void configure_socket(int descriptor) {
  const auto set_option = [&](int level, int name, int value) {
    setsockopt(descriptor, level, name, &value, sizeof(value));
  };
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 5);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, 10'000);
  // A lone request or reply has no later segment that reveals its loss, so only the timeout repairs it.
  set_option(IPPROTO_TCP, kMinRetransmissionTimeoutOption, 20'000);
  set_option(IPPROTO_TCP, kMaxRetransmissionTimeoutOption, 1'000);
}

StatusOr<Channel> Channel::connect(std::string_view address, const Credential& credential,
                                   std::string_view preamble, size_t address_index) {
  ASSIGN_OR_RETURN(const HostPort peer, parse_address(address));
  ASSIGN_OR_RETURN(const auto ip_addresses, find_host_addresses(peer.host).addresses);
  const std::string& ip_address = ip_addresses[address_index % ip_addresses.size()];
  const addrinfo hints = {.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* first_result = nullptr;
  if (const int code =
          getaddrinfo(ip_address.c_str(), std::to_string(peer.port).c_str(), &hints, &first_result)) {
    return make_error(StatusCode::kUnavailable, "cannot resolve {}: {}", peer.host, gai_strerror(code));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> result(first_result, freeaddrinfo);

  Channel channel;
  channel.socket_ = FileDescriptor(socket(result->ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!channel.socket_.is_open()) return make_socket_error("create a socket");
  configure_socket(channel.socket_.get());
  if (::connect(channel.socket_.get(), result->ai_addr, result->ai_addrlen) != 0 && errno != EINPROGRESS) {
    return make_socket_error(fmt::format("connect to {}", address));
  }
  channel.output_ = preamble;
  channel.is_client_ = true;
  channel.tls_ = std::make_unique<TlsSession>(credential);
  RETURN_IF_ERROR(channel.tls_->encrypt(channel.plaintext_, channel.output_));
  if (preamble.empty()) append_hello_frame(channel.plaintext_, address);
  return channel;
}

StatusOr<Channel> Channel::accept(FileDescriptor socket, std::vector<Credential> credentials) {
  if (fcntl(socket.get(), F_SETFL, O_NONBLOCK) != 0) return make_socket_error("accept a connection");
  configure_socket(socket.get());
  Channel channel;
  channel.socket_ = std::move(socket);
  channel.reader_.set_max_frame_bytes(kMaxRequestBytes);
  channel.tls_ = std::make_unique<TlsSession>(std::move(credentials));
  return channel;
}

Status Channel::flush() {
  // A server would also read the client's first frames, and its caller would get no event for them.
  if (is_client_ && !tls_->is_established()) RETURN_IF_ERROR(receive().status());
  return write_output();
}

Status Channel::write_output() {
  RETURN_IF_ERROR(tls_->encrypt(plaintext_, output_));
  if (output_.size() == sent_bytes_) return OkStatus();
  const ssize_t size =
      send(socket_.get(), output_.data() + sent_bytes_, output_.size() - sent_bytes_, MSG_NOSIGNAL);
  if (size < 0) return errno == EAGAIN || errno == EINTR ? OkStatus() : make_socket_error("send");
  sent_bytes_ += size;
  if (sent_bytes_ >= output_.size() / 2) output_.erase(0, std::exchange(sent_bytes_, 0));
  return OkStatus();
}

StatusOr<bool> Channel::receive() {
  const std::span<char> space = tls_->prepare_input();
  const ssize_t size = recv(socket_.get(), space.data(), space.size(), 0);
  if (size == 0) return make_error(StatusCode::kUnavailable, "the peer closed the connection");
  if (size < 0)
    return errno == EAGAIN || errno == EINTR ? StatusOr<bool>(false) : make_socket_error("receive");
  has_received_bytes_ = true;
  const bool was_established = tls_->is_established();
  RETURN_IF_ERROR(tls_->commit_input(size, reader_));
  if (!was_established) RETURN_IF_ERROR(write_output());
  return true;
}

StatusOr<std::optional<Frame>> Channel::read_frame() {
  ASSIGN_OR_RETURN(auto frame, reader_.read_frame());
  if (frame && frame->is_connection_error()) return frame->get_error();
  return frame;
}

}  // namespace baton::rpc
