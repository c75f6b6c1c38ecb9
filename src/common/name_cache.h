#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "common/status.h"
#include "common/units.h"

// The process's cache of host names. Each lookup runs on its own thread, and the last successful answer stays
// valid until the next one, so a slow name server or a name that times out delays no other work.

namespace baton {

inline constexpr Duration kDefaultMaxLookupAge = 1s;

struct HostAddresses {
  /// IP addresses in order of preference. Never an empty list.
  StatusOr<std::vector<std::string>> addresses;
  /// The name's first lookup is running, or a later one has just started. A caller that can wait should ask
  /// again.
  bool is_pending = false;
};

/// Returns the known addresses of `host`, which may be an IP address, without waiting. Starts a lookup unless
/// one is running or has ended within `max_age`.
HostAddresses find_host_addresses(const std::string& host, Duration max_age = kDefaultMaxLookupAge);

/// Puts `address`, which has accepted a connection, first among the addresses of `host`.
void prefer_host_address(const std::string& host, const std::string& address);

/// Returns the content of a file for use_hosts_file: a line with each name and its known addresses.
std::string render_hosts_file(const std::set<std::string>& hosts, Duration max_age);

/// For a process that must start no thread. find_host_addresses then reads `path` in each call, and blocks to
/// look up a name that is not in that file.
void use_hosts_file(const std::filesystem::path& path);

}  // namespace baton
