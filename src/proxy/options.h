#pragma once

#include <string>

#include "common/address.h"
#include "runtime/settings.h"

namespace baton::proxy {

/// The proxy's settings; see docs/configuration/proxy.md.
struct Options {
  HostPort primary_listen;
  HostPort replica_listen;
  std::string tls_certificate_file;
  std::string tls_key_file;
  bool require_tls = false;
  size_t relay_thread_count = 0;
  double max_relay_utilization = 0;
  size_t max_connections = 0;
  size_t max_starting_connections = 0;
  Duration wait_limit{};
  Duration startup_timeout{};
  Duration drain_timeout{};
  Duration busy_poll_time{};
  /// Off by default, because reads are then linearizable only while the clocks of proxies and agents run at
  /// rates within 25% of each other, which a paused virtual machine can break. It saves a read the round trip
  /// to a keeper on another machine. Turn it on if that matters more (journal/term-check-cost.md).
  bool has_read_lease = false;
};

Options read_options(Settings& settings);

}  // namespace baton::proxy
