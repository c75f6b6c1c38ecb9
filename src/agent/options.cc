#include "agent/options.h"

#include <algorithm>
#include <thread>

#include "agent/health/memory_status.h"

namespace baton::agent {
namespace {

Duration read_timeout(Settings& settings, const std::string& key, Duration default_value) {
  const Duration value = settings.get_duration(key, default_value);
  if (value < 100ms || value > 1h) settings.reject(key, "expected a duration from 100ms to 1h");
  return value;
}

}  // namespace

Options read_options(Settings& settings) {
  Options options;
  const auto ports = parse_port_range(settings.get_string("compute_ports", "6532-6981"));
  if (!ports.ok()) settings.reject("compute_ports", std::string(ports.status().message()));
  options.compute_ports = ports.value_or(PortRange{});
  options.compute_user = settings.get_string("compute_user", "nobody");
  const uint64_t memory_bytes = read_memory_status().size_bytes;
  options.compute_memory_bytes = settings.get_size("compute_memory", memory_bytes / 2);
  options.min_free_memory_bytes = settings.get_size("min_free_memory", std::min(memory_bytes / 10, 2 * kGiB));
  options.private_memory_limit_bytes =
      settings.get_size("max_private_memory", std::max(memory_bytes / 4, 256 * kMiB));
  if (options.private_memory_limit_bytes < 128 * kMiB)
    settings.reject("max_private_memory", "the minimum is 128MB");
  options.min_free_disk_bytes = settings.get_size("min_free_disk", 16 * kMiB);
  options.max_compute_count = settings.get_integer("max_computes", 1000, 1, 65535);
  options.max_concurrent_start_count = settings.get_integer(
      "max_concurrent_starts", std::max(4U, std::thread::hardware_concurrency()), 1, 65535);
  options.hang_timeout = read_timeout(settings, "hang_timeout", 5s);
  options.stop_keeper_timeout = read_timeout(settings, "stop_keeper_timeout", 5min);
  options.spare_wal_bytes_per_second = settings.get_size("spare_wal_rate", 4 * kMiB);
  options.prewarm_worker_count = static_cast<int>(settings.get_integer(
      "prewarm_workers", std::clamp(std::thread::hardware_concurrency() / 2, 1U, 8U), 0, 64));
  options.policy.start_timeout = read_timeout(settings, "start_timeout", options.policy.start_timeout);
  options.confinement = read_confinement(settings);
  return options;
}

}  // namespace baton::agent
