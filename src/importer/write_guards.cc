#include "importer/write_guards.h"

#include "importer/stream.h"

namespace baton::importer {
namespace {

constexpr Duration kDropLockTimeout = 1s;

/// The function's owner can read the catalogs even if the role of the statement cannot.
constexpr std::string_view kCreateFunction = R"(
  CREATE SCHEMA {0};
  CREATE FUNCTION {0}.refuse_write() RETURNS trigger LANGUAGE plpgsql
  SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$ BEGIN
    IF EXISTS (SELECT FROM pg_database d JOIN pg_db_role_setting ON (setdatabase, setrole) = (d.oid, 0), unnest(setconfig) AS entry
               WHERE datname = current_database() AND datconnlimit = 0 AND entry ~ '^baton_import[.](cutover|slot)=') THEN
      RAISE read_only_sql_transaction USING
        MESSAGE = format('cannot execute %s on table %s: a cutover has closed the database', tg_op, tg_relid::regclass),
        HINT = 'Connect to the database that has replaced it, or run the statements that the cutover printed.';
    END IF;
    RETURN NULL;
  END $$)";

/// Returns the OID of the function, if it exists.
constexpr std::string_view kFunctionQuery = R"(
  SELECT p.oid FROM pg_proc p JOIN pg_namespace n ON pronamespace = n.oid JOIN pg_roles r ON nspowner = r.oid
  WHERE (nspname, proname) = ('{}', 'refuse_write'))";

constexpr const char* kFiringEventTriggersQuery = R"(
  SELECT string_agg(quote_ident(evtname), ', ') FROM pg_event_trigger
  WHERE evtenabled IN ('A', 'R') AND evtevent IN ('ddl_command_start', 'ddl_command_end')
    AND current_setting('event_triggers', true) IS DISTINCT FROM 'off')";

/// An autovacuum that prevents a wraparound does not yield its lock.
constexpr std::string_view kCancelAutovacuum = R"(
  SELECT count(pg_cancel_backend(pid)) FROM pg_stat_activity
  WHERE datname = current_database() AND backend_type = 'autovacuum worker';)";

StatusOr<Session> open_guard_session(const SourceDatabase& database, Duration lock_timeout) {
  ASSIGN_OR_RETURN(Session session, database.open_session());
  RETURN_IF_ERROR(disable_event_triggers(session.get()));
  // The commit of the block flushes the asynchronous ones.
  RETURN_IF_ERROR(
      run_statement(session.get(), fmt::format("SET lock_timeout = {}; SET synchronous_commit = off; {}",
                                               to_milliseconds(lock_timeout), kNoTimeoutsQuery))
          .status());
  return session;
}

/// Runs the statements that `query` returns, each after `prefix`. A transaction has few enough of them for
/// the lock table.
Status run_in_batches(PGconn* session, const std::string& query, std::string_view prefix) {
  ASSIGN_OR_RETURN(const QueryResult batches, run_statement(session, fmt::format(R"(
    SELECT string_agg(statement, '; ') FROM (SELECT *, row_number() OVER () FROM ({}) AS list(statement)) AS numbered
    GROUP BY row_number / 20)",
                                                                                 query)));
  for (int row = 0; row < PQntuples(batches.get()); ++row)
    RETURN_IF_ERROR(run_statement(session, std::string(prefix) + PQgetvalue(batches.get(), row, 0)).status());
  return OkStatus();
}

}  // namespace

Status add_write_guards(const SourceDatabase& database, TimePoint deadline) {
  ASSIGN_OR_RETURN(const Session session,
                   open_guard_session(database, std::max<Duration>(deadline - Clock::now(), 2s)));
  ASSIGN_OR_RETURN(const std::string trigger_names, run_query(session.get(), kFiringEventTriggersQuery));
  if (!trigger_names.empty()) {
    fmt::print(stderr,
               "note: superusers can write to the closed database, because guarding its tables would fire "
               "these event triggers: {}\n",
               trigger_names);
    return OkStatus();
  }
  // Another owner could replace the function, so its schema fails the creation.
  ASSIGN_OR_RETURN(
      const std::string function_id,
      run_query(session.get(), fmt::format(kFunctionQuery, kWriteGuardSchema) + " AND rolsuper"));
  if (function_id.empty())
    RETURN_IF_ERROR(run_statement(session.get(), fmt::format(kCreateFunction, kWriteGuardSchema)).status());
  // The workers of extensions, such as pg_cron's launcher, keep writing to their own tables.
  return run_in_batches(session.get(),
                        fmt::format(R"(
    SELECT format('CREATE TRIGGER {0} BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s '
                  'EXECUTE PROCEDURE {0}.refuse_write()', oid::regclass)
    FROM ({1}) AS followed WHERE {2} AND oid NOT IN (SELECT tgrelid FROM pg_trigger WHERE tgname = '{0}'))",
                                    kWriteGuardSchema, kFollowedTables, kIsNoExtensionMember),
                        kCancelAutovacuum);
}

Status drop_write_guards(const SourceDatabase& database) {
  ASSIGN_OR_RETURN(const std::string function_id,
                   run_query(database, fmt::format(kFunctionQuery, kWriteGuardSchema)));
  if (function_id.empty()) return OkStatus();
  ASSIGN_OR_RETURN(const Session session, open_guard_session(database, kDropLockTimeout));
  RETURN_IF_ERROR(run_in_batches(
      session.get(),
      "SELECT format('DROP TRIGGER %I ON %s', tgname, tgrelid::regclass) FROM pg_trigger WHERE tgfoid = " +
          function_id,
      /*prefix=*/""));
  return run_statement(session.get(),
                       fmt::format("DROP FUNCTION {0}.refuse_write(); DROP SCHEMA {0}", kWriteGuardSchema))
      .status();
}

}  // namespace baton::importer
