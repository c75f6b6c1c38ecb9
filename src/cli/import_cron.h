#pragma once

#include "cli/cluster_client.h"
#include "protocol/controller.pb.h"

/// The import of a database with pg_cron. Both functions do nothing if the source lacks that extension.
namespace baton::cli {

/// Makes the new tenant preload the library and run no job, because a job would change the copy.
Status add_cron_settings(const std::string& source_url, proto::TenantOptions& options);

/// Moves the jobs of the source's database to the tenant's, and lets them run.
Status start_cron_jobs(ClusterClient& cluster, const std::string& tenant_name, const std::string& source_url);

}  // namespace baton::cli
