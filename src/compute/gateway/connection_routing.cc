#include "compute/gateway/connection_routing.h"

#include <poll.h>

#include "common/bytes.h"
#include "common/crypto.h"
#include "compute/gateway/mailbox.h"
#include "compute/gateway/pooled_backend.h"
#include "link/codec.h"

#include "compute/postgres_api.h"

extern "C" {
#include "libpq/libpq-be.h"
#include "tcop/backend_startup.h"
}

namespace baton::compute::gateway {
namespace {

/// A start-up packet with the request code 1234.16976, whose body is a BackendRequest.
constexpr std::string_view kBackendPreamble{"\0\0\0\x14\x04\xd2\x42\x50", 8};

struct [[gnu::packed]] BackendRequest {
  uint32_t backend_index;
  uint64_t nonce;
};

/// Returns whether the connection's first bytes are `preamble`. If so, it consumes them and `body`.
/// PostgreSQL's authentication_timeout bounds the wait.
bool take_preamble(int descriptor, std::string_view preamble, std::span<char> body) {
  char bytes[kBackendPreamble.size() + sizeof(BackendRequest)];
  const size_t required_bytes = preamble.size() + body.size();
  while (true) {
    pollfd input = {.fd = descriptor, .events = POLLIN | POLLRDHUP};
    if (poll(&input, 1, -1) <= 0) continue;
    const ssize_t size = recv(descriptor, bytes, required_bytes, MSG_PEEK);
    if (size <= 0 || !preamble.starts_with(std::string_view(bytes, size).substr(0, preamble.size())))
      return false;
    if (std::cmp_equal(size, required_bytes)) break;
    if ((input.revents & POLLRDHUP) != 0) return false;
    pg_usleep(10'000);
  }
  recv(descriptor, bytes, required_bytes, 0);
  std::copy_n(bytes + preamble.size(), body.size(), body.data());
  return true;
}

bool route_connection(Port* port) {
  if (take_preamble(port->sock, link::kPreamble, {})) {
    send_link_socket(port->sock);
    proc_exit(0);
  }
  char body[sizeof(BackendRequest)];
  if (!take_preamble(port->sock, kBackendPreamble, body)) return false;
  const auto request = load_value<BackendRequest>(body);
  uint64_t nonce = request.nonce;
  if (nonce == 0 || request.backend_index >= shared_state.backends.size() ||
      !shared_state.backends[request.backend_index].start_nonce.compare_exchange_strong(nonce, 0)) {
    proc_exit(0);
  }
  become_pooled_backend(shared_state.backends[request.backend_index]);
  return true;
}

}  // namespace

void init_connection_routing() { connection_start_hook = route_connection; }

StatusOr<FileDescriptor> start_backend_process(const sockaddr_storage& address, uint32_t backend_index) {
  const uint64_t nonce = load_value<uint64_t>(generate_random_bytes(sizeof(uint64_t)).data()) | 1;
  shared_state.backends[backend_index].start_nonce = nonce;
  std::string packet(kBackendPreamble);
  append_value(packet, BackendRequest{backend_index, nonce});

  // The kernel completes a connection to its own address within the call, unless the backlog is full.
  const timeval timeout = {.tv_usec = 5'000};
  FileDescriptor connection(socket(address.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!connection.is_open() ||
      setsockopt(connection.get(), SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof(timeout)) != 0 ||
      connect(connection.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
      send(connection.get(), packet.data(), packet.size(), MSG_NOSIGNAL) != std::ssize(packet)) {
    return make_errno_error(errno, "cannot connect to the postmaster");
  }
  return connection;
}

}  // namespace baton::compute::gateway
