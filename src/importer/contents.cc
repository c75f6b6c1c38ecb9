#include "importer/contents.h"

#include <fmt/ranges.h>

#include "importer/schema.h"
#include "sql_client/session.h"

namespace baton::importer {
namespace {

/// Defines `generated_call`: each function outside of PostgreSQL that a stored generated column calls.
constexpr std::string_view kGeneratedCalls = R"(
  WITH RECURSIVE generated_call(table_id, function_xmin, is_user_defined) AS (
    SELECT c.oid, p.xmin,
      NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (p.tableoid, p.oid, 'e'))
    FROM pg_attrdef JOIN pg_class c ON adrelid = c.oid JOIN pg_attribute a ON (attrelid, attnum) = (adrelid, adnum),
      regexp_matches(adbin::text, ':(?:op)?funcid ([0-9]+)', 'g') AS match JOIN pg_proc p ON p.oid = (match)[1]::oid
    WHERE relkind = 'r' AND relpersistence <> 't' AND to_jsonb(a) ->> 'attgenerated' = 's' AND p.oid >= 16384
      AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (c.tableoid, c.oid, 'e'))))";

/// Returns rows of a description, a table, a list of columns, the table's prefix in a query and
/// may_name_roles, as does kComparedTablesQuery. A restore can route a row of a hash-partitioned table to
/// another partition.
constexpr const char* kGeneratedColumnsQuery = R"(
  WITH RECURSIVE hashed_partition(id) AS (
    SELECT inhrelid FROM pg_inherits JOIN pg_partitioned_table ON inhparent = partrelid WHERE partstrat = 'h'
    UNION SELECT inhrelid FROM pg_inherits JOIN hashed_partition ON inhparent = id)
  SELECT pg_describe_object(c.tableoid, c.oid, attnum), c.oid::regclass, quote_ident(attname),
    CASE relkind WHEN 'r' THEN 'ONLY' END, false
  FROM pg_attrdef JOIN pg_class c ON adrelid = c.oid JOIN pg_attribute a ON (attrelid, attnum) = (adrelid, adnum)
  WHERE to_jsonb(a) ->> 'attgenerated' = 's' AND relpersistence <> 't' AND c.oid NOT IN (TABLE hashed_partition)
    AND (relkind = 'r' OR c.oid IN (SELECT partrelid FROM pg_partitioned_table WHERE partstrat = 'h'))
    AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (c.tableoid, c.oid, 'e')))";

/// Follows kGeneratedCalls. A version covers the table's file and the xmin of each catalog row that defines
/// its values, so it also differs after a schema change that was reverted. A table has no version if its
/// values can depend on any object: through the body of a user-defined function, or a type whose text is an
/// object's name.
constexpr std::string_view kTableVersions = R"(,
  used_type(table_id, type_id) AS (
    SELECT oid, reltype FROM pg_class WHERE relkind = 'r' AND relpersistence <> 't' AND oid >= 16384
    UNION SELECT table_id, part FROM used_type JOIN pg_type ON type_id = pg_type.oid, LATERAL (
      VALUES (typbasetype), (typelem)
      UNION ALL SELECT rngsubtype FROM pg_range r
        WHERE typtype IN ('r', 'm') AND type_id IN (rngtypid, (to_jsonb(r) ->> 'rngmultitypid')::oid)
      UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0) AS parts(part)),
  dependency(table_id, row_versions, is_untracked) AS (
    SELECT table_id, concat(t.oid, ' ', t.xmin,
        ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 ORDER BY attnum),
        ARRAY(SELECT xmin FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder)),
      t.oid < 16384 AND typname ~ '^(reg|aclitem$)'
    FROM used_type JOIN pg_type t ON type_id = t.oid
    UNION ALL SELECT table_id, function_xmin::text, is_user_defined FROM generated_call),
  table_version(id, version) AS (
    SELECT c.oid, relfilenode || ' ' || left(md5(c.xmin || ' ' || n.xmin || ' ' || all_row_versions), 16)
    FROM (SELECT table_id, CASE WHEN NOT bool_or(is_untracked)
                           THEN string_agg(row_versions, ' ' ORDER BY row_versions COLLATE "C") END
          FROM dependency GROUP BY table_id) AS combined(table_id, all_row_versions)
      JOIN pg_class c ON table_id = c.oid JOIN pg_namespace n ON relnamespace = n.oid))";

/// Follows kTableVersions. $1 is the result of read_table_versions, $2 the publication, and $3 selects all
/// tables. adapt_jobs sets the omitted columns of pg_cron.
constexpr std::string_view kComparedTablesQuery = R"(
  SELECT format('table %s', id::regclass), id::regclass, (
    SELECT string_agg(quote_ident(attname), ', ') FROM pg_attribute
    WHERE attrelid = id AND attnum > 0 AND NOT attisdropped AND NOT (attname IN ('database', 'username') AND id IN (
      SELECT unnest(extconfig) FROM pg_extension WHERE extname = 'pg_cron'))), 'ONLY', version IS NULL
  FROM table_version
  WHERE ((version IN (SELECT unnest($1::text[]))) IS NOT TRUE OR $3::bool AND id NOT IN (
      SELECT objid FROM pg_depend WHERE (classid, deptype) = ('pg_class'::regclass, 'e')))
    AND id IN (SELECT format('%I.%I', schemaname, tablename)::regclass FROM pg_publication_tables WHERE pubname = $2)
  ORDER BY (SELECT relpages FROM pg_class WHERE oid = id) DESC, id)";

/// Returns queries for the source. The result of each is a statement that reproduces the values of up to 100
/// sequences: a query locks all of its sequences, and the planner's memory is quadratic in their number. An
/// unreadable sequence is an obstacle, unless an extension keeps it out of dumps.
constexpr std::string_view kSequenceQuery = R"(
  SELECT format($$SELECT 'DO ' || quote_literal('BEGIN ' || array_to_string(ARRAY[%s]::text[], ' ') || ' END')$$,
    string_agg(format($$(SELECT format('PERFORM setval(%%L, %%s, %%L);', %L, last_value, is_called) FROM %1$s)$$,
                      oid::regclass), ', '))
  FROM (SELECT oid, (row_number() OVER () - 1) / 100 AS batch_number FROM pg_class
        WHERE relkind = 'S' AND relpersistence <> 't' AND has_table_privilege(oid, 'SELECT') AND {}) AS numbered
  GROUP BY batch_number)";

/// Returns the next rows after the token $1 as an array, and their last token.
constexpr const char* kTokenBatchQuery = R"(
  SELECT array_agg(batch), max(token)
  FROM (SELECT token, is_committed, resolved_at FROM baton.tokens WHERE token > $1 ORDER BY token LIMIT 10000) AS batch)";

/// The two databases can have different encodings. PostgreSQL 12 changed the text of exact floating-point
/// values.
constexpr std::string_view kDigestQuery = R"(
  SET extra_float_digits = {}; SET row_security = off;
  SELECT concat(count(*), ' ', sum(('x' || left(md5(convert_to(ROW({})::text,
    CASE getdatabaseencoding() WHEN 'SQL_ASCII' THEN 'SQL_ASCII' ELSE 'UTF8' END)), 15))::bit(60)::bigint))
  FROM {} {})";
constexpr int kExactFloatsVersion = 120000;
constexpr const char* kTokenMarkSuffix = "_lacks_tokens";

StatusOr<Session> open_snapshot_session(const SourceDatabase& source_database,
                                        const std::string& snapshot_name) {
  ASSIGN_OR_RETURN(Session session, open_deparse_session(source_database));
  RETURN_IF_ERROR(begin_snapshot(session.get(), snapshot_name));
  return session;
}

/// `server_version` is the lower one of the two databases.
StatusOr<std::vector<ContentDigest>> make_digest_queries(PGconn* source, int server_version,
                                                         const std::string& columns_query,
                                                         const std::vector<std::string>& parameters = {}) {
  ASSIGN_OR_RETURN(const QueryResult rows, run_statement(source, columns_query, parameters));
  const int extra_float_digits = server_version >= kExactFloatsVersion ? 3 : 0;
  std::vector<ContentDigest> digests;
  for (int row = 0; row < PQntuples(rows.get()); ++row) {
    ContentDigest& digest = digests.emplace_back();
    digest.description = PQgetvalue(rows.get(), row, 0);
    std::erase(digest.description, '"');
    digest.query = fmt::format(kDigestQuery, extra_float_digits, PQgetvalue(rows.get(), row, 2),
                               PQgetvalue(rows.get(), row, 3), PQgetvalue(rows.get(), row, 1));
    digest.table_name = PQgetvalue(rows.get(), row, 1);
    digest.may_name_roles = *PQgetvalue(rows.get(), row, 4) == 't';
  }
  return digests;
}

/// Returns the descriptions of the digests that differ in the tenant, separated by commas.
StatusOr<std::string> find_differences(const std::string& tenant_url,
                                       const std::vector<ContentDigest>& digests) {
  if (digests.empty()) return "";
  ASSIGN_OR_RETURN(const Session tenant, open_deparse_session(tenant_url));
  std::vector<std::string> descriptions;
  for (const ContentDigest& expected : digests) {
    ASSIGN_OR_RETURN(const std::string digest, run_query(tenant.get(), expected.query));
    if (digest != expected.digest) descriptions.push_back(expected.description);
  }
  return fmt::to_string(fmt::join(descriptions, ", "));
}

Status insert_tokens(PGconn* source, PGconn* tenant) {
  for (std::string last_token;;) {
    ASSIGN_OR_RETURN(const QueryResult batch, run_statement(source, kTokenBatchQuery, {last_token}));
    if (PQgetisnull(batch.get(), 0, 0) == 1) return OkStatus();
    // Every snapshot sees an aborted token's row, so it sees two if the token was purged and resolved again.
    RETURN_IF_ERROR(
        run_statement(
            tenant,
            "INSERT INTO baton.tokens SELECT * FROM unnest($1::baton.tokens[]) ON CONFLICT DO NOTHING",
            {PQgetvalue(batch.get(), 0, 0)})
            .status());
    last_token = PQgetvalue(batch.get(), 0, 1);
  }
}

}  // namespace

Status begin_snapshot(PGconn* session, const std::string& snapshot_name, bool is_writable) {
  std::string statements(kBeginSnapshot);
  if (is_writable) statements += "; SET TRANSACTION READ WRITE";
  if (!snapshot_name.empty()) statements += fmt::format("; SET TRANSACTION SNAPSHOT '{}'", snapshot_name);
  return run_statement(session, statements).status();
}

StatusOr<bool> has_generated_function_columns(const SourceDatabase& source_database) {
  ASSIGN_OR_RETURN(
      const std::string result,
      run_query(source_database,
                fmt::format("{} SELECT bool_or(is_user_defined) FROM generated_call", kGeneratedCalls)));
  return result == "t";
}

StatusOr<bool> has_generated_columns(const SourceDatabase& source_database) {
  ASSIGN_OR_RETURN(const std::string first_description, run_query(source_database, kGeneratedColumnsQuery));
  return !first_description.empty();
}

StatusOr<std::vector<ContentDigest>> read_generated_digests(const SourceDatabase& source_database,
                                                            const std::string& snapshot_name) {
  ASSIGN_OR_RETURN(const Session source, open_snapshot_session(source_database, snapshot_name));
  ASSIGN_OR_RETURN(auto digests,
                   make_digest_queries(source.get(), PQserverVersion(source.get()), kGeneratedColumnsQuery));
  for (ContentDigest& digest : digests) {
    ASSIGN_OR_RETURN(digest.digest, run_query(source.get(), digest.query));
  }
  return digests;
}

Status check_generated_columns(const std::string& tenant_url, const std::vector<ContentDigest>& digests) {
  ASSIGN_OR_RETURN(const std::string descriptions, find_differences(tenant_url, digests));
  if (descriptions.empty()) return OkStatus();
  return make_error(
      StatusCode::kFailedPrecondition,
      "the expressions of these generated columns do not give the values that the source has stored: "
      "{}. In the source, compute them again with an UPDATE of their inputs, or keep them with "
      "ALTER TABLE ... DROP EXPRESSION",
      descriptions);
}

StatusOr<std::string> read_table_versions(const SourceDatabase& source_database) {
  return run_query(source_database,
                   fmt::format("{} {} SELECT ARRAY(SELECT version FROM table_version WHERE version NOTNULL)",
                               kGeneratedCalls, kTableVersions));
}

StatusOr<std::vector<ContentDigest>> list_compared_tables(const ImportStream& stream,
                                                          bool includes_all_tables) {
  ASSIGN_OR_RETURN(const std::string table_versions, stream.read_initial_table_versions());
  ASSIGN_OR_RETURN(const Session source, open_deparse_session(stream.source_database));
  // During `cutover --back`, this is the older server.
  ASSIGN_OR_RETURN(const Session subscriber, open_session(stream.tenant_url));
  return make_digest_queries(source.get(),
                             std::min(PQserverVersion(source.get()), PQserverVersion(subscriber.get())),
                             fmt::format("{} {} {}", kGeneratedCalls, kTableVersions, kComparedTablesQuery),
                             {table_versions, stream.slot_name, includes_all_tables ? "true" : "false"});
}

Status copy_sequences(const ImportStream& stream, std::string_view condition) {
  ASSIGN_OR_RETURN(const auto queries,
                   list_values(stream.source_database, fmt::format(kSequenceQuery, condition)));
  if (queries.empty()) return OkStatus();
  ASSIGN_OR_RETURN(const Session source, stream.source_database.open_session());
  ASSIGN_OR_RETURN(const Session subscriber, open_session(stream.tenant_url));
  for (const std::string& query : queries) {
    ASSIGN_OR_RETURN(const std::string statement, run_query(source.get(), query));
    RETURN_IF_ERROR(
        add_context(run_statement(subscriber.get(), statement).status(), "cannot copy the sequences"));
  }
  return OkStatus();
}

StatusOr<bool> has_token_table(const SourceDatabase& source_database) {
  ASSIGN_OR_RETURN(const std::string name,
                   run_query(source_database, "SELECT extname FROM pg_extension WHERE extname = 'baton'"));
  return !name.empty();
}

Status check_tokens_are_readable(const SourceDatabase& source_database) {
  ASSIGN_OR_RETURN(const bool has_tokens, has_token_table(source_database));
  if (!has_tokens) return OkStatus();
  ASSIGN_OR_RETURN(
      const std::string role_name,
      run_query(source_database,
                "SELECT quote_ident(current_user) WHERE NOT has_table_privilege('baton.tokens', 'SELECT') "
                "AND pg_relation_size('baton.tokens') > 0"));
  if (!role_name.empty()) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "the role {0} of --from cannot read the source's transaction tokens, without which a retried "
        "transaction would commit twice: use the URL of `tenant url --admin`, or run "
        "GRANT SELECT ON baton.tokens TO {0} in the source",
        role_name);
  }
  return OkStatus();
}

Status copy_tokens(const SourceDatabase& source_database, const std::string& snapshot_name,
                   const std::string& tenant_url) {
  ASSIGN_OR_RETURN(const Session source, open_snapshot_session(source_database, snapshot_name));
  ASSIGN_OR_RETURN(const Session tenant, open_deparse_session(tenant_url));
  RETURN_IF_ERROR(run_statement(tenant.get(), "BEGIN; TRUNCATE baton.tokens").status());
  // This needs no privilege on the table, so any role can import a database that has never had a token.
  ASSIGN_OR_RETURN(const std::string size_bytes,
                   run_query(source.get(), "SELECT pg_relation_size('baton.tokens')"));
  if (size_bytes != "0") {
    RETURN_IF_ERROR(add_context(insert_tokens(source.get(), tenant.get()), "cannot copy baton.tokens"));
  }
  return run_statement(tenant.get(), "COMMIT").status();
}

StatusOr<bool> mark_missing_tokens(const ImportStream& stream) {
  ASSIGN_OR_RETURN(const bool has_table, has_token_table(stream.source_database));
  if (!has_table) return false;
  ASSIGN_OR_RETURN(const std::string has_tokens,
                   run_query(stream.source_database, "SELECT EXISTS (TABLE baton.tokens)"));
  if (has_tokens != "t") return false;
  const SourceDatabase subscriber(stream.tenant_url);
  const std::string name = stream.slot_name + kTokenMarkSuffix;
  RETURN_IF_ERROR(run_without_triggers(
      subscriber, fmt::format("DROP PUBLICATION IF EXISTS {0}; CREATE PUBLICATION {0}", name)));
  return true;
}

Status copy_missing_token_marks(const SourceDatabase& source_database, const std::string& tenant_url) {
  ASSIGN_OR_RETURN(const auto names,
                   list_values(source_database, "SELECT pubname FROM pg_publication WHERE pubname ~ $1",
                               {fmt::format("^{}_.*{}$", kImportSubscription, kTokenMarkSuffix)}));
  for (const std::string& name : names) {
    RETURN_IF_ERROR(run_query(tenant_url,
                              "INSERT INTO baton.tokens (token, is_committed, resolved_at) "
                              "VALUES (chr(2) || $1, false, 'infinity') ON CONFLICT DO NOTHING",
                              {name})
                        .status());
  }
  return OkStatus();
}

}  // namespace baton::importer
