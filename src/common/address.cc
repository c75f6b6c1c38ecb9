#include "common/address.h"

#include <arpa/inet.h>

#include <charconv>

namespace baton {

StatusOr<HostPort> parse_address(std::string_view text) {
  if (const size_t colon_index = text.rfind(':'); colon_index != std::string_view::npos) {
    std::string_view host = text.substr(0, colon_index);
    if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
    uint16_t port = 0;
    const char* end = text.data() + text.size();
    const auto result = std::from_chars(text.data() + colon_index + 1, end, port);
    if (!host.empty() && result.ec == std::errc() && result.ptr == end)
      return HostPort{std::string(host), port};
  }
  return make_error(StatusCode::kInvalidArgument, "{:?} is not an address such as 127.0.0.1:6450", text);
}

std::string to_string(const HostPort& address) {
  const bool is_ipv6 = address.host.find(':') != std::string::npos;
  return is_ipv6 ? fmt::format("[{}]:{}", address.host, address.port)
                 : fmt::format("{}:{}", address.host, address.port);
}

bool is_ip_address(const std::string& host) {
  in6_addr address{};
  return inet_pton(AF_INET, host.c_str(), &address) == 1 || inet_pton(AF_INET6, host.c_str(), &address) == 1;
}

bool is_loopback_host(const std::string& host) {
  return host == "localhost" || host == "::1" || (host.starts_with("127.") && is_ip_address(host));
}

}  // namespace baton
