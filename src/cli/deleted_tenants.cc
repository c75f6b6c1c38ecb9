#include "cli/deleted_tenants.h"

#include <absl/strings/str_join.h>
#include <absl/time/time.h>

#include "cli/table.h"
#include "cli/tenant_access.h"
#include "protocol/controller.pb.h"

namespace baton::cli {
namespace {

StatusOr<proto::DeletedTenantList> fetch_deleted_tenants(ClusterClient& cluster) {
  return cluster.call_role<proto::DeletedTenantList>("controller", proto::ListDeletedTenantsRequest(),
                                                     kControllerTimeout);
}

std::string format_time(absl::Time time) { return absl::FormatTime("%FT%TZ", time, absl::UTCTimeZone()); }

}  // namespace

Status print_deleted_tenants(ClusterClient& cluster, bool is_json) {
  ASSIGN_OR_RETURN(const proto::DeletedTenantList list, fetch_deleted_tenants(cluster));
  Json rows = Json::array();
  for (const proto::DeletedTenant& tenant : list.tenants()) {
    const absl::Time deletion_time = absl::FromUnixMicros(tenant.deleted_at_us());
    const std::vector<std::string> awaited_ids(tenant.awaited_nodes().begin(), tenant.awaited_nodes().end());
    rows.push_back({{"name", tenant.name()},
                    {"id", to_string(TenantId(tenant.id()))},
                    {"deleted_at", format_time(deletion_time)},
                    {"expires_at", format_time(deletion_time + absl::Seconds(tenant.retention_seconds()))},
                    {"size_bytes", tenant.size_bytes()},
                    {"state", tenant.is_archived() ? "archived" : "sealed"},
                    {"awaited_nodes", is_json ? Json(awaited_ids) : Json(absl::StrJoin(awaited_ids, ","))}});
  }
  is_json ? print_json(rows)
          : print_table(rows, {"name", "id", "deleted_at", "expires_at", "state", "awaited_nodes"});
  return OkStatus();
}

StatusOr<std::string> find_tenant_name(ClusterClient& cluster, TenantId id) {
  ASSIGN_OR_RETURN(const auto* snapshot, cluster.get_catalog());
  for (const proto::TenantRecord& tenant : snapshot->tenants()) {
    if (catalog::get_tenant_id(tenant) == id) return tenant.name();
  }
  ASSIGN_OR_RETURN(const proto::DeletedTenantList list, fetch_deleted_tenants(cluster));
  for (const proto::DeletedTenant& tenant : list.tenants()) {
    if (TenantId(tenant.id()) == id) return tenant.name();
  }
  return make_error(StatusCode::kNotFound, "no tenant with id {} exists or is within its retention", id);
}

}  // namespace baton::cli
