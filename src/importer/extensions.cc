#include "importer/extensions.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "catalog/extensions.h"
#include "importer/schema.h"

namespace baton::importer {
namespace {

/// `condition` is empty, or a WHERE clause that selects the rows which the extension's script has not
/// inserted.
constexpr std::string_view kExtensionTables = R"(
  SELECT format('"%s"."%s"', replace(nspname, '"', '""'), replace(relname, '"', '""')) AS name, id, condition
  FROM pg_extension, unnest(extconfig, extcondition) AS entry(id, condition)
    JOIN pg_class c ON id = c.oid JOIN pg_namespace n ON relnamespace = n.oid
  WHERE relkind = 'r' AND extname <> 'baton')";

StatusOr<std::string> read_dump_condition(PGconn* session, const std::string& table_name) {
  return run_query(session, fmt::format("SELECT condition FROM ({}) AS t WHERE name = $1", kExtensionTables),
                   {table_name});
}

/// The rows pass as JSON, because the versions of the extension can have different columns.
Status replace_rows(PGconn* source, PGconn* tenant, const std::string& table_name,
                    const std::string& source_condition, const std::string& tenant_condition) {
  RETURN_IF_ERROR(
      run_statement(tenant, fmt::format("DELETE FROM ONLY {} {}", table_name, tenant_condition)).status());
  RETURN_IF_ERROR(run_statement(source, fmt::format("DECLARE copied_rows CURSOR FOR SELECT to_json(t.*) FROM "
                                                    "(SELECT * FROM ONLY {} {}) AS t",
                                                    table_name, source_condition))
                      .status());
  const std::string insertion = fmt::format(
      "INSERT INTO {0} OVERRIDING SYSTEM VALUE SELECT * FROM json_populate_recordset(NULL::{0}, $1)",
      table_name);
  while (true) {
    ASSIGN_OR_RETURN(const QueryResult rows, run_statement(source, "FETCH 1000 FROM copied_rows"));
    std::vector<std::string_view> values(PQntuples(rows.get()));
    if (values.empty()) return run_statement(source, "CLOSE copied_rows").status();
    for (int row = 0; row < PQntuples(rows.get()); ++row) values[row] = PQgetvalue(rows.get(), row, 0);
    RETURN_IF_ERROR(run_statement(tenant, insertion, {fmt::format("[{}]", fmt::join(values, ","))}).status());
  }
}

Status copy_extension_table(PGconn* source, PGconn* tenant, const std::string& table_name) {
  ASSIGN_OR_RETURN(const std::string source_condition, read_dump_condition(source, table_name));
  ASSIGN_OR_RETURN(const std::string tenant_condition, read_dump_condition(tenant, table_name));
  return replace_rows(source, tenant, table_name, source_condition, tenant_condition);
}

/// Calls `copy_rows` with a snapshot of the source and a transaction of the tenant that fires no trigger.
Status run_copy_transaction(const SourceDatabase& source_database, const std::string& tenant_url,
                            const std::function<Status(PGconn*, PGconn*)>& copy_rows) {
  ASSIGN_OR_RETURN(const Session source, open_deparse_session(source_database));
  ASSIGN_OR_RETURN(const Session tenant, open_deparse_session(tenant_url));
  RETURN_IF_ERROR(
      run_statement(source.get(), fmt::format("{}; SET LOCAL row_security = on", kBeginSnapshot)).status());
  RETURN_IF_ERROR(
      run_statement(tenant.get(), "BEGIN; SET LOCAL session_replication_role = replica").status());
  RETURN_IF_ERROR(copy_rows(source.get(), tenant.get()));
  return run_statement(tenant.get(), "COMMIT").status();
}

}  // namespace

Status add_source_extensions(const SourceDatabase& source_database, proto::TenantOptions& options) {
  ASSIGN_OR_RETURN(const std::string list,
                   run_query(source_database, "SELECT string_agg(extname, ',') FROM pg_extension"));
  const std::vector<std::string> names = absl::StrSplit(list, ',');
  for (const std::string& name : names) {
    if (catalog::has_extension_settings(name)) options.add_extensions(name);
    if (name == "pg_cron") (*options.mutable_settings())[catalog::kCronLaunchParameter] = "off";
  }
  return OkStatus();
}

Status check_extensions(const SourceDatabase& source_database, const std::string& tenant_url) {
  ASSIGN_OR_RETURN(const std::string names,
                   run_query(source_database, "SELECT coalesce(array_agg(extname), '{}') FROM pg_extension"));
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

Status copy_extension_owners(const SourceDatabase& source_database, const std::string& tenant_url) {
  ASSIGN_OR_RETURN(const std::string statements, run_query(source_database, R"(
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

StatusOr<std::vector<std::string>> list_extension_table_ids(const SourceDatabase& source_database) {
  return list_values(source_database, fmt::format("SELECT id FROM ({}) AS t", kExtensionTables));
}

StatusOr<std::vector<std::string>> list_filtered_extension_tables(const SourceDatabase& source_database) {
  return list_values(source_database, fmt::format("SELECT name FROM ({}) AS t WHERE row_security_active(id)",
                                                  kExtensionTables));
}

StatusOr<std::vector<std::string>> list_unpublished_extension_tables(const SourceDatabase& source_database,
                                                                     const std::string& publication_name) {
  return list_values(source_database,
                     fmt::format(R"(
    SELECT name FROM ({}) AS t WHERE id NOT IN (
      SELECT format('%I.%I', schemaname, tablename)::regclass FROM pg_publication_tables WHERE pubname = $1))",
                                 kExtensionTables),
                     {publication_name});
}

Status copy_extension_tables(const SourceDatabase& source_database, const std::string& tenant_url,
                             const std::vector<std::string>& table_names) {
  if (table_names.empty()) return OkStatus();
  return run_copy_transaction(source_database, tenant_url, [&](PGconn* source, PGconn* tenant) {
    for (const std::string& name : table_names)
      RETURN_IF_ERROR(add_context(copy_extension_table(source, tenant, name), "cannot copy " + name));
    return OkStatus();
  });
}

Status copy_predefined_projections(const SourceDatabase& source_database, const std::string& tenant_url) {
  ASSIGN_OR_RETURN(
      const std::string table_name,
      run_query(source_database, fmt::format(R"(SELECT name FROM ({} AND extname = 'postgis') AS t
                                                             WHERE name LIKE '%."spatial_ref_sys"')",
                                             kExtensionTables)));
  if (table_name.empty()) return OkStatus();
  return run_copy_transaction(source_database, tenant_url, [&](PGconn* source, PGconn* tenant) {
    // The versions of PostGIS can ship different rows, so both sides use the source's condition.
    ASSIGN_OR_RETURN(const std::string dump_condition, read_dump_condition(source, table_name));
    const std::string condition =
        fmt::format("WHERE srid NOT IN (SELECT srid FROM ONLY {} {})", table_name, dump_condition);
    const std::string digest_query = fmt::format(
        "SELECT md5(string_agg(md5(t::text), '' ORDER BY srid)) FROM ONLY {} AS t {}", table_name, condition);
    ASSIGN_OR_RETURN(const std::string source_digest, run_query(source, digest_query));
    ASSIGN_OR_RETURN(const std::string tenant_digest, run_query(tenant, digest_query));
    if (source_digest == tenant_digest) return OkStatus();
    return add_context(replace_rows(source, tenant, table_name, condition, condition),
                       "cannot copy " + table_name);
  });
}

StatusOr<std::string> find_index_build_memory(const SourceDatabase& source_database,
                                              const std::string& tenant_url) {
  // k-means keeps each sample, three vectors for each list, and the distances of both to each list.
  ASSIGN_OR_RETURN(const std::string size_kib, run_query(source_database, R"(
    SELECT least(ceil(max(4 * ((sample_count + 3 * list_count) * (atttypmod + 8)
                               + (sample_count + list_count) * (list_count + 4))) / 1024), 2 ^ 31 - 1)::int
    FROM pg_class c JOIN pg_am ON relam = pg_am.oid JOIN pg_attribute ON attrelid = c.oid,
      coalesce(substring(reloptions::text FROM 'lists=([0-9]+)')::numeric, 100) AS list_count,
      greatest(50 * list_count, 10000) AS sample_count
    WHERE amname = 'ivfflat' HAVING count(*) > 0)"));
  if (size_kib.empty()) return "";
  return run_query(
      tenant_url, "SELECT $1::int FROM pg_settings WHERE name = 'maintenance_work_mem' AND setting::int < $1",
      {size_kib});
}

Status adapt_jobs(const SourceDatabase& source_database, const std::string& tenant_url,
                  const RoleMap& role_map) {
  ASSIGN_OR_RETURN(
      const std::string database,
      run_query(source_database, "SELECT current_database() FROM pg_extension WHERE extname = 'pg_cron'"));
  if (database.empty()) return OkStatus();
  // The names come from the source, so that a repetition does not map a role twice.
  ASSIGN_OR_RETURN(const std::string user_names,
                   run_query(source_database,
                             fmt::format("SELECT coalesce(jsonb_object_agg(jobid, {}), '{{}}') FROM cron.job",
                                         role_map.make_name_expression("username"))));
  return run_query(tenant_url, R"(
    UPDATE cron.job SET database = CASE database WHEN $1 THEN current_database()::text ELSE database END,
      username = coalesce($2::jsonb ->> jobid::text, username))",
                   {database, user_names})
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
