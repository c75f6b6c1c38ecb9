#include "proxy/transport.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <thread>

namespace baton::proxy {
namespace {

/// With this idle time, keepalive fails a socket after 2 s + 3 * 1 s.
constexpr int kIdleSeconds = 2;
constexpr Duration kSilenceTimeout = 5s;

struct Connection {
  FileDescriptor peer{socket(AF_INET, SOCK_STREAM, 0)};
  std::optional<Transport> transport;

  Connection() {
    const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* generic_address = reinterpret_cast<sockaddr*>(&address);
    socklen_t address_bytes = sizeof(address);
    BATON_CHECK(bind(listener.get(), generic_address, address_bytes) == 0 && listen(listener.get(), 1) == 0 &&
                getsockname(listener.get(), generic_address, &address_bytes) == 0 &&
                connect(peer.get(), generic_address, address_bytes) == 0);
    transport.emplace(FileDescriptor(accept(listener.get(), nullptr, nullptr)), kIdleSeconds);
  }
};

TEST(TransportTest, VanishedPeerIsDetectedAndPeerThatDoesNotReadIsKept) {
  Connection vanished;
  Connection stalled;
  sock_filter drop_packet = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{.len = 1, .filter = &drop_packet};
  ASSERT_EQ(setsockopt(vanished.peer.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)), 0);
  vanished.transport->write("reply");
  while (stalled.transport->is_writable()) stalled.transport->write(std::string(kMiB, 'x'));

  constexpr Duration kTickInterval = 100ms;
  for (Duration time{}; time < kSilenceTimeout + 1s; time += kTickInterval) {
    std::this_thread::sleep_for(kTickInterval);
    vanished.transport->detect_vanished_peer(kTickInterval);
    stalled.transport->detect_vanished_peer(kTickInterval);
  }

  EXPECT_TRUE(vanished.transport->has_failed());
  EXPECT_FALSE(vanished.transport->can_read());
  EXPECT_FALSE(stalled.transport->has_failed());
}

}  // namespace
}  // namespace baton::proxy
