#include "proxy/options.h"

#include <algorithm>
#include <thread>

#include "node/node_options.h"

namespace baton::proxy {
namespace {

Duration read_duration(Settings& settings, const std::string& key, Duration default_value, Duration minimum,
                       Duration maximum) {
  const Duration value = settings.get_duration(key, default_value);
  if (value < minimum || value > maximum) {
    settings.reject(key, fmt::format("expected {} to {} seconds", to_seconds(minimum), to_seconds(maximum)));
  }
  return value;
}

}  // namespace

Options read_options(Settings& settings) {
  // Fewer loops batch better and send fewer pings; see journal/proxy-relay.md.
  const int64_t default_thread_count = std::clamp<int64_t>(std::thread::hardware_concurrency() / 4, 1, 8);
  // On a small machine, polling would take the core that a backend needs.
  const Duration default_busy_poll_time = std::thread::hardware_concurrency() >= 16 ? 300us : 0us;
  Options options{
      .primary_listen = node::read_address(settings, "primary_listen"),
      .replica_listen = node::read_address(settings, "replica_listen"),
      .tls_certificate_file = settings.get_string("tls_certificate_file", ""),
      .tls_key_file = settings.get_string("tls_key_file", ""),
      .require_tls = settings.get_boolean("require_tls", true),
      .relay_thread_count =
          static_cast<size_t>(settings.get_integer("relay_threads", default_thread_count, 1, 256)),
      .max_relay_utilization =
          static_cast<double>(settings.get_integer("max_relay_utilization_percent", 90, 1, 100)) / 100,
      .max_connections = static_cast<size_t>(settings.get_integer("max_connections", 20'000, 1, 1'000'000)),
      .max_starting_connections =
          static_cast<size_t>(settings.get_integer("max_starting_connections", 8'000, 2, 1'000'000)),
      .wait_limit = read_duration(settings, "wait_limit", 10s, 1s, 1h),
      .startup_timeout = read_duration(settings, "startup_timeout", 30s, 100ms, 1h),
      .drain_timeout = read_duration(settings, "drain_timeout", 10s, 0s, 12s),
      .busy_poll_time = read_duration(settings, "busy_poll", default_busy_poll_time, 0s, 10ms),
  };
  if (options.tls_certificate_file.empty() != options.tls_key_file.empty()) {
    settings.reject(options.tls_key_file.empty() ? "tls_certificate_file" : "tls_key_file",
                    "tls_certificate_file and tls_key_file must be set together");
  }
  return options;
}

}  // namespace baton::proxy
