#include "cluster_status/tenant_record.h"

#include <absl/time/time.h>

#include "catalog/tenant_size.h"
#include "catalog/timeline_records.h"

namespace baton::cluster_status {

Json describe_record(const proto::TenantRecord& tenant) {
  return {
      {"name", tenant.name()},
      {"id", to_string(catalog::get_tenant_id(tenant))},
      {"timeline", to_string(TimelineId(tenant.timeline()))},
      {"postgres_major_version", catalog::get_postgres_major_version(tenant)},
      {"project", tenant.project().empty() ? Json() : Json(tenant.project())},
      {"parent", tenant.source_name().empty() ? Json() : Json(tenant.source_name())},
      {"is_protected", tenant.is_protected()},
      {"expires_at", describe_time(tenant.expires_at_us())},
      {"credentials_version", tenant.credentials_version()},
      {"replica_count", tenant.replica_agents_size()},
      {"shard_count", tenant.shards_size()},
      {"size_bytes", tenant.size_bytes()},
      {"cpu_weight", catalog::get_cpu_weight(tenant)},
      {"memory_limit_bytes", tenant.memory_limit_bytes()},
      {"min_memory_bytes", tenant.min_memory_bytes()},
      {"shared_buffers_bytes", catalog::find_buffers_bytes(tenant).value_or(0)},
      {"log_quota_bytes", tenant.log_quota_bytes()},
      {"storage_quota_bytes", tenant.storage_quota_bytes()},
      {"retention_seconds", tenant.retention_seconds()},
      {"pending_retention_seconds",
       tenant.pending_retention_at_us() == 0 ? Json() : Json(tenant.pending_retention_seconds())},
      {"pending_retention_at", describe_time(tenant.pending_retention_at_us())},
      {"suspend_after_seconds", tenant.suspend_after_seconds()},
      {"settings", std::map<std::string, std::string>(tenant.settings().begin(), tenant.settings().end())}};
}

bool may_be_secret(std::string_view parameter) {
  const bool is_custom = parameter.find('.') != std::string_view::npos && !parameter.starts_with("baton.");
  return is_custom || parameter.ends_with("conninfo") || parameter.ends_with("command");
}

Json describe_time(int64_t time_us) {
  if (time_us == 0) return nullptr;
  return absl::FormatTime("%FT%R:%E6SZ", absl::FromUnixMicros(time_us), absl::UTCTimeZone());
}

}  // namespace baton::cluster_status
