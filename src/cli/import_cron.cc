#include "cli/import_cron.h"

#include <absl/strings/match.h>

#include "cli/tenant_access.h"

namespace baton::cli {
namespace {

constexpr const char* kLaunchParameter = "cron.launch_active_jobs";

/// Returns an empty name if the database lacks the extension.
StatusOr<std::string> find_job_database(const std::string& url) {
  return run_query(url, "SELECT current_database() FROM pg_extension WHERE extname = 'pg_cron'");
}

}  // namespace

Status add_cron_settings(const std::string& source_url, proto::TenantOptions& options) {
  ASSIGN_OR_RETURN(const std::string database, find_job_database(source_url));
  if (database.empty()) return OkStatus();
  (*options.mutable_settings())[kLaunchParameter] = "off";
  std::string& libraries = (*options.mutable_settings())["shared_preload_libraries"];
  if (!absl::StrContains(libraries, "pg_cron")) libraries += libraries.empty() ? "pg_cron" : ",pg_cron";
  return OkStatus();
}

Status start_cron_jobs(ClusterClient& cluster, const std::string& tenant_name,
                       const std::string& source_url) {
  ASSIGN_OR_RETURN(const std::string database, find_job_database(source_url));
  if (database.empty()) return OkStatus();
  ASSIGN_OR_RETURN(const auto tenant, cluster.find_tenant(tenant_name));
  ASSIGN_OR_RETURN(const std::string url, make_tenant_url(cluster, tenant, {.is_admin = true}));
  RETURN_IF_ERROR(
      run_query(url, "UPDATE cron.job SET database = current_database() WHERE database = $1", {database})
          .status());
  proto::UpdateTenantRequest request;
  request.set_name(tenant_name);
  request.mutable_options()->add_reset_settings(kLaunchParameter);
  return add_context(
      cluster.call_role<proto::TenantRecord>("controller", request, kControllerTimeout).status(),
      fmt::format("the data is complete, but pg_cron runs no job until {} is reset", kLaunchParameter));
}

}  // namespace baton::cli
