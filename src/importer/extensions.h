#pragma once

#include "cli/cluster_client.h"
#include "importer/role_map.h"
#include "protocol/controller.pb.h"

namespace baton::importer {

/// Enables the source's extensions that need settings. pg_cron runs no job, because that would change the
/// copy.
Status add_source_extensions(const SourceDatabase& source_database, proto::TenantOptions& options);
/// Fails if the tenant's machine lacks an extension of the source.
Status check_extensions(const SourceDatabase& source_database, const std::string& tenant_url);

/// A restore creates extensions as the superuser. This gives the objects of one that needs no superuser, such
/// as pg_partman, back to their owners.
Status copy_extension_owners(const SourceDatabase& source_database, const std::string& tenant_url);

/// Returns the OIDs of the tables with an extension's user data.
StatusOr<std::vector<std::string>> list_extension_table_ids(const SourceDatabase& source_database);
/// Returns the tables with an extension's user data, such as cron.job, that pg_dump refuses because row-level
/// security applies to the role of --from.
StatusOr<std::vector<std::string>> list_filtered_extension_tables(const SourceDatabase& source_database);
/// Returns the tables with an extension's user data that `publication_name` lacks.
StatusOr<std::vector<std::string>> list_unpublished_extension_tables(const SourceDatabase& source_database,
                                                                     const std::string& publication_name);
/// Replaces the tenant's user data in such tables with what the source shows now.
Status copy_extension_tables(const SourceDatabase& source_database, const std::string& tenant_url,
                             const std::vector<std::string>& table_names);
/// Replaces the rows of spatial_ref_sys that PostGIS ships. Users can correct them, but a dump omits them.
Status copy_predefined_projections(const SourceDatabase& source_database, const std::string& tenant_url);

/// Returns the maintenance_work_mem that the source's IVFFlat indexes need, or "" if the tenant's suffices.
/// Their build fails instead of using files.
StatusOr<std::string> find_index_build_memory(const SourceDatabase& source_database,
                                              const std::string& tenant_url);

/// Makes the copied jobs refer to the tenant's database and roles.
Status adapt_jobs(const SourceDatabase& source_database, const std::string& tenant_url,
                  const RoleMap& role_map);
/// Prints the command that enables the jobs, if `tenant` runs none.
void print_job_hint(const proto::TenantRecord& tenant);

}  // namespace baton::importer
