#include "importer/extensions.h"

#include <absl/strings/str_split.h>

#include "catalog/extensions.h"
#include "sql_client/session.h"

namespace baton::importer {

Status add_source_extensions(const std::string& source_url, proto::TenantOptions& options) {
  ASSIGN_OR_RETURN(const std::string list,
                   run_query(source_url, "SELECT string_agg(extname, ',') FROM pg_extension"));
  const std::vector<std::string> names = absl::StrSplit(list, ',');
  for (const std::string& name : names) {
    if (catalog::has_extension_settings(name)) options.add_extensions(name);
    if (name == "pg_cron") (*options.mutable_settings())[catalog::kCronLaunchParameter] = "off";
  }
  return OkStatus();
}

Status check_extensions(const std::string& source_url, const std::string& tenant_url) {
  ASSIGN_OR_RETURN(const std::string names,
                   run_query(source_url, "SELECT coalesce(array_agg(extname), '{}') FROM pg_extension"));
  ASSIGN_OR_RETURN(const std::string missing_names,
                   run_query(tenant_url,
                             "SELECT string_agg(extension, ', ') FROM unnest($1::name[]) AS extension "
                             "WHERE extension NOT IN (SELECT name FROM pg_available_extensions)",
                             {names}));
  if (missing_names.empty()) return OkStatus();
  return make_error(StatusCode::kFailedPrecondition,
                    "the agents lack these extensions: {} (in a checkout, `./baton build-extensions` "
                    "installs the bundled ones)",
                    missing_names);
}

Status copy_extension_owners(const std::string& source_url, const std::string& tenant_url) {
  ASSIGN_OR_RETURN(const std::string statements, run_query(source_url, R"(
    SELECT 'DO ' || quote_literal('BEGIN ' || string_agg(format(
        'BEGIN ALTER %s %s OWNER TO %I; EXCEPTION WHEN undefined_function OR undefined_table OR undefined_object THEN END;',
        object.type, object.identity, rolname), ' ') || ' END')
    FROM pg_extension e JOIN pg_available_extension_versions v ON (v.name, v.version) = (extname, extversion)
      JOIN pg_depend member ON (member.refclassid, member.refobjid, member.deptype) = (e.tableoid, e.oid, 'e')
      JOIN pg_shdepend owner USING (classid, objid) JOIN pg_roles r ON owner.refobjid = r.oid
      JOIN pg_database d ON dbid = d.oid, pg_identify_object(classid, objid, 0) AS object
    WHERE NOT v.superuser AND owner.deptype = 'o' AND datname = current_database() AND NOT rolsuper
      AND object.type IN ('function', 'procedure', 'table', 'type', 'view'))"));
  return statements.empty() ? OkStatus() : run_query(tenant_url, statements).status();
}

Status rename_job_database(const std::string& source_url, const std::string& tenant_url) {
  ASSIGN_OR_RETURN(
      const std::string database,
      run_query(source_url, "SELECT current_database() FROM pg_extension WHERE extname = 'pg_cron'"));
  if (database.empty()) return OkStatus();
  return run_query(tenant_url, "UPDATE cron.job SET database = current_database() WHERE database = $1",
                   {database})
      .status();
}

void print_job_hint(const proto::TenantRecord& tenant) {
  if (!tenant.settings().contains(catalog::kCronLaunchParameter)) return;
  fmt::print(stderr,
             "scheduled jobs are disabled; once the source runs none, enable them with:\n  baton tenant set "
             "{} --reset {}\n",
             tenant.name(), catalog::kCronLaunchParameter);
}

}  // namespace baton::importer
