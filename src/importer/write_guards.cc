#include "importer/write_guards.h"

#include "importer/stream.h"

namespace baton::importer {
namespace {

constexpr Duration kDropLockTimeout = 1s;
constexpr Duration kMinLockTimeout = 2s;

/// The functions' owner can read the catalogs even if the role of the statement cannot.
constexpr std::string_view kCreateFunction = R"(
  CREATE OR REPLACE FUNCTION {schema}.{name}() RETURNS {type} LANGUAGE plpgsql
  SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$ BEGIN
    IF {condition} AND EXISTS (
        SELECT FROM pg_database d JOIN pg_db_role_setting ON (setdatabase, setrole) = (d.oid, 0), unnest(setconfig) AS entry
        WHERE datname = current_database() AND datconnlimit = 0 AND entry ~ '{setting_pattern}') THEN
      RAISE read_only_sql_transaction USING
        MESSAGE = format('cannot execute %s: a cutover has closed the database', {statement}),
        HINT = 'Connect to the database that has replaced it, or run the statements that the cutover printed.';
    END IF;
    {return_statement};
  END $$;)";

/// Returns the OID of the function, if it exists.
constexpr std::string_view kFunctionQuery = R"(
  SELECT p.oid FROM pg_proc p JOIN pg_namespace n ON pronamespace = n.oid JOIN pg_roles r ON nspowner = r.oid
  WHERE (nspname, proname) = ('{}', 'refuse_write'))";

constexpr const char* kFiringEventTriggersQuery = R"(
  SELECT string_agg(quote_ident(evtname), ', ') FROM pg_event_trigger
  WHERE evtevent IN ('ddl_command_start', 'ddl_command_end') AND evtname <> 'baton_write_block'
    AND evtenabled::text IN ('A', CASE current_setting('session_replication_role') WHEN 'replica' THEN 'R' ELSE 'O' END)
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
      run_statement(
          session.get(),
          fmt::format(
              "SET lock_timeout = {}; SET synchronous_commit = off; SET client_min_messages = warning; {}",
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

/// Only a superuser can store the record of a block, or create an event trigger.
std::string make_guard_definitions(bool is_superuser) {
  using fmt::literals::operator""_a;
  const char* setting_pattern =
      is_superuser ? "^baton_import[.](cutover|slot)=" : "^default_transaction_read_only=on$";
  const auto define_function = [&](auto... arguments) {
    return fmt::format(fmt::runtime(kCreateFunction), "schema"_a = kWriteGuardSchema,
                       "setting_pattern"_a = setting_pattern, arguments...);
  };
  std::string definitions =
      define_function("name"_a = "refuse_write", "type"_a = "trigger", "condition"_a = "true",
                      "statement"_a = "concat(tg_op, ' on table ', tg_relid::regclass)",
                      "return_statement"_a = "RETURN NULL");
  if (!is_superuser) return definitions;
  // A user maintains and ends the reverse subscription in the closed database, and can drop the guards. At
  // ddl_command_start, only the query's text names the schema.
  const std::string condition = fmt::format(
      "tg_tag !~ ' (PUBLICATION|SUBSCRIPTION)$' AND (tg_tag <> 'DROP SCHEMA' OR current_query() !~* '{}')",
      kWriteGuardSchema);
  definitions +=
      define_function("name"_a = "refuse_schema_change", "type"_a = "event_trigger",
                      "condition"_a = condition, "statement"_a = "tg_tag", "return_statement"_a = "RETURN");
  return definitions +
         fmt::format(
             "DROP EVENT TRIGGER IF EXISTS {0}; "
             "CREATE EVENT TRIGGER {0} ON ddl_command_start EXECUTE PROCEDURE {0}.refuse_schema_change()",
             kWriteGuardSchema);
}

}  // namespace

Status add_write_guards(const SourceDatabase& database, bool is_superuser, TimePoint deadline) {
  // Another owner could replace the function, so its schema fails the creation unless it can be dropped.
  ASSIGN_OR_RETURN(const std::string function_id,
                   run_query(database, fmt::format(kFunctionQuery, kWriteGuardSchema) +
                                           " AND (rolsuper OR rolname = current_user)"));
  if (function_id.empty()) RETURN_IF_ERROR(drop_write_guards(database));
  const Duration lock_timeout =
      is_superuser ? std::max<Duration>(deadline - Clock::now(), kMinLockTimeout) : kMinLockTimeout;
  ASSIGN_OR_RETURN(const Session session, open_guard_session(database, lock_timeout));
  ASSIGN_OR_RETURN(const std::string trigger_names, run_query(session.get(), kFiringEventTriggersQuery));
  if (!trigger_names.empty()) {
    fmt::print(stderr,
               "note: superusers can write to the closed database, because guarding its tables would fire "
               "these event triggers: {}\n",
               trigger_names);
    return OkStatus();
  }
  const std::string create_schema =
      function_id.empty() ? fmt::format("CREATE SCHEMA {};", kWriteGuardSchema) : "";
  RETURN_IF_ERROR(
      run_statement(session.get(), create_schema + make_guard_definitions(is_superuser)).status());
  // pg_cron's launcher and a tenant's compute keep writing to their own tables.
  return run_in_batches(session.get(),
                        fmt::format(R"(
    SELECT format('CREATE TRIGGER {0} BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s '
                  'EXECUTE PROCEDURE {0}.refuse_write()', oid::regclass)
    FROM ({1}) AS followed
    WHERE ({2} OR (pg_identify_object('pg_class'::regclass, oid, 0)).identity !~ '^"?(baton"?[.]|cron"?[.]"?job_run_details)')
      AND pg_has_role(relowner, 'USAGE') AND oid NOT IN (SELECT tgrelid FROM pg_trigger WHERE tgname = '{0}'))",
                                    kWriteGuardSchema, kFollowedTables, kIsNoExtensionMember),
                        is_superuser ? kCancelAutovacuum : "");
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
  return run_statement(
             session.get(),
             fmt::format(
                 "DROP EVENT TRIGGER IF EXISTS {0}; DROP FUNCTION IF EXISTS {0}.refuse_schema_change(); "
                 "DROP FUNCTION {0}.refuse_write(); DROP SCHEMA {0}",
                 kWriteGuardSchema))
      .status();
}

}  // namespace baton::importer
