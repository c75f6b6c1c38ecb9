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
};

Options read_options(Settings& settings);

}  // namespace baton::proxy
