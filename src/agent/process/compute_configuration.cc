#include "agent/process/compute_configuration.h"

#include <absl/strings/numbers.h>

#include "common/address.h"
#include "common/ids.h"
#include "common/page_key.h"
#include "common/units.h"

namespace baton::agent {
namespace {

std::string format_size(uint64_t size_bytes) { return fmt::format("{}kB", size_bytes / kKiB); }

/// Returns a record that has only settings.
proto::TenantRecord select_settings(const proto::TenantRecord& tenant,
                                    const FallbackSettings& fallback_settings) {
  proto::TenantRecord selected;
  if (fallback_settings) {
    selected.mutable_settings()->insert(fallback_settings->begin(), fallback_settings->end());
  } else {
    *selected.mutable_settings() = tenant.settings();
  }
  return selected;
}

}  // namespace

std::optional<uint64_t> find_shared_buffers_bytes(const proto::TenantRecord& record,
                                                  const FallbackSettings& fallback_settings) {
  const proto::TenantRecord tenant = select_settings(record, fallback_settings);
  const auto setting = tenant.settings().find("shared_buffers");
  if (setting == tenant.settings().end()) return std::nullopt;
  if (uint64_t page_count = 0; absl::SimpleAtoi(setting->second, &page_count)) return page_count * kPageSize;
  const StatusOr<uint64_t> size_bytes = parse_size(setting->second);
  return size_bytes.ok() ? std::optional(*size_bytes) : std::nullopt;
}

catalog::Parameters make_compute_parameters(const proto::TenantRecord& record, const LocalParameters& local) {
  const proto::TenantRecord tenant = select_settings(record, local.fallback_settings);
  catalog::Parameters parameters = catalog::get_effective_parameters(tenant);
  parameters["listen_addresses"] = local.listen_host;
  parameters["port"] = std::to_string(local.port);
  parameters["unix_socket_directories"] = "";
  if (!is_loopback_host(local.listen_host)) parameters["ssl"] = "on";
  if (!tenant.settings().contains("shared_buffers")) {
    parameters["shared_buffers"] = format_size(local.shared_buffers_bytes);
  }
  parameters.try_emplace("cluster_name", local.label);
  parameters.try_emplace("log_line_prefix", fmt::format("%m [{}] [%p] ", local.label));
  if (local.is_autovacuum_expedited) parameters["autovacuum_naptime"] = "1s";
  if (local.is_replica) {
    parameters["primary_conninfo"] = "baton";
    parameters["wal_retrieve_retry_interval"] = "100ms";
  }
  // Stated even at its default, so that a minimum below it does not lower it.
  parameters.try_emplace("max_locks_per_transaction", "64");
  for (const auto& [name, minimum] : local.minimums) {
    if (std::strtod(parameters[name].c_str(), nullptr) < minimum) parameters[name] = std::to_string(minimum);
  }
  return parameters;
}

std::string make_hba_configuration() {
  const auto admit = [](std::string_view addresses) {
    return fmt::format("host all all {} scram-sha-256\n", addresses);
  };
  return admit("127.0.0.0/8") + admit("::1/128") + "hostnossl all all all reject\n" + admit("all");
}

}  // namespace baton::agent
