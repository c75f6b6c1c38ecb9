#include "importer/stream.h"

#include <thread>

#include "importer/secrets.h"
#include "sql_client/session.h"

namespace baton::importer {
namespace {

constexpr Duration kMaxCurrentLag = 2s;
constexpr Duration kTableCheckInterval = 10s;
constexpr Duration kSlotReleaseTimeout = 10s;
/// An element of the array in the subscription's comment, beside the table versions.
constexpr const char* kLimitedRoleMarker = "limited_default_role";
/// Precedes the encoded RoleMap in another such element.
constexpr const char* kRoleMapPrefix = "role_map=";

/// Runs the statement that PostgreSQL's format() makes of `pattern` and `value`.
Status run_formatted(const std::string& url, const std::string& pattern, const std::string& value) {
  ASSIGN_OR_RETURN(const std::string statement,
                   run_query(url, "SELECT format($1, $2::text)", {pattern, value}));
  return run_query(url, statement).status();
}

/// Returns an array literal.
StatusOr<std::string> list_published_tables(const ImportStream& stream) {
  return run_query(stream.source_database,
                   "SELECT ARRAY(SELECT format('%I.%I', schemaname, tablename) FROM pg_publication_tables "
                   "WHERE pubname = $1)",
                   {stream.slot_name});
}

Status subscribe(const ImportStream& stream, std::string_view options) {
  ASSIGN_OR_RETURN(const Session session, open_session(stream.tenant_url));
  return run_secret_statement(session.get(),
                              fmt::format("CREATE SUBSCRIPTION {} CONNECTION %L PUBLICATION {} "
                                          "WITH (create_slot = false, copy_data = false, {})",
                                          kImportSubscription, stream.slot_name, options),
                              stream.source_database.get_url());
}

}  // namespace

Status disable_event_triggers(PGconn* session) {
  return run_statement(session, R"(
    DO $$ BEGIN
      BEGIN SET session_replication_role = replica; EXCEPTION WHEN insufficient_privilege THEN END;
      BEGIN SET event_triggers = off; EXCEPTION WHEN insufficient_privilege OR undefined_object THEN END;
    END $$)")
      .status();
}

Status run_without_triggers(const SourceDatabase& source_database, const std::string& statement) {
  ASSIGN_OR_RETURN(const Session session, source_database.open_session());
  RETURN_IF_ERROR(disable_event_triggers(session.get()));
  return run_statement(session.get(), statement).status();
}

StatusOr<std::string> make_table_clause(const SourceDatabase& source_database, std::string_view condition) {
  return run_query(source_database,
                   fmt::format("SELECT 'FOR TABLE ' || string_agg('ONLY ' || oid::regclass, ', ') "
                               "FROM ({}) AS followed WHERE {}",
                               kFollowedTables, condition));
}

std::string make_drop_subscription_statement(std::string_view name) {
  // Without its slot, the subscription is dropped in the same transaction, and without a connection.
  return fmt::format(R"(
    DO $$ BEGIN IF EXISTS (SELECT FROM pg_subscription JOIN pg_database d ON subdbid = d.oid
                           WHERE subname = '{0}' AND datname = current_database()) THEN
      ALTER SUBSCRIPTION {0} DISABLE; ALTER SUBSCRIPTION {0} SET (slot_name = NONE); DROP SUBSCRIPTION {0};
    END IF; END $$)",
                     name);
}

StatusOr<Snapshot> export_snapshot(const std::string& url) {
  ASSIGN_OR_RETURN(const Session session, open_session(url, kDumpApplicationName));
  RETURN_IF_ERROR(run_statement(session.get(), std::string(kNoTimeoutsQuery)).status());
  ASSIGN_OR_RETURN(const std::string name,
                   run_query(session.get(), fmt::format("{}; SELECT pg_export_snapshot()", kBeginSnapshot)));
  return Snapshot{.connection = session, .name = name};
}

StatusOr<Snapshot> create_logical_slot(const SourceDatabase& source_database,
                                       const std::string& name_and_options, Duration timeout) {
  const Session connection = source_database.open_replication_session();
  const auto run_command = [&](const std::string& command) -> StatusOr<QueryResult> {
    StatusOr<QueryResult> result = run_statement(connection.get(), command);
    RETURN_IF_ERROR(add_context(result.status(), "cannot create a slot in the source"));
    return result;
  };
  // The WAL sender of an older minor release refuses several statements in one message.
  RETURN_IF_ERROR(run_command("SET search_path = pg_catalog").status());
  RETURN_IF_ERROR(run_command(fmt::format("SET lock_timeout = {}", to_milliseconds(timeout))).status());
  RETURN_IF_ERROR(run_command(std::string(kNoTimeoutsQuery)).status());
  ASSIGN_OR_RETURN(const QueryResult result,
                   run_command(fmt::format("CREATE_REPLICATION_SLOT {} LOGICAL pgoutput EXPORT_SNAPSHOT",
                                           name_and_options)));
  const auto get_value = [&](const char* column) {
    return PQgetvalue(result.get(), 0, PQfnumber(result.get(), column));
  };
  return Snapshot{connection, get_value("snapshot_name"), get_value("consistent_point")};
}

Status ImportStream::check_connection() const {
  // A subscription only warns of a publication that does not exist.
  RETURN_IF_ERROR(
      add_context(subscribe(*this, "enabled = false, slot_name = NONE"), "the tenant cannot use --from"));
  return run_query(tenant_url, fmt::format("DROP SUBSCRIPTION {}", kImportSubscription)).status();
}

StatusOr<Snapshot> ImportStream::create_slot() const {
  ASSIGN_OR_RETURN(const bool is_superuser, source_database.has_superuser());
  std::string table_clause = "FOR ALL TABLES";
  if (!is_superuser) {
    ASSIGN_OR_RETURN(table_clause, make_table_clause(source_database, "true"));
  }
  RETURN_IF_ERROR(run_without_triggers(source_database,
                                       fmt::format("CREATE PUBLICATION {} {}", slot_name, table_clause)));
  return create_logical_slot(source_database, slot_name, /*timeout=*/{});
}

Status ImportStream::create_subscription(const std::string& table_versions, bool is_default_role_limited,
                                         const RoleMap& role_map) const {
  ASSIGN_OR_RETURN(const std::string comment,
                   run_query(tenant_url, "SELECT array_remove($1::text[] || ARRAY[$2::text, $3::text], '')",
                             {table_versions, is_default_role_limited ? kLimitedRoleMarker : "",
                              kRoleMapPrefix + role_map.encode()}));
  // With connect = true, a table that the source has created since the snapshot would fail the statement.
  RETURN_IF_ERROR(subscribe(*this, "connect = false, slot_name = " + slot_name));
  RETURN_IF_ERROR(run_formatted(
      tenant_url, fmt::format("COMMENT ON SUBSCRIPTION {} IS %L", kImportSubscription), comment));
  ASSIGN_OR_RETURN(const std::string table_names, list_published_tables(*this));
  RETURN_IF_ERROR(run_query(tenant_url, R"(
    INSERT INTO pg_subscription_rel (srsubid, srrelid, srsubstate)
    SELECT s.oid, id, 'r' FROM pg_subscription s, unnest($2::text[]) AS name, to_regclass(name) AS id
    WHERE subname = $1 AND id NOTNULL)",
                            {kImportSubscription, table_names})
                      .status());
  return run_query(tenant_url, fmt::format("ALTER SUBSCRIPTION {} ENABLE", kImportSubscription)).status();
}

StatusOr<std::string> ImportStream::list_unsubscribed_tables(std::string_view condition) const {
  ASSIGN_OR_RETURN(const std::string table_names, list_published_tables(*this));
  return run_query(
      tenant_url,
      fmt::format("SELECT string_agg(name, ', ') FROM unnest($1::text[]) AS name WHERE NOT EXISTS ("
                  "SELECT FROM pg_subscription_rel WHERE srrelid = to_regclass(name) AND {})",
                  condition),
      {table_names});
}

Status ImportStream::check_subscribed_tables() const {
  ASSIGN_OR_RETURN(const std::string missing_tables, list_unsubscribed_tables(kIsTableReady));
  if (missing_tables.empty()) return OkStatus();
  return make_error(StatusCode::kFailedPrecondition,
                    "the tenant does not follow {}: create the tables that it lacks, and run ALTER "
                    "SUBSCRIPTION {} REFRESH PUBLICATION in it",
                    missing_tables, kImportSubscription);
}

Status ImportStream::copy_comment_to_reverse_publication() const {
  ASSIGN_OR_RETURN(const std::string comment, read_initial_table_versions());
  return run_formatted(tenant_url, fmt::format("COMMENT ON PUBLICATION {} IS %L", get_reverse_slot_name()),
                       comment);
}

StatusOr<std::optional<RoleMap>> ImportStream::read_role_map() const {
  ASSIGN_OR_RETURN(const std::string comment, read_initial_table_versions());
  ASSIGN_OR_RETURN(const std::string text,
                   run_query(tenant_url, "SELECT substring($1::text FROM $2 || '([0-9a-f]*)')",
                             {comment, kRoleMapPrefix}));
  if (text.empty()) return std::nullopt;
  return RoleMap::decode(text);
}

StatusOr<bool> ImportStream::was_default_role_limited() const {
  ASSIGN_OR_RETURN(const std::string comment, read_initial_table_versions());
  return comment.find(kLimitedRoleMarker) != std::string::npos;
}

StatusOr<std::string> ImportStream::read_initial_table_versions() const {
  return run_query(tenant_url, R"(
    SELECT coalesce(max(comment), '{}') FROM (
      SELECT obj_description(oid, 'pg_subscription') FROM pg_subscription WHERE subname = $1
      UNION ALL SELECT obj_description(oid, 'pg_publication') FROM pg_publication WHERE pubname = $2) AS stored(comment)
    WHERE comment ^@ '{')",
                   {kImportSubscription, get_reverse_slot_name()});
}

Status ImportStream::check_source() const {
  ASSIGN_OR_RETURN(const std::string problem, run_query(source_database, R"(
    SELECT CASE WHEN database IS NULL THEN format('the source has no slot %s', $1::name)
      WHEN database <> current_database() THEN
        format('the tenant follows the database %I, but --from names %I', database, current_database())
      WHEN NOT EXISTS (SELECT FROM pg_publication WHERE pubname = $1) THEN
        format('the source has no publication %s', $1)
      WHEN NOT (SELECT pg_has_role(pubowner, 'USAGE') FROM pg_publication WHERE pubname = $1) THEN
        format('the role %I of --from is neither a superuser nor the owner of the publication %s', current_user, $1) END
    FROM (SELECT) AS one_row LEFT JOIN pg_replication_slots ON slot_name = $1)",
                                                        {slot_name}));
  return problem.empty() ? OkStatus() : absl::FailedPreconditionError(problem);
}

StatusOr<std::string> ImportStream::list_unpublished_tables() const {
  return run_query(source_database,
                   fmt::format(R"(
    SELECT string_agg(oid::regclass::text, ', ') FROM ({}) AS followed WHERE relkind = 'r' AND {} AND oid NOT IN (
      SELECT format('%I.%I', schemaname, tablename)::regclass FROM pg_publication_tables WHERE pubname = $1))",
                               kFollowedTables, kIsNoExtensionMember),
                   {slot_name});
}

StatusOr<std::string> ImportStream::emit_message() const {
  return run_query(source_database, "SELECT pg_logical_emit_message(true, 'baton', ''::text)");
}

StatusOr<std::string> ImportStream::read_lag(const std::string& lsn, TimePoint deadline) const {
  // Older servers lack the column wal_status.
  ASSIGN_OR_RETURN(std::string lag, run_query(source_database, R"(
    SELECT CASE to_jsonb(s) ->> 'wal_status' WHEN 'lost' THEN 'lost'
      ELSE pg_size_pretty(greatest($1::pg_lsn - confirmed_flush_lsn, 0)) END
    FROM pg_replication_slots s WHERE slot_name = $2 AND confirmed_flush_lsn NOTNULL)",
                                              {lsn, slot_name}));
  if (lag == "lost") {
    return make_error(
        StatusCode::kDataLoss,
        "the slot {} is lost, so its subscriber cannot become current: raise max_slot_wal_keep_size "
        "on the slot's server, and abandon and repeat the import",
        slot_name);
  }
  if (lag == "0 bytes") return "";
  if (lag.empty()) return make_error(StatusCode::kNotFound, "the source has no slot {}", slot_name);
  if (Clock::now() < deadline) return lag;
  return make_error(
      StatusCode::kDeadlineExceeded,
      "the subscription lags by {} of WAL; `tenant logs` has the errors of a tenant's subscription", lag);
}

Status ImportStream::wait_for_commits(TimePoint deadline) const {
  // The message follows every earlier commit in the WAL, including the asynchronous ones.
  ASSIGN_OR_RETURN(const std::string lsn, emit_message());
  for (TimePoint report_time = Clock::now() + 1s;; std::this_thread::sleep_for(50ms)) {
    ASSIGN_OR_RETURN(const std::string lag, read_lag(lsn, deadline));
    if (lag.empty()) return OkStatus();
    if (Clock::now() < report_time) continue;
    fmt::print(stderr, "lag: {} of WAL\n", lag);
    report_time = Clock::now() + 1s;
  }
}

StatusOr<std::string> ImportStream::read_applied_lsn() const {
  return run_query(tenant_url,
                   "SELECT pg_replication_origin_progress('pg_' || s.oid, false) FROM pg_subscription s JOIN "
                   "pg_database d ON subdbid = d.oid WHERE subname = $1 AND datname = current_database()",
                   {kImportSubscription});
}

Status ImportStream::wait_until_current(TimePoint deadline) const {
  while (true) {
    const TimePoint start_time = Clock::now();
    RETURN_IF_ERROR(wait_for_commits(deadline));
    if (Clock::now() <= start_time + kMaxCurrentLag) return OkStatus();
  }
}

Status ImportStream::wait_until_first_current() const {
  while (true) {
    RETURN_IF_ERROR(check_subscribed_tables());
    Status status = wait_until_current(Clock::now() + kTableCheckInterval);
    if (!absl::IsDeadlineExceeded(status)) return status;
  }
}

Status ImportStream::drop_slot() const {
  // The WAL sender of a former subscriber may still hold the slot.
  const TimePoint deadline = Clock::now() + kSlotReleaseTimeout;
  for (;; std::this_thread::sleep_for(50ms)) {
    ASSIGN_OR_RETURN(const std::string was_active,
                     run_query(source_database,
                               "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots "
                               "WHERE slot_name = $1",
                               {slot_name}));
    if (was_active.empty() || Clock::now() >= deadline) break;
  }
  RETURN_IF_ERROR(
      run_query(source_database,
                "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1",
                {slot_name})
          .status());
  return run_without_triggers(source_database, "DROP PUBLICATION IF EXISTS " + slot_name);
}

}  // namespace baton::importer
