#include "agent/process/compute_configuration.h"

#include "catalog/tenant_size.h"
#include "catalog/upgrade_agent.h"
#include "common/address.h"
#include "common/ids.h"
#include "common/units.h"

namespace baton::agent {
namespace {

std::string format_size(uint64_t size_bytes) { return fmt::format("{}kB", size_bytes / kKiB); }

/// Returns a record that has only settings and what their defaults depend on.
proto::TenantRecord select_settings(const proto::TenantRecord& tenant,
                                    const FallbackSettings& fallback_settings) {
  proto::TenantRecord selected;
  selected.set_name(tenant.name());
  selected.set_memory_limit_bytes(tenant.memory_limit_bytes());
  selected.set_min_memory_bytes(tenant.min_memory_bytes());
  selected.set_default_buffers_bytes(tenant.default_buffers_bytes());
  if (fallback_settings) {
    selected.mutable_settings()->insert(fallback_settings->begin(), fallback_settings->end());
    // Other values would drop or invalidate replication slots.
    if (catalog::has_logical_wal(tenant)) {
      const catalog::Parameters parameters = catalog::get_effective_parameters(tenant);
      for (const char* name : {"wal_level", "max_slot_wal_keep_size"})
        (*selected.mutable_settings())[name] = parameters.at(name);
    }
  } else {
    *selected.mutable_settings() = tenant.settings();
  }
  return selected;
}

}  // namespace

std::optional<uint64_t> find_shared_buffers_bytes(const proto::TenantRecord& record,
                                                  const FallbackSettings& fallback_settings) {
  return catalog::find_buffers_bytes(select_settings(record, fallback_settings));
}

std::optional<uint64_t> find_initial_buffers_bytes(const proto::TenantRecord& tenant,
                                                   const FallbackSettings& fallback_settings) {
  return catalog::find_min_buffers_bytes(select_settings(tenant, fallback_settings));
}

uint64_t get_private_memory_limit_bytes(const proto::TenantRecord& tenant, uint64_t default_bytes) {
  const std::optional<uint64_t> size_bytes = catalog::find_non_buffer_memory_bytes(tenant);
  // The margin lets one backend end before the control group's limit ends the whole compute.
  return size_bytes ? *size_bytes / 4 * 3 : default_bytes;
}

catalog::Parameters make_compute_parameters(const proto::TenantRecord& record, const LocalParameters& local) {
  proto::TenantRecord tenant = select_settings(record, local.fallback_settings);
  if (local.keeps_logical_wal) (*tenant.mutable_settings())["wal_level"] = "logical";
  catalog::Parameters parameters = catalog::get_effective_parameters(tenant);
  parameters["listen_addresses"] = local.listen_host;
  parameters["port"] = std::to_string(local.port);
  parameters["unix_socket_directories"] = "";
  parameters["ssl"] = "on";
  // Temporary files must fail before the agent gives its computes up.
  parameters["baton.reserved_disk"] = std::to_string(3 * local.min_free_disk_bytes / kMiB);
  parameters["baton.max_idle_memory"] =
      std::to_string(get_private_memory_limit_bytes(tenant, local.private_memory_limit_bytes) / 2 / kMiB);
  if (!tenant.settings().contains("shared_buffers")) {
    parameters["shared_buffers"] =
        format_size(catalog::find_buffers_bytes(tenant).value_or(local.shared_buffers_bytes));
  }
  if (tenant.min_memory_bytes() != 0)
    parameters["baton.min_buffers"] = format_size(catalog::find_min_buffers_bytes(tenant).value_or(0));
  parameters["baton.storage_quota"] = std::to_string(record.storage_quota_bytes() / kMiB);
  parameters.try_emplace("cluster_name", local.label);
  // An audit record names neither its role nor its database.
  const bool is_audited = parameters["shared_preload_libraries"].find("pgaudit") != std::string::npos;
  parameters.try_emplace("log_line_prefix",
                         fmt::format("%m [{}] [%p] {}", local.label, is_audited ? "%q%u@%d " : ""));
  if (local.is_autovacuum_expedited) parameters["autovacuum_naptime"] = "1s";
  // An apply worker would look rows up in indexes that are not rebuilt yet.
  if (!catalog::get_upgrade_agent_id(record).empty()) parameters["max_logical_replication_workers"] = "0";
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

std::string make_hba_configuration() { return "hostssl all all all scram-sha-256\n"; }

}  // namespace baton::agent
