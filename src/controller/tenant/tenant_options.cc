#include "controller/tenant/tenant_options.h"

#include <absl/strings/ascii.h>

#include "common/crypto.h"
#include "controller/placement/placement.h"

namespace baton::controller {
namespace {

constexpr uint32_t kMaxReplicaCount = 16;
constexpr size_t kMaxSettingCount = 256;
constexpr uint64_t kMaxSeconds = 100ULL * 365 * 24 * 3600;
constexpr size_t kPasswordBytes = 16;

Status check_range(std::string_view name, uint64_t value, uint64_t minimum, uint64_t maximum) {
  if (value >= minimum && value <= maximum) return OkStatus();
  return make_error(StatusCode::kInvalidArgument, "{}={} is not between {} and {}", name, value, minimum,
                    maximum);
}

Status apply_settings(const proto::TenantOptions& options, proto::TenantRecord& tenant) {
  for (const std::string& name : options.reset_settings())
    tenant.mutable_settings()->erase(absl::AsciiStrToLower(name));
  for (const auto& [name, value] : options.settings()) {
    RETURN_IF_ERROR(catalog::check_parameter(name, value));
    (*tenant.mutable_settings())[absl::AsciiStrToLower(name)] = value;
  }
  return check_range("setting_count", tenant.settings().size(), 0, kMaxSettingCount);
}

}  // namespace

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
  return apply_settings(options, tenant);
}

Status validate_settings(Cluster& cluster, const proto::TenantRecord& tenant) {
  if (tenant.settings().empty()) return OkStatus();
  ASSIGN_OR_RETURN(const uint64_t shared_memory_bytes, cluster.validator.validate_settings(tenant));
  // Without the setting, each agent sizes shared_buffers for its own memory.
  if (!tenant.settings().contains("shared_buffers")) return OkStatus();
  for (const std::string& agent_id : tenant.agents()) {
    const catalog::NodePtr agent = cluster.node.catalog->find_node(agent_id);
    if (agent && agent->capacity_bytes() != 0 && shared_memory_bytes > agent->capacity_bytes()) {
      return make_error(StatusCode::kInvalidArgument,
                        "shared_buffers={} needs {} MiB of shared memory, but {} has {} MiB for computes",
                        tenant.settings().at("shared_buffers"), shared_memory_bytes / kMiB, agent_id,
                        agent->capacity_bytes() / kMiB);
    }
  }
  return OkStatus();
}

void generate_passwords(proto::TenantRecord& tenant) {
  tenant.set_owner_password(encode_hex(generate_random_bytes(kPasswordBytes)));
  tenant.set_admin_password(encode_hex(generate_random_bytes(kPasswordBytes)));
  tenant.set_credentials_version(tenant.credentials_version() + 1);
}

Task<StatusOr<proto::TenantRecord>> update_tenant(Cluster* cluster, proto::UpdateTenantRequest request) {
  CO_ASSIGN_OR_RETURN(const proto::TenantRecord tenant, co_await cluster->read_active_tenant(request.name()));
  const Inventory inventory = cluster->make_inventory();
  const proto::TenantOptions& options = request.options();
  co_return co_await cluster->modify_active_tenant(tenant, [&](proto::TenantRecord& current) {
    RETURN_IF_ERROR(apply_options(options, inventory, current));
    if (request.rotate_passwords()) generate_passwords(current);
    const bool changes_settings = !options.settings().empty() || !options.reset_settings().empty();
    return changes_settings ? validate_settings(*cluster, current) : OkStatus();
  });
}

}  // namespace baton::controller
