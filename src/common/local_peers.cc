#include "common/local_peers.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>

#include "common/file.h"

namespace baton {
namespace {

struct Endpoint {
  uint8_t family = AF_UNSPEC;
  /// These are in network byte order.
  uint16_t port = 0;
  std::array<uint32_t, 4> address = {};
};

Endpoint make_endpoint(const sockaddr* address) {
  if (address->sa_family == AF_INET) {
    const auto* ipv4 = reinterpret_cast<const sockaddr_in*>(address);
    return {AF_INET, ipv4->sin_port, {ipv4->sin_addr.s_addr}};
  }
  const auto* ipv6 = reinterpret_cast<const sockaddr_in6*>(address);
  Endpoint endpoint = {AF_INET6, ipv6->sin6_port};
  memcpy(endpoint.address.data(), &ipv6->sin6_addr, sizeof(endpoint.address));
  return endpoint;
}

/// `get_name` is getsockname or getpeername.
Endpoint get_endpoint(int descriptor, int (*get_name)(int, sockaddr*, socklen_t*)) {
  sockaddr_storage storage = {};
  socklen_t size_bytes = sizeof(storage);
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  return get_name(descriptor, address, &size_bytes) == 0 ? make_endpoint(address) : Endpoint();
}

/// Returns the socket with these endpoints if a process has it open. A listener has the default `remote`.
std::optional<inet_diag_msg> find_socket(const Endpoint& local, const Endpoint& remote = {}) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request = {
      {.nlmsg_len = sizeof(request), .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST},
      {.sdiag_family = local.family,
       .sdiag_protocol = IPPROTO_TCP,
       .id = {.idiag_sport = local.port,
              .idiag_dport = remote.port,
              .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  std::ranges::copy(local.address, request.body.id.idiag_src);
  std::ranges::copy(remote.address, request.body.id.idiag_dst);
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } reply = {};
  const FileDescriptor netlink(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  // The kernel replies within send(). Without a matching connection, it returns the listener at `local`.
  if (send(netlink.get(), &request, sizeof(request), 0) < 0 ||
      recv(netlink.get(), &reply, sizeof(reply), MSG_DONTWAIT) != sizeof(reply) ||
      reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY || reply.body.id.idiag_dport != remote.port ||
      reply.body.idiag_inode == 0)
    return std::nullopt;
  return reply.body;
}

bool has_socket_diagnostics() {
  static const bool kIsSupported = [] {
    const FileDescriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    // Only a listener that exists and is not found proves their absence.
    return bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
           listen(listener.get(), 0) != 0 || find_socket(get_endpoint(listener.get(), getsockname));
  }();
  return kIsSupported;
}

bool is_unmarked_process(const std::filesystem::path& process_directory) {
  constexpr std::string_view kLimitName = "Max file locks";
  const std::string limits = read_file(process_directory / "limits").value_or("");
  const size_t offset = limits.find(kLimitName);
  if (offset == std::string::npos) return false;
  const size_t value_offset = limits.find_first_not_of(' ', offset + kLimitName.size());
  return value_offset != std::string::npos && limits[value_offset] != '0';
}

/// An error, as for a process that has exited, ends the search.
bool has_matching_entry(const std::filesystem::path& directory, const auto& predicate) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (predicate(entry->path())) return true;
  }
  return false;
}

bool has_unmarked_owner(const inet_diag_msg& client) {
  const std::string link_target = fmt::format("socket:[{}]", client.idiag_inode);
  const auto is_client_socket = [&](const std::filesystem::path& link) {
    std::error_code error;
    return std::filesystem::read_symlink(link, error) == link_target;
  };
  return has_matching_entry("/proc", [&](const std::filesystem::path& directory) {
    struct stat attributes = {};
    return stat(directory.c_str(), &attributes) == 0 && attributes.st_uid == client.idiag_uid &&
           is_unmarked_process(directory) && has_matching_entry(directory / "fd", is_client_socket);
  });
}

}  // namespace

Status mark_tenant_process() {
  // Linux does not enforce this limit, and an unprivileged process cannot raise it.
  const rlimit limit = {0, 0};
  return setrlimit(RLIMIT_LOCKS, &limit) == 0 ? OkStatus() : make_errno_error(errno, "setrlimit");
}

bool may_be_tenant_client(int descriptor) {
  if (!has_socket_diagnostics()) return false;
  const auto client =
      find_socket(get_endpoint(descriptor, getpeername), get_endpoint(descriptor, getsockname));
  if (!client) return true;
  if (client->idiag_uid == 0 || (geteuid() != 0 && client->idiag_uid != geteuid())) return false;
  return !has_unmarked_owner(*client);
}

}  // namespace baton
