#include "controller/tenant/tenant_options.h"

#include <absl/strings/ascii.h>

#include "catalog/extensions.h"
#include "catalog/tenant_size.h"
#include "common/crypto.h"
#include "controller/placement/placement.h"
#include "protocol/agent.pb.h"

namespace baton::controller {
namespace {

constexpr uint32_t kMaxReplicaCount = 16;
constexpr size_t kMaxSettingCount = 256;
/// Of all names and values. Every node has a copy of them, and an update writes them four times.
constexpr size_t kMaxSettingsBytes = 64 * kKiB;
constexpr uint64_t kMaxSeconds = 100ULL * 365 * 24 * 3600;
constexpr uint64_t kMinMemoryLimitBytes = 512 * kMiB;
constexpr uint64_t kMinMemoryRangeStartBytes = 32 * kMiB;
/// The catalogs of a new tenant have 30 MB.
constexpr uint64_t kMinStorageQuotaBytes = 64 * kMiB;
constexpr uint64_t kMaxStorageQuotaBytes = INT32_MAX * kMiB;
/// What a memory limit must leave to the processes, beside shared memory.
constexpr uint64_t kMinPrivateMemoryBytes = 128 * kMiB;
/// A start initializes about 1 GiB of lock and process tables per second, and fails after 10 s.
constexpr uint64_t kMaxTableMemoryBytes = 4 * kGiB;
constexpr size_t kPasswordBytes = 16;
constexpr Duration kTrialTimeout = 5s;

Status check_range(std::string_view name, uint64_t value, uint64_t minimum, uint64_t maximum) {
  if (value >= minimum && value <= maximum) return OkStatus();
  return make_error(StatusCode::kInvalidArgument, "{}={} is not between {} and {}", name, value, minimum,
                    maximum);
}

size_t get_settings_bytes(const proto::TenantRecord& tenant) {
  size_t size_bytes = 0;
  for (const auto& [name, value] : tenant.settings()) size_bytes += name.size() + value.size();
  return size_bytes;
}

Status apply_settings(const proto::TenantOptions& options, proto::TenantRecord& tenant) {
  RETURN_IF_ERROR(check_requested_settings(options));
  // Releases before 0.2.1 accepted more.
  const size_t max_bytes = std::max(kMaxSettingsBytes, get_settings_bytes(tenant));
  for (const std::string& name : options.reset_settings())
    tenant.mutable_settings()->erase(absl::AsciiStrToLower(name));
  for (const auto& [name, value] : options.settings())
    (*tenant.mutable_settings())[absl::AsciiStrToLower(name)] = value;
  RETURN_IF_ERROR(check_range("extension_count", options.extensions().size(), 0, kMaxSettingCount));
  for (const std::string& name : options.extensions())
    RETURN_IF_ERROR(catalog::enable_extension(name, tenant));
  // The default has the same value, and follows the database's new name in a branch.
  if (catalog::list_setting_elements(tenant, catalog::kCronDatabaseParameter) == std::vector{tenant.name()})
    tenant.mutable_settings()->erase(catalog::kCronDatabaseParameter);
  RETURN_IF_ERROR(check_range("settings_bytes", get_settings_bytes(tenant), 0, max_bytes));
  return check_range("setting_count", tenant.settings().size(), 0, kMaxSettingCount);
}

/// Returns the shared memory that every start must initialize, or 0 if PostgreSQL rejects the settings.
uint64_t measure_table_memory_bytes(Cluster& cluster, proto::TenantRecord tenant) {
  (*tenant.mutable_settings())["shared_buffers"] = "16MB";
  tenant.mutable_settings()->erase("min_dynamic_shared_memory");
  return cluster.validator.validate_settings(tenant, tenant).value_or(0);
}

Status check_table_memory(Cluster& cluster, const proto::TenantRecord& tenant,
                          const proto::TenantRecord& previous) {
  const uint64_t size_bytes = measure_table_memory_bytes(cluster, tenant);
  // Releases before 0.2.1 accepted more.
  if (size_bytes <= kMaxTableMemoryBytes || size_bytes <= measure_table_memory_bytes(cluster, previous))
    return OkStatus();
  return make_error(
      StatusCode::kInvalidArgument,
      "the settings need {} MiB of shared memory beside shared_buffers, but a start can initialize only "
      "{} MiB in time; lower max_connections, max_locks_per_transaction or a similar capacity",
      size_bytes / kMiB, kMaxTableMemoryBytes / kMiB);
}

/// The settings must fit a candidate, and each one that the previous settings have fitted.
Status check_agent_memory(Cluster& cluster, const proto::TenantRecord& tenant,
                          const proto::TenantRecord& previous, uint64_t shared_memory_bytes) {
  // The default was chosen to fit the agents.
  if (!tenant.settings().contains("shared_buffers")) return OkStatus();
  std::vector<catalog::NodePtr> small_agents;
  for (const std::string& agent_id : tenant.agents()) {
    const catalog::NodePtr agent = cluster.node.catalog->find_node(agent_id);
    if (agent && agent->capacity_bytes() != 0 && shared_memory_bytes > agent->capacity_bytes())
      small_agents.push_back(agent);
  }
  if (!small_agents.empty() && std::ssize(small_agents) < tenant.agents_size() &&
      previous.settings().contains("shared_buffers")) {
    const uint64_t previous_bytes = cluster.validator.validate_settings(previous, previous).value_or(0);
    std::erase_if(small_agents,
                  [&](const catalog::NodePtr& agent) { return agent->capacity_bytes() < previous_bytes; });
  }
  if (small_agents.empty()) return OkStatus();
  return make_error(StatusCode::kInvalidArgument,
                    "shared_buffers={} needs {} MiB of shared memory, but {} has {} MiB for computes",
                    tenant.settings().at("shared_buffers"), shared_memory_bytes / kMiB,
                    small_agents[0]->node().id(), small_agents[0]->capacity_bytes() / kMiB);
}

Status check_settings_locally(Cluster& cluster, const proto::TenantRecord& tenant,
                              const proto::TenantRecord& previous) {
  ASSIGN_OR_RETURN(const uint64_t shared_memory_bytes, cluster.validator.validate_settings(tenant, previous));
  if (tenant.memory_limit_bytes() != 0 &&
      shared_memory_bytes + kMinPrivateMemoryBytes > tenant.memory_limit_bytes()) {
    return make_error(
        StatusCode::kInvalidArgument,
        "the settings need {} MiB of shared and {} MiB of private memory, but the memory limit is {} MiB",
        shared_memory_bytes / kMiB, kMinPrivateMemoryBytes / kMiB, tenant.memory_limit_bytes() / kMiB);
  }
  if (shared_memory_bytes > kMaxTableMemoryBytes)
    RETURN_IF_ERROR(check_table_memory(cluster, tenant, previous));
  return check_agent_memory(cluster, tenant, previous, shared_memory_bytes);
}

}  // namespace

Status check_requested_settings(const proto::TenantOptions& options) {
  RETURN_IF_ERROR(check_range("reset_count", options.reset_settings().size(), 0, kMaxSettingCount));
  std::set<std::string> names;
  for (const std::string& name : options.reset_settings()) {
    RETURN_IF_ERROR(catalog::check_parameter_name(name));
    names.insert(absl::AsciiStrToLower(name));
  }
  for (const auto& [name, value] : options.settings()) {
    RETURN_IF_ERROR(catalog::check_parameter(name, value));
    if (!names.insert(absl::AsciiStrToLower(name)).second)
      return make_error(StatusCode::kInvalidArgument, "the request changes parameter {:?} twice", name);
  }
  return OkStatus();
}

Status apply_options(const proto::TenantOptions& options, const Inventory& inventory,
                     proto::TenantRecord& tenant) {
  if (options.has_log_quota_bytes()) {
    if (options.log_quota_bytes() != 0)
      RETURN_IF_ERROR(check_range("log_quota_bytes", options.log_quota_bytes(), kMiB, INT64_MAX));
    tenant.set_log_quota_bytes(options.log_quota_bytes());
  }
  if (options.has_retention_seconds()) {
    RETURN_IF_ERROR(check_range("retention_seconds", options.retention_seconds(), 0, kMaxSeconds));
    // In the record, 0 would select the default.
    tenant.set_retention_seconds(std::max<uint64_t>(options.retention_seconds(), 1));
  }
  if (options.has_suspend_after_seconds()) {
    RETURN_IF_ERROR(check_range("suspend_after_seconds", options.suspend_after_seconds(), 0, kMaxSeconds));
    tenant.set_suspend_after_seconds(options.suspend_after_seconds());
  }
  if (options.has_replica_count()) {
    RETURN_IF_ERROR(check_range("replica_count", options.replica_count(), 0, kMaxReplicaCount));
    RETURN_IF_ERROR(place_replicas(inventory, options.replica_count(), tenant));
  }
  if (!options.project().empty())
    RETURN_IF_ERROR(add_context(validate_tenant_name(options.project()), "a project is named like a tenant"));
  if (options.has_project()) tenant.set_project(options.project());
  if (options.has_is_protected()) tenant.set_is_protected(options.is_protected());
  if (options.has_expires_at_us()) tenant.set_expires_at_us(options.expires_at_us());
  if (tenant.is_protected()) {
    if (options.expires_at_us() != 0) return absl::InvalidArgumentError("a protected tenant cannot expire");
    tenant.clear_expires_at_us();
  }
  if (options.has_cpu_weight()) {
    RETURN_IF_ERROR(check_range("cpu_weight", options.cpu_weight(), 1, catalog::kMaxCpuWeight));
    tenant.set_cpu_weight(options.cpu_weight());
  }
  if (options.memory_limit_bytes() != 0) {
    RETURN_IF_ERROR(
        check_range("memory_limit_bytes", options.memory_limit_bytes(), kMinMemoryLimitBytes, INT64_MAX));
    tenant.mutable_settings()->erase("shared_buffers");
  }
  if (options.has_memory_limit_bytes()) tenant.set_memory_limit_bytes(options.memory_limit_bytes());
  if (options.min_memory_bytes() != 0) {
    if (tenant.memory_limit_bytes() == 0)
      return absl::InvalidArgumentError("min_memory_bytes requires a nonzero memory_limit_bytes");
    RETURN_IF_ERROR(check_range("min_memory_bytes", options.min_memory_bytes(), kMinMemoryRangeStartBytes,
                                tenant.memory_limit_bytes()));
  }
  if (options.has_memory_limit_bytes() || options.has_min_memory_bytes())
    tenant.set_min_memory_bytes(options.min_memory_bytes());
  if (options.storage_quota_bytes() != 0) {
    RETURN_IF_ERROR(check_range("storage_quota_bytes", options.storage_quota_bytes(), kMinStorageQuotaBytes,
                                kMaxStorageQuotaBytes));
  }
  if (options.has_storage_quota_bytes()) tenant.set_storage_quota_bytes(options.storage_quota_bytes());
  RETURN_IF_ERROR(apply_settings(options, tenant));
  // As a setting, the size is validated, applied and reverted like any other.
  if (tenant.memory_limit_bytes() != 0 && !tenant.settings().contains("shared_buffers")) {
    const uint64_t buffers_bytes = catalog::find_buffers_bytes(tenant).value_or(0);
    (*tenant.mutable_settings())["shared_buffers"] = fmt::format("{}MB", buffers_bytes / kMiB);
  }
  return OkStatus();
}

NodeIds list_agents(const proto::TenantRecord& tenant) {
  std::set<std::string> agent_ids(tenant.agents().begin(), tenant.agents().end());
  agent_ids.insert(tenant.replica_agents().begin(), tenant.replica_agents().end());
  return {agent_ids.begin(), agent_ids.end()};
}

Task<Status> validate_settings(Cluster* cluster, proto::TenantRecord tenant, proto::TenantRecord previous) {
  if (tenant.settings().empty()) co_return OkStatus();
  CO_RETURN_IF_ERROR(co_await run_blocking(
      cluster->node.blocking_executor, [&] { return check_settings_locally(*cluster, tenant, previous); }));
  proto::CheckSettingsRequest request;
  *request.mutable_settings() = tenant.settings();
  // An agent that gives no verdict falls back to the previous settings if it has to.
  for (const auto& reply :
       co_await cluster->call_live_nodes<proto::Empty>(list_agents(tenant), request, kTrialTimeout)) {
    if (absl::IsInvalidArgument(reply.status()))
      co_return add_context(reply.status(), "PostgreSQL cannot start with the settings");
  }
  co_return OkStatus();
}

void generate_passwords(proto::TenantRecord& tenant) {
  tenant.set_owner_password(encode_hex(generate_random_bytes(kPasswordBytes)));
  tenant.set_admin_password(encode_hex(generate_random_bytes(kPasswordBytes)));
  tenant.set_credentials_version(tenant.credentials_version() + 1);
}

}  // namespace baton::controller
