#include "common/local_socket.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <cerrno>

namespace baton {
namespace {

struct SocketName {
  explicit SocketName(const HostPort& address)
      : text(fmt::format("baton/{}:{}", address.host.starts_with("127.") ? address.host : "127.0.0.1",
                         address.port)) {
    // A leading zero byte selects the abstract namespace.
    const size_t name_bytes = text.copy(&name.sun_path[1], sizeof(name.sun_path) - 1);
    size_bytes = offsetof(sockaddr_un, sun_path) + 1 + name_bytes;
  }

  [[nodiscard]] const sockaddr* get_address() const { return reinterpret_cast<const sockaddr*>(&name); }

  std::string text;
  sockaddr_un name{.sun_family = AF_UNIX};
  socklen_t size_bytes = 0;
};

FileDescriptor create_socket() {
  return FileDescriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

}  // namespace

std::optional<FileDescriptor> connect_local_socket(const HostPort& address) {
  if (!is_loopback_host(address.host)) return std::nullopt;
  const SocketName name(address);
  FileDescriptor connection = create_socket();
  if (connect(connection.get(), name.get_address(), name.size_bytes) != 0) return std::nullopt;
  return connection;
}

StatusOr<FileDescriptor> listen_on_local_socket(const HostPort& listen_address) {
  const std::string& host = listen_address.host;
  if (!is_loopback_host(host) && host != "0.0.0.0" && host != "::") return FileDescriptor();
  const SocketName name(listen_address);
  FileDescriptor listener = create_socket();
  if (!listener.is_open() || bind(listener.get(), name.get_address(), name.size_bytes) != 0 ||
      listen(listener.get(), SOMAXCONN) != 0) {
    return make_errno_error(errno, "cannot listen on the Unix socket @" + name.text);
  }
  return listener;
}

}  // namespace baton
