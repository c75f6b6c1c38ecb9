#include "rpc/channel.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cerrno>
#include <cstring>

#include "common/address.h"

namespace baton::rpc {
namespace {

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
}

StatusOr<Channel> Channel::connect(std::string_view address, const Credential& credential) {
  ASSIGN_OR_RETURN(const HostPort peer, parse_address(address));
  const addrinfo hints = {.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* first_result = nullptr;
  if (const int code =
          getaddrinfo(peer.host.c_str(), std::to_string(peer.port).c_str(), &hints, &first_result)) {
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
  append_handshake(channel.output_, credential);
  return channel;
}

Status Channel::flush() {
  if (!has_pending_output()) return OkStatus();
  const ssize_t size =
      send(socket_.get(), output_.data() + sent_bytes_, get_pending_output_bytes(), MSG_NOSIGNAL);
  if (size < 0) return errno == EAGAIN || errno == EINTR ? OkStatus() : make_socket_error("send");
  sent_bytes_ += size;
  if (sent_bytes_ >= get_pending_output_bytes()) output_.erase(0, std::exchange(sent_bytes_, 0));
  return OkStatus();
}

StatusOr<bool> Channel::receive() {
  const std::span<char> space = reader_.prepare();
  const ssize_t size = recv(socket_.get(), space.data(), space.size(), 0);
  if (size == 0) return make_error(StatusCode::kUnavailable, "the peer closed the connection");
  if (size < 0 && errno != EAGAIN && errno != EINTR) return make_socket_error("receive");
  if (size > 0) reader_.commit(size);
  return size > 0;
}

StatusOr<std::optional<Frame>> Channel::read_frame() {
  ASSIGN_OR_RETURN(auto frame, reader_.read_frame());
  if (frame && frame->is_connection_error()) return frame->get_error();
  return frame;
}

}  // namespace baton::rpc
