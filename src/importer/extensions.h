#pragma once

#include "cli/cluster_client.h"
#include "protocol/controller.pb.h"

namespace baton::importer {

/// Enables the source's extensions that need settings. pg_cron runs no job, because that would change the
/// copy.
Status add_source_extensions(const std::string& source_url, proto::TenantOptions& options);
/// Fails if the tenant's machine lacks an extension of the source.
Status check_extensions(const std::string& source_url, const std::string& tenant_url);

/// A restore creates extensions as the superuser. This gives the objects of one that needs no superuser, such
/// as pg_partman, back to their owners.
Status copy_extension_owners(const std::string& source_url, const std::string& tenant_url);

/// Makes the copied jobs of the source's database refer to the tenant's.
Status rename_job_database(const std::string& source_url, const std::string& tenant_url);
/// Prints the command that enables the jobs, if `tenant` runs none.
void print_job_hint(const proto::TenantRecord& tenant);

}  // namespace baton::importer
