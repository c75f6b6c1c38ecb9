#include "importer/stream.h"

#include <array>
#include <thread>

#include "importer/contents.h"
#include "sql_client/session.h"

namespace baton::importer {
namespace {

constexpr Duration kMaxCurrentLag = 2s;
constexpr Duration kSlotReleaseTimeout = 10s;
/// An element of the array in the subscription's comment, beside the table versions.
constexpr const char* kLimitedRoleMarker = "limited_default_role";

/// A publication makes UPDATE and DELETE fail on a table without a replica identity.
constexpr const char* kObstacleQuery = R"(
  WITH RECURSIVE user_table AS (SELECT * FROM pg_class WHERE relkind = 'r' AND oid >= 16384),
  inspected_type(table_id, is_hashed, type_id) AS (
    -- Without a key, the subscription finds a row by comparing all its columns.
    SELECT t.oid, false, reltype FROM user_table t WHERE relpersistence = 'p' AND relreplident = 'f'
      AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = t.oid AND indisprimary AND indimmediate)
    UNION SELECT partrelid, true, atttypid FROM pg_partitioned_table
      JOIN pg_attribute ON attrelid = partrelid AND attnum = ANY (partattrs) WHERE partstrat = 'h'
    -- No catalog has the type of an expression. If it is a container, every type in its tree is inspected.
    UNION SELECT partrelid, true, (match)[1]::oid
      FROM pg_partitioned_table, regexp_matches(partexprs::text, ':[a-z_]*type(?:id)? ([0-9]+)', 'g') AS match
      WHERE partstrat = 'h' AND EXISTS (
        SELECT FROM pg_opclass c JOIN pg_type t ON opcintype = t.oid WHERE c.oid = ANY (partclass) AND typtype = 'p')
    UNION SELECT table_id, is_hashed, part FROM inspected_type JOIN pg_type ON type_id = pg_type.oid, LATERAL (
      SELECT typbasetype WHERE typtype = 'd'
      UNION ALL SELECT typelem WHERE typtype = 'b' AND typcategory = 'A'
      UNION ALL SELECT rngsubtype FROM pg_range r
        WHERE is_hashed AND type_id IN (rngtypid, (to_jsonb(r) ->> 'rngmultitypid')::oid)
      UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped
    ) AS parts(part))
  SELECT string_agg(obstacle, '; ') FROM (
    SELECT 'its wal_level is not logical' WHERE current_setting('wal_level') <> 'logical'
    UNION ALL SELECT format('the role %I of --from is no superuser', current_user)
      WHERE NOT current_setting('is_superuser')::bool
    UNION ALL SELECT format('table %s needs a primary key or REPLICA IDENTITY FULL', oid::regclass)
      FROM user_table t WHERE relpersistence = 'p' AND relreplident <> 'f' AND NOT EXISTS (
        SELECT FROM pg_index WHERE indrelid = t.oid AND indisvalid AND indimmediate
          AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END)
    UNION ALL SELECT format('table %s needs a primary key, because the type %s has no equality',
                            table_id::regclass, type_id::regtype)
      FROM inspected_type JOIN pg_type ON type_id = pg_type.oid
      WHERE NOT is_hashed AND typtype = 'b' AND typcategory <> 'A' AND NOT EXISTS (
        SELECT FROM pg_opclass JOIN pg_am ON opcmethod = pg_am.oid
        WHERE opcdefault AND amname IN ('btree', 'hash') AND (opcintype = type_id OR opcintype IN (
          SELECT casttarget FROM pg_cast WHERE (castsource, castmethod, castcontext) = (type_id, 'b', 'i'))))
    UNION ALL SELECT format('the key of table %s has the generated column %I, which a publication omits',
                            t.oid::regclass, attname)
      FROM user_table t JOIN pg_index ON indrelid = t.oid
        JOIN pg_attribute a ON attrelid = t.oid AND attnum = ANY (indkey[:cardinality(indclass) - 1])
      WHERE to_jsonb(a) ->> 'attgenerated' <> '' AND indimmediate
        AND CASE relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END
    -- The hash of an enum value depends on its OID, so the copy has the rows in other partitions.
    UNION ALL SELECT format('table %s is partitioned by the hash of an enum', partrelid::regclass)
      FROM pg_partitioned_table WHERE partstrat = 'h' AND EXISTS (
        SELECT FROM pg_opclass WHERE oid = ANY (partclass) AND opcintype = 'anyenum'::regtype
        UNION ALL SELECT FROM inspected_type JOIN pg_type ON type_id = pg_type.oid
        WHERE table_id = partrelid AND typtype = 'e')
    UNION ALL SELECT format('trigger %I on %s would also fire in the tenant: give it the mode ENABLE or DISABLE '
                            'until the cutover', tgname, tgrelid::regclass)
      FROM pg_trigger JOIN user_table t ON tgrelid = t.oid
      WHERE relpersistence = 'p' AND tgenabled IN ('A', 'R')
    UNION ALL SELECT format('table %s is unlogged', oid::regclass) FROM user_table WHERE relpersistence = 'u'
    UNION ALL SELECT format('table %s forces row-level security on its owner', t.oid::regclass)
      FROM user_table t JOIN pg_roles r ON relowner = r.oid
      WHERE relrowsecurity AND relforcerowsecurity AND NOT rolsuper AND NOT rolbypassrls
    UNION ALL SELECT 'it has large objects' WHERE EXISTS (SELECT FROM pg_largeobject_metadata)
  ) AS obstacles(obstacle))";

/// Runs the statement that PostgreSQL's format() makes of `pattern` and `value`.
Status run_formatted(const std::string& url, const std::string& pattern, const std::string& value) {
  ASSIGN_OR_RETURN(const std::string statement,
                   run_query(url, "SELECT format($1, $2::text)", {pattern, value}));
  return run_query(url, statement).status();
}

/// The source's event triggers would log the statement as a change of the application.
Status run_without_triggers(const std::string& url, const std::string& statement) {
  return run_query(url, "SET session_replication_role = replica; " + statement).status();
}

/// Returns the source's TimeZone, or a name with the same offsets if the tenant lacks that one, such as
/// localtime.
StatusOr<std::string> find_equivalent_time_zone(const std::string& tenant_url,
                                                const std::string& source_url) {
  ASSIGN_OR_RETURN(std::string name, run_query(source_url, "SHOW TimeZone"));
  Status status = run_query(tenant_url, "SELECT set_config('TimeZone', $1, true)", {name}).status();
  if (status.ok()) return name;
  if (!absl::IsInvalidArgument(status)) return status;
  ASSIGN_OR_RETURN(const std::string tenant_names,
                   run_query(tenant_url, "SELECT array_agg(name) FROM pg_timezone_names"));
  ASSIGN_OR_RETURN(std::string equivalent_name, run_query(source_url, R"(
    SELECT name FROM pg_timezone_names WHERE name = ANY ($1::text[]) AND name ~ '/' AND NOT EXISTS (
      SELECT FROM generate_series(timestamptz '2040-01-01', '1900-01-01', '-5 days') AS instant
      WHERE instant AT TIME ZONE name <> instant::timestamp) LIMIT 1)",
                                                          {tenant_names}));
  if (!equivalent_name.empty()) return equivalent_name;
  return make_error(StatusCode::kFailedPrecondition,
                    "the materialized views or generated columns need the source's TimeZone={}, which the "
                    "tenant lacks: add "
                    "options=--TimeZone%3DNAME to the URL of --from",
                    name);
}

/// Returns the qualified name of the source's default text search configuration, or "" if the database lacks
/// it.
StatusOr<std::string> find_text_search_configuration(const std::string& tenant_url,
                                                     const std::string& source_url) {
  ASSIGN_OR_RETURN(const Session source, open_session(source_url));
  // The parameter's name can be unqualified.
  const StatusOr<std::string> id = run_query(
      source.get(),
      "SET LOCAL search_path TO DEFAULT; SELECT pg_catalog.get_current_ts_config()::pg_catalog.oid");
  if (absl::IsInvalidArgument(id.status())) return "";
  RETURN_IF_ERROR(id.status());
  ASSIGN_OR_RETURN(
      std::string name,
      run_query(
          source.get(),
          "SELECT format('%s.%I', cfgnamespace::regnamespace, cfgname) FROM pg_ts_config WHERE oid = $1",
          {*id}));
  // The dump has those of the other schemas.
  if (!name.starts_with("pg_catalog.")) return name;
  Status status = run_query(tenant_url, "SELECT $1::regconfig", {name}).status();
  if (status.ok()) return name;
  if (!absl::IsInvalidArgument(status)) return status;
  return make_error(
      StatusCode::kFailedPrecondition,
      "the materialized views or generated columns need the source's default_text_search_config={}, "
      "which the tenant lacks: add options=--default_text_search_config%3DNAME to the URL of --from",
      name);
}

Status subscribe(const ImportStream& stream, std::string_view options) {
  return run_formatted(stream.tenant_url,
                       fmt::format("CREATE SUBSCRIPTION {} CONNECTION %L PUBLICATION {} "
                                   "WITH (create_slot = false, copy_data = false, {})",
                                   kImportSubscription, stream.slot_name, options),
                       stream.source_url);
}

}  // namespace

StatusOr<std::string> make_refresh_url(const std::string& import_url, const std::string& source_url) {
  ASSIGN_OR_RETURN(
      const std::string has_views,
      run_query(source_url, "SELECT EXISTS (SELECT FROM pg_class WHERE relkind = 'm' AND relispopulated)"));
  ASSIGN_OR_RETURN(const bool has_function_columns, has_generated_function_columns(source_url));
  if (has_views != "t" && !has_function_columns) return import_url;
  ASSIGN_OR_RETURN(const std::string time_zone, find_equivalent_time_zone(import_url, source_url));
  ASSIGN_OR_RETURN(const std::string configuration, find_text_search_configuration(import_url, source_url));
  ASSIGN_OR_RETURN(const std::string options, run_query(source_url, R"(
    SELECT string_agg(regexp_replace(encode(convert_to(format(' --%s=%s', name, escaped_value), 'UTF8'), 'hex'),
                                     '..', E'%\\&', 'g'), '')
    FROM (VALUES ('TimeZone', $1), ('default_text_search_config', $2), ('DateStyle', current_setting('DateStyle')),
                 ('IntervalStyle', current_setting('IntervalStyle'))) AS setting(name, value),
      regexp_replace(value, E'[\\s\\\\]', E'\\\\\\&', 'g') AS escaped_value
    WHERE value <> '')",
                                                        {time_zone, configuration}));
  return import_url + options;
}

Status check_restorable(const std::string& source_url) {
  // Versions before 16 allow this.
  ASSIGN_OR_RETURN(const std::string columns, run_query(source_url, R"(
    SELECT string_agg(DISTINCT format('%s.%I', inhrelid::regclass, child.attname), ', ')
    FROM pg_inherits JOIN pg_class c ON inhrelid = c.oid JOIN pg_attribute child ON attrelid = inhrelid
      JOIN pg_attribute parent ON (parent.attrelid, parent.attname) = (inhparent, child.attname)
    WHERE relpersistence <> 't' AND child.attnum > 0 AND NOT child.attisdropped
      AND to_jsonb(child) -> 'attgenerated' <> to_jsonb(parent) -> 'attgenerated')"));
  if (columns.empty()) return OkStatus();
  return make_error(
      StatusCode::kFailedPrecondition,
      "since PostgreSQL 16, an inherited column is generated either in both the parent and the child or "
      "in neither, so use ALTER TABLE ... DROP EXPRESSION for: {}",
      columns);
}

Status check_followable(const std::string& source_url) {
  ASSIGN_OR_RETURN(const std::string obstacles, run_query(source_url, kObstacleQuery));
  if (obstacles.empty()) return OkStatus();
  return make_error(StatusCode::kFailedPrecondition, "cannot follow the source: {}", obstacles);
}

StatusOr<ImportStream::Snapshot> ImportStream::create_slot() const {
  // A subscription to an empty publication tests the connection before the copy, which can take hours.
  RETURN_IF_ERROR(run_without_triggers(source_url, "CREATE PUBLICATION " + slot_name));
  RETURN_IF_ERROR(
      add_context(subscribe(*this, "enabled = false, slot_name = NONE"), "the tenant cannot use --from"));
  RETURN_IF_ERROR(run_query(tenant_url, fmt::format("DROP SUBSCRIPTION {}", kImportSubscription)).status());
  RETURN_IF_ERROR(drop_slot());
  RETURN_IF_ERROR(
      run_without_triggers(source_url, fmt::format("CREATE PUBLICATION {} FOR ALL TABLES", slot_name)));

  const std::array<const char*, 3> keywords = {"dbname", "replication", nullptr};
  const std::array<const char*, 3> values = {source_url.c_str(), "database", nullptr};
  const std::shared_ptr<PGconn> connection(PQconnectdbParams(keywords.data(), values.data(), 1), PQfinish);
  PQclear(PQexec(connection.get(), "SET idle_in_transaction_session_timeout = 0"));
  const std::string command =
      fmt::format("CREATE_REPLICATION_SLOT {} LOGICAL pgoutput EXPORT_SNAPSHOT", slot_name);
  const StatusOr<QueryResult> result = run_statement(connection.get(), command);
  RETURN_IF_ERROR(add_context(result.status(), "cannot create a slot in the source"));
  return Snapshot{connection, PQgetvalue(result->get(), 0, PQfnumber(result->get(), "snapshot_name"))};
}

Status ImportStream::create_subscription(const std::string& table_versions,
                                         bool is_default_role_limited) const {
  std::string comment = table_versions;
  if (is_default_role_limited) {
    ASSIGN_OR_RETURN(comment,
                     run_query(tenant_url, "SELECT $1::text[] || $2::text", {comment, kLimitedRoleMarker}));
  }
  RETURN_IF_ERROR(subscribe(*this, "slot_name = " + slot_name));
  return run_formatted(tenant_url, fmt::format("COMMENT ON SUBSCRIPTION {} IS %L", kImportSubscription),
                       comment);
}

StatusOr<bool> ImportStream::was_default_role_limited() const {
  ASSIGN_OR_RETURN(const std::string comment, read_initial_table_versions());
  return comment.find(kLimitedRoleMarker) != std::string::npos;
}

StatusOr<std::string> ImportStream::read_initial_table_versions() const {
  return run_query(
      tenant_url,
      "SELECT coalesce(max(comment), '{}') FROM pg_subscription, obj_description(oid, 'pg_subscription') "
      "AS comment WHERE subname = $1 AND comment ^@ '{'",
      {kImportSubscription});
}

Status ImportStream::check_source() const {
  ASSIGN_OR_RETURN(const std::string problem, run_query(source_url, R"(
    SELECT CASE WHEN database IS NULL THEN format('the source has no slot %s', $1::name)
      WHEN database <> current_database() THEN
        format('the tenant follows the database %I, but --from names %I', database, current_database())
      WHEN NOT EXISTS (SELECT FROM pg_publication WHERE pubname = $1 AND puballtables) THEN
        format('the source has no publication %s', $1) END
    FROM (SELECT) AS one_row LEFT JOIN pg_replication_slots ON slot_name = $1)",
                                                        {slot_name}));
  return problem.empty() ? OkStatus() : absl::FailedPreconditionError(problem);
}

Status ImportStream::wait_for_commits(TimePoint deadline) const {
  // The message follows every earlier commit in the WAL, including the asynchronous ones.
  ASSIGN_OR_RETURN(const std::string lsn,
                   run_query(source_url, "SELECT pg_logical_emit_message(true, 'baton', ''::text)"));
  for (TimePoint report_time = Clock::now() + 1s;; std::this_thread::sleep_for(50ms)) {
    ASSIGN_OR_RETURN(
        const std::string lag,
        run_query(source_url,
                  "SELECT pg_size_pretty(greatest($1::pg_lsn - confirmed_flush_lsn, 0)) "
                  "FROM pg_replication_slots WHERE slot_name = $2 AND confirmed_flush_lsn NOTNULL",
                  {lsn, slot_name}));
    if (lag == "0 bytes") return OkStatus();
    if (lag.empty()) return make_error(StatusCode::kNotFound, "the source has no slot {}", slot_name);
    if (Clock::now() >= deadline) {
      return make_error(StatusCode::kDeadlineExceeded,
                        "the tenant lags by {} of WAL; `tenant logs` has the subscription's errors", lag);
    }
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

Status ImportStream::drop_slot() const {
  // The WAL sender of a former subscriber may still hold the slot.
  const TimePoint deadline = Clock::now() + kSlotReleaseTimeout;
  for (;; std::this_thread::sleep_for(50ms)) {
    ASSIGN_OR_RETURN(const std::string was_active,
                     run_query(source_url,
                               "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots "
                               "WHERE slot_name = $1",
                               {slot_name}));
    if (was_active.empty() || Clock::now() >= deadline) break;
  }
  RETURN_IF_ERROR(
      run_query(source_url,
                "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1",
                {slot_name})
          .status());
  return run_without_triggers(source_url, "DROP PUBLICATION IF EXISTS " + slot_name);
}

}  // namespace baton::importer
