#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/status.h"

namespace baton {

struct HostPort {
  std::string host;
  uint16_t port = 0;
};

/// Parses "host:port" or "[IPv6 address]:port".
StatusOr<HostPort> parse_address(std::string_view text);
std::string to_string(const HostPort& address);

bool is_ip_address(const std::string& host);
/// True for "localhost" and for literal loopback addresses. Resolves no name.
bool is_loopback_host(const std::string& host);

}  // namespace baton
