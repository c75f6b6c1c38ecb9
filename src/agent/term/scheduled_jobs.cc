#include "agent/term/scheduled_jobs.h"

#include "catalog/parameters.h"

namespace baton::agent {
namespace {

/// The database's owner could define a view cron.job, which the agent must not run as a superuser.
constexpr const char* kFindJobTable = R"(
  SELECT FROM pg_depend JOIN pg_extension e ON (refclassid, refobjid) = (e.tableoid, e.oid)
  WHERE extname = 'pg_cron' AND (classid, objid, deptype) = ('pg_class'::regclass, to_regclass('cron.job'), 'e'))";

}  // namespace

Task<StatusOr<bool>> has_scheduled_jobs(std::shared_ptr<Compute> compute, SqlConnection* connection) {
  if (!catalog::preloads_cron(*compute->get_tenant())) co_return false;
  CO_ASSIGN_OR_RETURN(
      const auto databases,
      co_await connection->execute(
          "SELECT datname FROM pg_database WHERE datname = current_setting('cron.database_name', true)"));
  if (databases.empty()) co_return false;
  SqlConnection job_connection = compute->make_connection(databases[0][0]);
  CO_RETURN_IF_ERROR(co_await job_connection.connect());
  for (const std::string prefix :
       {"", "BEGIN ISOLATION LEVEL READ COMMITTED; LOCK cron.job IN ACCESS SHARE MODE;"}) {
    CO_ASSIGN_OR_RETURN(const auto tables, co_await job_connection.execute(prefix + kFindJobTable));
    if (tables.empty()) co_return false;
  }
  // The jobs that a branch inherits name its source's database, and never run.
  CO_ASSIGN_OR_RETURN(
      const auto jobs,
      co_await job_connection.execute(
          "SELECT FROM cron.job WHERE active AND database IN (SELECT datname FROM pg_database) LIMIT 1"));
  co_return !jobs.empty();
}

}  // namespace baton::agent
