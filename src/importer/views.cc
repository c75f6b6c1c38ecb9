#include "importer/views.h"

#include <regex>

#include "importer/extensions.h"
#include "importer/stream.h"

namespace baton::importer {
namespace {

constexpr const char* kViewsQuery =
    "SELECT ARRAY(SELECT oid::regclass FROM pg_class WHERE relkind = 'm' AND relispopulated = $1)";

/// Defines `input`, the recorded dependencies of an array of materialized views. Views can form a cycle.
constexpr std::string_view kInputClause = R"(
  WITH RECURSIVE input(view_id, catalog, id, depth) AS (
    SELECT id, 'pg_class'::regclass::oid, id::oid, 0 FROM unnest($1::regclass[]) AS id
    UNION SELECT view_id, refclassid, refobjid, depth + 1 FROM input, LATERAL (
        SELECT tableoid, oid FROM pg_rewrite WHERE catalog = 'pg_class'::regclass AND ev_class = id AND ev_type = '1'
        UNION ALL SELECT catalog, id WHERE catalog IN ('pg_proc'::regclass, 'pg_operator'::regclass)
      ) AS body(body_catalog, body_id) JOIN pg_depend ON (classid, objid) = (body_catalog, body_id)
      WHERE (refclassid, refobjid) <> (catalog, id) AND depth < 1000))";

/// Follows kInputClause on the source.
constexpr const char* kUnpopulatedInputQuery = R"(
  SELECT coalesce(min(format('%s reads %s', view_id, id::regclass)), '') FROM input
    JOIN pg_class c ON (c.tableoid, c.oid) = (catalog, id) WHERE NOT relispopulated)";

/// Follows kInputClause on the tenant.
/// Returns statements that set `views`, in which each follows its recorded dependencies, and `opaque_views`,
/// which call a function whose body is a string and has no recorded dependencies.
constexpr const char* kRefreshOrderQuery = R"(,
  view AS (
    SELECT view_id, max(depth) AS depth, count(lanname) > 0 AS is_opaque FROM input
      LEFT JOIN pg_proc p ON (p.tableoid, p.oid) = (catalog, id) AND to_jsonb(p) ->> 'prosqlbody' IS NULL
      LEFT JOIN pg_language l ON prolang = l.oid AND lanname NOT IN ('c', 'internal')
    GROUP BY view_id)
  SELECT format('SET baton_import.views = %L; SET baton_import.opaque_views = %L',
                ARRAY(SELECT view_id FROM view ORDER BY is_opaque, depth, view_id),
                ARRAY(SELECT view_id FROM view WHERE is_opaque ORDER BY depth, view_id)))";

/// All views are emptied first, so that a refresh which reads an outdated one fails and can be repeated
/// later. Here and in kConvergeStatement, each refresh commits, because all their locks might not fit the
/// lock table.
constexpr const char* kRefreshStatement = R"(
  DO $$ DECLARE
    pending_ids regclass[] = current_setting('baton_import.views'); view_id regclass; failure_count int = 0;
  BEGIN
    FOREACH view_id IN ARRAY pending_ids LOOP
      EXECUTE format('REFRESH MATERIALIZED VIEW %s WITH NO DATA', view_id);
      COMMIT;
    END LOOP;
    WHILE cardinality(pending_ids) > 0 LOOP
      view_id = pending_ids[1];
      pending_ids = pending_ids[2:];
      BEGIN
        EXECUTE format('REFRESH MATERIALIZED VIEW %s', view_id);
        failure_count = 0;
      EXCEPTION WHEN OTHERS THEN
        failure_count = failure_count + 1;
        pending_ids = pending_ids || view_id;
        IF failure_count >= cardinality(pending_ids) THEN RAISE; END IF;
      END;
      COMMIT;
    END LOOP;
  END $$)";

/// A function can catch the error of an empty view, so the opaque views are refreshed until their digests are
/// stable. Each pass corrects at least one more. With a volatile function, which changes a view in every
/// pass, the number of views therefore bounds the passes.
constexpr const char* kConvergeStatement = R"(
  DO $$ DECLARE
    opaque_ids regclass[] = current_setting('baton_import.opaque_views');
    digest_query text = 'SELECT sum(hashtextextended(ROW(v.*)::text COLLATE "C", 0)) FROM %s AS v';
    view_id regclass; changed_ids regclass[]; old_digest numeric; new_digest numeric;
  BEGIN
    FOR pass_number IN 1 .. cardinality(opaque_ids) LOOP
      changed_ids = '{}';
      FOREACH view_id IN ARRAY opaque_ids LOOP
        EXECUTE format(digest_query, view_id) INTO old_digest;
        EXECUTE format('REFRESH MATERIALIZED VIEW %s', view_id);
        EXECUTE format(digest_query, view_id) INTO new_digest;
        IF new_digest IS DISTINCT FROM old_digest THEN changed_ids = changed_ids || view_id; END IF;
        COMMIT;
      END LOOP;
      EXIT WHEN changed_ids = '{}';
    END LOOP;
  END $$)";

/// Follows kInputClause on the source. Returns each view's name, owner and query, and whether it can depend
/// neither on another materialized view, which the tenant refreshes first, nor on an extension, which can
/// have another version there. The body of a function records no dependencies.
constexpr const char* kDefinitionsQuery = R"(
  SELECT v.oid::regclass, relowner::regrole, pg_get_viewdef(v.oid),
    NOT EXISTS (SELECT FROM pg_extension WHERE extname NOT IN ('plpgsql', 'baton'))
    AND (cardinality($1::regclass[]) = 1 OR NOT EXISTS (
      SELECT FROM input LEFT JOIN pg_class c ON (c.tableoid, c.oid) = (catalog, id)
      WHERE view_id = v.oid AND (c.relkind = 'm' AND id <> v.oid OR catalog = 'pg_proc'::regclass)))
  FROM pg_class v WHERE v.oid = ANY ($1::regclass[]) ORDER BY relpages)";

/// The view's owner creates this function. As in a refresh, its query then has that role, which it cannot
/// reset, and an empty search_path. The result is an error that the refresh in the tenant would raise too:
/// a missing relation, function or schema, an unpopulated input, or a data error.
constexpr const char* kCreateEvaluation = R"(
  CREATE FUNCTION pg_temp.evaluate_view(query text, is_independent bool) RETURNS text LANGUAGE plpgsql
  SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$ BEGIN
    EXECUTE 'EXPLAIN (ANALYZE, TIMING OFF) ' || query;
    RETURN '';
  EXCEPTION WHEN OTHERS THEN
    IF is_independent AND (SQLSTATE ~ '^(42P01|42883|3F000|21|22)' OR SQLSTATE = '55000' AND SQLERRM ~ 'not been populated') THEN
      RETURN SQLERRM;
    END IF;
    RAISE;
  END $$)";

/// These limit the load on the source.
constexpr Duration kViewEvaluationTimeout = 10s;
constexpr Duration kTotalEvaluationTimeout = 30s;

constexpr const char* kQualifiedNamesHint =
    "since PostgreSQL 17, the functions of a materialized view need qualified names or SET search_path";

/// A function can raise a similar error of its own for a missing row.
bool names_missing_object(const Status& status) {
  return std::regex_search(
      std::string(status.message()),
      std::regex(R"(: ((relation|type|collation|text search \w+) ".*|function .*\)|operator) )"
                 "does not exist"));
}

/// Returns the result of kCreateEvaluation for `row` of kDefinitionsQuery. Leaves `session` in a transaction.
StatusOr<std::string> evaluate_view(PGconn* session, const PGresult* views, int row) {
  RETURN_IF_ERROR(
      run_statement(
          session,
          fmt::format("BEGIN READ WRITE; SET LOCAL statement_timeout = {}; SET LOCAL ROLE {}; {}; "
                      "SET TRANSACTION READ ONLY",
                      to_milliseconds(kViewEvaluationTimeout), PQgetvalue(views, row, 1), kCreateEvaluation))
          .status());
  return run_query(session, "SELECT pg_temp.evaluate_view($1, $2)",
                   {PQgetvalue(views, row, 2), PQgetvalue(views, row, 3)});
}

/// During `cutover --back`, `url` is that of --from, with the application's timeouts and event triggers.
StatusOr<Session> open_refresh_session(const std::string& url) {
  ASSIGN_OR_RETURN(Session session, open_session(url));
  RETURN_IF_ERROR(run_statement(session.get(), std::string(kNoTimeoutsQuery)).status());
  RETURN_IF_ERROR(disable_event_triggers(session.get()));
  return session;
}

}  // namespace

StatusOr<std::string> read_populated_views(const SourceDatabase& source_database) {
  ASSIGN_OR_RETURN(std::string view_names, run_query(source_database, kViewsQuery, {"true"}));
  ASSIGN_OR_RETURN(
      const std::string dependency,
      run_query(source_database, std::string(kInputClause) + kUnpopulatedInputQuery, {view_names}));
  if (dependency.empty()) return view_names;
  return make_error(StatusCode::kFailedPrecondition,
                    "the materialized view {}, which is not populated; refresh the latter in the source, or "
                    "the former WITH NO DATA",
                    dependency);
}

Status clear_unpopulated_views(const SourceDatabase& source_database, const std::string& tenant_url) {
  ASSIGN_OR_RETURN(const std::string view_names, run_query(source_database, kViewsQuery, {"false"}));
  if (view_names == "{}") return OkStatus();
  ASSIGN_OR_RETURN(const Session tenant, open_refresh_session(tenant_url));
  ASSIGN_OR_RETURN(const QueryResult statements, run_statement(tenant.get(), R"(
    SELECT format('REFRESH MATERIALIZED VIEW %s WITH NO DATA', oid::regclass)
    FROM unnest($1::text[]) AS name JOIN pg_class ON oid = to_regclass(name) WHERE relispopulated)",
                                                               {view_names}));
  for (int row = 0; row < PQntuples(statements.get()); ++row)
    RETURN_IF_ERROR(run_statement(tenant.get(), PQgetvalue(statements.get(), row, 0)).status());
  return OkStatus();
}

Status refresh_materialized_views(const std::string& tenant_url, const SourceSettings& settings,
                                  const std::string& view_names) {
  if (view_names == "{}") return OkStatus();
  ASSIGN_OR_RETURN(const Session session, open_refresh_session(tenant_url));
  RETURN_IF_ERROR(settings.apply_to_session(session.get()));
  ASSIGN_OR_RETURN(const std::string memory, find_index_build_memory(SourceDatabase(tenant_url), tenant_url));
  if (!memory.empty())
    RETURN_IF_ERROR(run_statement(session.get(), "SET maintenance_work_mem = " + memory).status());
  ASSIGN_OR_RETURN(const std::string order,
                   run_query(session.get(), std::string(kInputClause) + kRefreshOrderQuery, {view_names}));
  for (const char* statement : {order.c_str(), kRefreshStatement, kConvergeStatement}) {
    RETURN_IF_ERROR(add_context(run_statement(session.get(), statement).status(),
                                "cannot refresh the materialized views"));
  }
  return OkStatus();
}

StatusOr<bool> evaluate_views_in_source(const SourceDatabase& source_database, bool has_other_environment) {
  ASSIGN_OR_RETURN(const Session session, open_refresh_session(source_database.get_url()));
  RETURN_IF_ERROR(run_statement(session.get(), "SET search_path = pg_catalog, pg_temp").status());
  ASSIGN_OR_RETURN(const std::string view_names, run_query(session.get(), kViewsQuery, {"true"}));
  if (view_names == "{}") return true;
  ASSIGN_OR_RETURN(const QueryResult views,
                   run_statement(session.get(), std::string(kInputClause) + kDefinitionsQuery, {view_names}));
  const TimePoint deadline = Clock::now() + kTotalEvaluationTimeout;
  bool are_all_evaluated = true;
  for (int row = 0; row < PQntuples(views.get()); ++row) {
    if (Clock::now() >= deadline) return false;
    const StatusOr<std::string> error = evaluate_view(session.get(), views.get(), row);
    if (!run_statement(session.get(), "ROLLBACK").ok()) return false;
    if (error.ok() && error->empty()) continue;
    are_all_evaluated = false;
    if (!error.ok() || has_other_environment) continue;
    const Status status =
        make_error(StatusCode::kFailedPrecondition, "the materialized view {} cannot be refreshed: {}",
                   PQgetvalue(views.get(), row, 0), *error);
    return names_missing_object(status) ? add_context(status, kQualifiedNamesHint) : status;
  }
  return are_all_evaluated;
}

Status try_refresh_without_rows(const SourceDatabase& source_database, const std::string& tenant_url,
                                const SourceSettings& settings) {
  ASSIGN_OR_RETURN(const std::string view_names, read_populated_views(source_database));
  Status status = refresh_materialized_views(tenant_url, settings, view_names);
  if (!absl::IsInvalidArgument(status)) return status;
  if (names_missing_object(status)) return add_context(status, kQualifiedNamesHint);
  ASSIGN_OR_RETURN(const std::string input_name, run_query(source_database, R"(
    SELECT relname FROM pg_class WHERE NOT relispopulated AND strpos($1, format('"%s" has not been populated', relname)) > 0)",
                                                           {std::string(status.message())}));
  return input_name.empty() ? OkStatus() : status;
}

}  // namespace baton::importer
