#include "agent/term/scheduled_jobs.h"

#include "catalog/extensions.h"

namespace baton::agent {
namespace {

/// The database's owner could define a view cron.job, which the agent must not run as a superuser.
constexpr const char* kFindJobTable = R"(
  SELECT 1 FROM pg_depend JOIN pg_extension e ON (refclassid, refobjid) = (e.tableoid, e.oid)
  WHERE extname = 'pg_cron' AND (classid, objid, deptype) = ('pg_class'::regclass, to_regclass('cron.job'), 'e'))";

/// If the database has pg_cron's table, this begins a transaction in which nobody can replace it.
Task<StatusOr<bool>> lock_job_table(SqlConnection* connection) {
  CO_ASSIGN_OR_RETURN(const auto unlocked_table, co_await connection->fetch_number(kFindJobTable));
  if (!unlocked_table) co_return false;
  CO_RETURN_IF_ERROR((co_await connection->execute(
                          "BEGIN ISOLATION LEVEL READ COMMITTED; LOCK cron.job IN ACCESS SHARE MODE"))
                         .status());
  CO_ASSIGN_OR_RETURN(const auto locked_table, co_await connection->fetch_number(kFindJobTable));
  co_return locked_table.has_value();
}

Task<StatusOr<SqlConnection::Rows>> fetch_shared_rows(std::shared_ptr<const Compute> compute,
                                                      std::string query) {
  SqlConnection connection = compute->make_connection("postgres");
  co_return co_await connection.fetch_rows(std::move(query), 2);
}

}  // namespace

Task<StatusOr<bool>> has_scheduled_jobs(std::shared_ptr<const Compute> compute) {
  if (!catalog::preloads_library(*compute->get_tenant(), "pg_cron")) co_return false;
  CO_ASSIGN_OR_RETURN(const auto rows, co_await fetch_shared_rows(compute, R"(
    SELECT datname, current_setting('cron.launch_active_jobs') FROM pg_database
    WHERE datname = current_setting('cron.database_name'))"));
  if (rows.empty() || rows[0][1] == "off") co_return false;
  SqlConnection connection = compute->make_connection(rows[0][0]);
  CO_ASSIGN_OR_RETURN(const bool has_table, co_await lock_job_table(&connection));
  if (!has_table) co_return false;
  CO_ASSIGN_OR_RETURN(const auto job,
                      co_await connection.fetch_number("SELECT 1 FROM cron.job WHERE active LIMIT 1"));
  co_return job.has_value();
}

Task<Status> rename_job_database(std::shared_ptr<const Compute> compute, uint64_t database_oid) {
  const catalog::TenantPtr tenant = compute->get_tenant();
  if (!catalog::preloads_library(*tenant, "pg_cron")) co_return OkStatus();
  CO_ASSIGN_OR_RETURN(
      const auto rows,
      co_await fetch_shared_rows(
          compute,
          fmt::format("SELECT datname, current_setting('cron.database_name') FROM pg_database WHERE oid = {}",
                      database_oid)));
  if (rows.empty() || rows[0][0] == tenant->name()) co_return OkStatus();
  const std::string& old_name = rows[0][0];
  SqlConnection connection = compute->make_connection(rows[0][1] == tenant->name() ? old_name : rows[0][1]);
  CO_ASSIGN_OR_RETURN(const bool has_table, co_await lock_job_table(&connection));
  if (!has_table) co_return OkStatus();
  const std::string statement =
      fmt::format("UPDATE cron.job SET database = {} WHERE database = {}; COMMIT",
                  connection.quote_literal(tenant->name()), connection.quote_literal(old_name));
  co_return (co_await connection.execute(statement)).status();
}

}  // namespace baton::agent
