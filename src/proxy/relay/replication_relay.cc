#include "proxy/relay/replication_relay.h"

#include <poll.h>
#include <pthread.h>

#include <array>
#include <thread>

#include "rpc/connection.h"
#include "rpc/tls_session.h"

namespace baton::proxy {
namespace {

constexpr int kComputeKeepaliveIdleSeconds = 2;
constexpr Duration kCloseCheckInterval = 100ms;
constexpr uint32_t kProtocolVersion = 3 << 16;

/// One direction of a connection.
class Pipe {
 public:
  Pipe(Transport& source, Transport& destination) : source_(source), destination_(destination) {}

  /// Returns whether any byte was read or written.
  bool transfer_bytes() {
    const size_t read_bytes = pending_.empty() ? source_.read(buffer_) : 0;
    if (read_bytes > 0) pending_ = {buffer_.data(), read_bytes};
    const size_t written_bytes = pending_.empty() ? 0 : destination_.write(pending_);
    pending_.remove_prefix(written_bytes);
    return read_bytes + written_bytes > 0;
  }

  [[nodiscard]] bool has_pending_bytes() const { return !pending_.empty(); }
  [[nodiscard]] bool has_ended() const {
    return destination_.has_failed() || (source_.has_input_ended() && pending_.empty());
  }

 private:
  Transport& source_;
  Transport& destination_;
  std::array<char, 64 * kKiB> buffer_{};
  std::string_view pending_;
};

pollfd make_poll_entry(const Transport& transport, const Pipe& input, const Pipe& output) {
  const auto events = static_cast<int16_t>((input.has_pending_bytes() ? 0 : POLLIN) |
                                           (output.has_pending_bytes() ? POLLOUT : 0));
  // poll reports a hang-up even if no event is requested.
  return {.fd = events == 0 ? -1 : transport.get_descriptor(), .events = events};
}

void copy_streams(Transport& client, Transport& wal_sender, const std::atomic<bool>& is_closed) {
  static_assert(POLLIN == +EPOLLIN && POLLOUT == +EPOLLOUT && POLLERR == +EPOLLERR && POLLHUP == +EPOLLHUP);
  Pipe requests(client, wal_sender);
  Pipe replies(wal_sender, client);
  while (!is_closed && !requests.has_ended() && !replies.has_ended()) {
    bool has_progress = requests.transfer_bytes();
    has_progress |= replies.transfer_bytes() || requests.has_ended() || replies.has_ended();
    std::array entries = {make_poll_entry(client, requests, replies),
                          make_poll_entry(wal_sender, replies, requests)};
    poll(entries.data(), entries.size(),
         has_progress ? 0 : static_cast<int>(to_milliseconds(kCloseCheckInterval)));
    client.handle_events(entries[0].revents);
    wal_sender.handle_events(entries[1].revents);
  }
}

std::string encode_startup_packet(const Parameters& parameters) {
  std::string body = encode_uint32(kProtocolVersion);
  for (const auto& [name, value] : parameters) {
    append_string(body, name);
    append_string(body, value);
  }
  body.push_back('\0');
  return encode_uint32(kLengthBytes + body.size()) + body;
}

}  // namespace

bool requests_logical_replication(const StartupPacket& packet) {
  bool is_requested = false;
  for (const auto& [name, value] : packet.parameters) {
    if (name != "replication") continue;
    if (value != "database") return false;
    is_requested = true;
  }
  return is_requested;
}

Task<StatusOr<std::unique_ptr<Transport>>> start_wal_sender(ComputeAddress compute, Parameters parameters,
                                                            const rpc::ClusterSecret* secret,
                                                            Deadline deadline) {
  CO_ASSIGN_OR_RETURN(const auto endpoint, co_await rpc::resolve_address(compute.address, deadline.time));
  FileDescriptor descriptor(
      socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_open() ||
      (connect(descriptor.get(), endpoint.data(), endpoint.size()) != 0 && errno != EINPROGRESS)) {
    co_return make_errno_error(errno, "cannot connect to " + compute.address);
  }
  AsyncSocket server(co_await asio::this_coro::executor, std::move(descriptor), kComputeKeepaliveIdleSeconds);
  CO_ASSIGN_OR_RETURN(const std::string public_key, co_await server.connect_tls(deadline));
  if (!secret->is_compute_public_key(compute.timeline, public_key)) {
    co_return make_error(StatusCode::kUnavailable, "the server at {} is not a compute of timeline {}",
                         compute.address, compute.timeline);
  }
  parameters.emplace_back(kProxyTokenParameter,
                          secret->get_proxy_token(compute.timeline, compute.term, compute.replica_nonce));
  CO_RETURN_IF_ERROR(co_await server.write_bytes(encode_startup_packet(parameters), deadline));
  co_return server.release_transport();
}

Task<> relay_replication(std::unique_ptr<Transport> client, std::unique_ptr<Transport> wal_sender,
                         SessionRegistry* registry, std::function<bool()> should_close) {
  const auto is_closed = std::make_shared<std::atomic<bool>>(false);
  std::thread([client = std::move(client), wal_sender = std::move(wal_sender), is_closed] {
    pthread_setname_np(pthread_self(), "replication");
    copy_streams(*client, *wal_sender, *is_closed);
    *is_closed = true;
  }).detach();
  registry->add_session();
  while (!*is_closed && !should_close()) co_await sleep_for(kCloseCheckInterval);
  *is_closed = true;
  registry->remove_session();
}

}  // namespace baton::proxy
