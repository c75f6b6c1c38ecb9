#include "cli/import_contents.h"

#include <fmt/ranges.h>

#include "cli/import_schema.h"
#include "cli/tenant_access.h"

namespace baton::cli {
namespace {

/// Returns rows of a description, a table and a list of columns, as does kRewrittenTablesQuery.
constexpr std::string_view kGeneratedColumnsQuery = R"(
  SELECT pg_describe_object(c.tableoid, c.oid, attnum), c.oid::regclass, quote_ident(attname)
  FROM pg_attrdef JOIN pg_class c ON adrelid = c.oid JOIN pg_attribute a ON (attrelid, attnum) = (adrelid, adnum)
  WHERE relkind = 'r' AND relpersistence <> 't' AND to_jsonb(a) ->> 'attgenerated' = 's'
    AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (c.tableoid, c.oid, 'e'))
    AND EXISTS (
      SELECT FROM regexp_matches(adbin::text, ':(?:op)?funcid ([0-9]+)', 'g') AS match
      WHERE (match)[1]::oid >= 16384 AND NOT EXISTS (
        SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_proc'::regclass, (match)[1]::oid, 'e'))))";

/// A statement that changes rows without a replicated record also changes its table's file, name or columns.
constexpr std::string_view kTableVersions = R"(
  WITH table_version(id, version) AS (
    SELECT c.oid, concat_ws(' ', relfilenode, left(md5(concat_ws(' ', nspname, relname, ARRAY(
      SELECT concat(attnum, ' ', attname) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum))), 16))
    FROM pg_class c JOIN pg_namespace n ON relnamespace = n.oid
    WHERE relkind = 'r' AND relpersistence <> 't' AND c.oid >= 16384))";

/// $1 is the result of read_table_versions, and $2 the publication.
constexpr std::string_view kRewrittenTablesQuery = R"(
  SELECT format('table %s', id::regclass), id::regclass, (
    SELECT string_agg(quote_ident(attname), ', ') FROM pg_attribute a
    WHERE attrelid = id AND attnum > 0 AND NOT attisdropped AND coalesce(to_jsonb(a) ->> 'attgenerated', '') = '')
  FROM table_version
  WHERE version NOT IN (SELECT unnest($1::text[]))
    AND id IN (SELECT format('%I.%I', schemaname, tablename)::regclass FROM pg_publication_tables WHERE pubname = $2))";

/// The two databases can have different encodings. PostgreSQL 12 changed the text of exact floating-point
/// values.
constexpr std::string_view kDigestQuery = R"(
  SET extra_float_digits = {};
  SELECT concat(count(*), ' ', sum(('x' || left(md5(convert_to(ROW({})::text,
    CASE getdatabaseencoding() WHEN 'SQL_ASCII' THEN 'SQL_ASCII' ELSE 'UTF8' END)), 15))::bit(60)::bigint))
  FROM ONLY {})";
constexpr int kExactFloatsVersion = 120000;

StatusOr<Session> open_digest_session(const std::string& url) {
  ASSIGN_OR_RETURN(Session session, open_session(url, kDumpApplicationName));
  RETURN_IF_ERROR(
      run_statement(session.get(), fmt::format("{} {}", kDeparseSettings, kNoTimeoutsQuery)).status());
  return session;
}

StatusOr<std::vector<ContentDigest>> read_digests(PGconn* source, const std::string& columns_query,
                                                  const std::vector<std::string>& parameters = {}) {
  ASSIGN_OR_RETURN(const QueryResult rows, run_statement(source, columns_query, parameters));
  const int extra_float_digits = PQserverVersion(source) >= kExactFloatsVersion ? 3 : 0;
  std::vector<ContentDigest> digests;
  for (int row = 0; row < PQntuples(rows.get()); ++row) {
    ContentDigest& digest = digests.emplace_back();
    digest.description = PQgetvalue(rows.get(), row, 0);
    std::erase(digest.description, '"');
    digest.query = fmt::format(kDigestQuery, extra_float_digits, PQgetvalue(rows.get(), row, 2),
                               PQgetvalue(rows.get(), row, 1));
    ASSIGN_OR_RETURN(digest.digest, run_query(source, digest.query));
  }
  return digests;
}

/// Returns the descriptions of the digests that differ in the tenant, separated by commas.
StatusOr<std::string> find_differences(const std::string& tenant_url,
                                       const std::vector<ContentDigest>& digests) {
  if (digests.empty()) return "";
  ASSIGN_OR_RETURN(const Session tenant, open_digest_session(tenant_url));
  std::vector<std::string> descriptions;
  for (const ContentDigest& expected : digests) {
    ASSIGN_OR_RETURN(const std::string digest, run_query(tenant.get(), expected.query));
    if (digest != expected.digest) descriptions.push_back(expected.description);
  }
  return fmt::to_string(fmt::join(descriptions, ", "));
}

}  // namespace

StatusOr<bool> has_generated_function_columns(const std::string& source_url) {
  ASSIGN_OR_RETURN(const std::string first_description,
                   run_query(source_url, std::string(kGeneratedColumnsQuery)));
  return !first_description.empty();
}

StatusOr<std::vector<ContentDigest>> read_generated_digests(const std::string& source_url,
                                                            const std::string& snapshot_name) {
  ASSIGN_OR_RETURN(const Session source, open_digest_session(source_url));
  RETURN_IF_ERROR(run_statement(source.get(), fmt::format("{}; SET TRANSACTION SNAPSHOT '{}'", kBeginSnapshot,
                                                          snapshot_name))
                      .status());
  return read_digests(source.get(), std::string(kGeneratedColumnsQuery));
}

Status check_generated_columns(const std::string& tenant_url, const std::vector<ContentDigest>& digests) {
  ASSIGN_OR_RETURN(const std::string descriptions, find_differences(tenant_url, digests));
  if (descriptions.empty()) return OkStatus();
  return make_error(
      StatusCode::kFailedPrecondition,
      "the functions of these generated columns do not give the values that the source has stored: "
      "{}. In the source, compute them again with an UPDATE of their inputs, or keep them with "
      "ALTER TABLE ... DROP EXPRESSION",
      descriptions);
}

StatusOr<std::string> read_table_versions(const std::string& source_url) {
  return run_query(source_url,
                   fmt::format("{} SELECT ARRAY(SELECT version FROM table_version)", kTableVersions));
}

Status check_rewritten_tables(const ImportStream& stream) {
  ASSIGN_OR_RETURN(const std::string table_versions, stream.read_initial_table_versions());
  ASSIGN_OR_RETURN(const Session source, open_digest_session(stream.source_url));
  ASSIGN_OR_RETURN(const auto digests,
                   read_digests(source.get(), fmt::format("{} {}", kTableVersions, kRewrittenTablesQuery),
                                {table_versions, stream.slot_name}));
  ASSIGN_OR_RETURN(const std::string descriptions, find_differences(stream.tenant_url, digests));
  if (descriptions.empty()) return OkStatus();
  return make_error(
      StatusCode::kFailedPrecondition,
      "a schema change in the source has given these tables other rows than the tenant has: {}. Make "
      "the same change in the tenant, or import the database again",
      descriptions);
}

}  // namespace baton::cli
