#include <thread>

#include "cli/commands.h"
#include "cli/import_schema.h"
#include "cli/import_stream.h"
#include "cli/interruption.h"
#include "cli/tenant_access.h"
#include "cli/write_block.h"

namespace baton::cli {
namespace {

struct CutoverOptions {
  std::string name;
  /// It is not read from the subscription, because a tenant's superuser can change that.
  std::string source_url;
  std::string timeout = "30s";
  bool is_check_only = false;
};

/// Returns a query for the source, whose result is a statement that reproduces its sequence values.
constexpr const char* kSequenceQuery = R"(
  SELECT format($$SELECT 'DO ' || quote_literal('BEGIN ' || array_to_string(ARRAY[%s]::text[], ' ') || ' END')$$,
    string_agg(format($$(SELECT format('PERFORM setval(%%L, %%s, %%L);', %L, last_value, is_called) FROM %1$s)$$,
                      oid::regclass), ', '))
  FROM pg_class WHERE relkind = 'S' AND relpersistence <> 't')";

/// Runs on the tenant with the source's populated materialized views, whose refreshes a subscription omits.
/// Returns statements that set `views`, in which each follows its recorded dependencies, and `opaque_views`,
/// which call a function whose body is a string and has no recorded dependencies. Views can form a cycle.
constexpr const char* kRefreshOrderQuery = R"(
  WITH RECURSIVE input(view_id, catalog, id, depth) AS (
    SELECT id, 'pg_class'::regclass::oid, id::oid, 0 FROM unnest($1::regclass[]) AS id
    UNION SELECT view_id, refclassid, refobjid, depth + 1 FROM input, LATERAL (
        SELECT tableoid, oid FROM pg_rewrite WHERE catalog = 'pg_class'::regclass AND ev_class = id AND ev_type = '1'
        UNION ALL SELECT catalog, id WHERE catalog IN ('pg_proc'::regclass, 'pg_operator'::regclass)
      ) AS body(body_catalog, body_id) JOIN pg_depend ON (classid, objid) = (body_catalog, body_id)
      WHERE (refclassid, refobjid) <> (catalog, id) AND depth < 1000),
  view AS (
    SELECT view_id, max(depth) AS depth, count(lanname) > 0 AS is_opaque FROM input
      LEFT JOIN pg_proc p ON (p.tableoid, p.oid) = (catalog, id) AND prosqlbody IS NULL
      LEFT JOIN pg_language l ON prolang = l.oid AND lanname NOT IN ('c', 'internal')
    GROUP BY view_id)
  SELECT format('SET baton_import.views = %L; SET baton_import.opaque_views = %L',
                ARRAY(SELECT view_id FROM view ORDER BY is_opaque, depth, view_id),
                ARRAY(SELECT view_id FROM view WHERE is_opaque ORDER BY depth, view_id)))";

/// All views are emptied first, so that a refresh which reads an outdated one fails and can be repeated
/// later.
///
/// A function can catch that error, so the opaque views are then refreshed until their digests are stable.
/// Each pass corrects at least one more. If two passes change the same views, a volatile function is the
/// cause.
constexpr std::string_view kRefreshBlock = R"(
  DECLARE
    pending_ids regclass[] = current_setting('baton_import.views');
    opaque_ids regclass[] = current_setting('baton_import.opaque_views');
    digest_query text = 'SELECT sum(hashtextextended(ROW(v.*)::text COLLATE "C", 0)) FROM %s AS v';
    view_id regclass; failure_count int = 0;
    changed_ids regclass[]; previous_changed_ids regclass[]; old_digest numeric; new_digest numeric;
  BEGIN
    FOREACH view_id IN ARRAY pending_ids LOOP
      EXECUTE format('REFRESH MATERIALIZED VIEW %s WITH NO DATA', view_id);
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
    END LOOP;
    FOR pass_number IN 2 .. cardinality(opaque_ids) LOOP
      changed_ids = '{}';
      FOREACH view_id IN ARRAY opaque_ids LOOP
        EXECUTE format(digest_query, view_id) INTO old_digest;
        EXECUTE format('REFRESH MATERIALIZED VIEW %s', view_id);
        EXECUTE format(digest_query, view_id) INTO new_digest;
        IF new_digest IS DISTINCT FROM old_digest THEN changed_ids = changed_ids || view_id; END IF;
      END LOOP;
      EXIT WHEN changed_ids = '{}' OR changed_ids = previous_changed_ids;
      previous_changed_ids = changed_ids;
    END LOOP;
  END)";

/// Without its slot, the subscription is dropped in the same transaction, and without a connection.
constexpr std::string_view kDropSubscription = R"(
  DO $$ BEGIN IF EXISTS (SELECT FROM pg_subscription WHERE subname = '{0}') THEN
    ALTER SUBSCRIPTION {0} DISABLE; ALTER SUBSCRIPTION {0} SET (slot_name = NONE); DROP SUBSCRIPTION {0};
  END IF; END $$)";

/// An apply worker ignores default_transaction_read_only and CONNECTION LIMIT.
Status check_no_subscriptions(const std::string& source_url) {
  ASSIGN_OR_RETURN(
      const std::string names,
      run_query(source_url,
                "SELECT string_agg(quote_ident(subname), ', ') FROM pg_subscription JOIN "
                "pg_database d ON subdbid = d.oid WHERE subenabled AND datname = current_database()"));
  if (names.empty()) return OkStatus();
  return make_error(StatusCode::kFailedPrecondition,
                    "these subscriptions would still write to the source, so disable them: {}", names);
}

/// A repeated cutover runs this again.
Status clean_up_source(const ImportStream& stream, const WriteBlock& block) {
  RETURN_IF_ERROR(add_context(
      stream.drop_slot(), fmt::format("cannot drop the source's slot and publication {}", stream.slot_name)));
  return block.remove_record();
}

/// For a tenant without the subscription. Succeeds only if an earlier cutover has dropped that, and the
/// source is still blocked.
Status finish_killed_cutover(const ImportStream& stream, const CutoverOptions& options) {
  const WriteBlock block(stream.source_url);
  ASSIGN_OR_RETURN(const bool is_committed, block.is_committed(stream.slot_name));
  if (!is_committed) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "tenant {} follows no source: it is not from \"tenant import --follow\", or is cut over",
        options.name);
  }
  fmt::print(stderr, "tenant {} has all data as of its earlier cutover: point the clients at it\n",
             options.name);
  return options.is_check_only ? OkStatus() : clean_up_source(stream, block);
}

Status refresh_materialized_views(const ImportStream& stream) {
  ASSIGN_OR_RETURN(
      const std::string names,
      run_query(stream.source_url,
                "SELECT ARRAY(SELECT oid::regclass FROM pg_class WHERE relkind = 'm' AND relispopulated)"));
  ASSIGN_OR_RETURN(const std::string settings, run_query(stream.tenant_url, kRefreshOrderQuery, {names}));
  ASSIGN_OR_RETURN(const std::string url, make_refresh_url(stream.tenant_url, stream.source_url));
  const std::string statements = fmt::format("{}; DO $${}$$", settings, kRefreshBlock);
  return add_context(run_query(url, statements).status(), "cannot refresh the materialized views");
}

/// Fails if the source has changed a row since the tenant applied the commit at `expected_lsn`.
Status check_no_later_commits(const ImportStream& stream, const std::string& expected_lsn,
                              TimePoint deadline) {
  RETURN_IF_ERROR(stream.wait_for_commits(deadline));
  ASSIGN_OR_RETURN(const std::string applied_lsn, stream.read_applied_lsn());
  if (applied_lsn == expected_lsn) return OkStatus();
  return make_error(
      StatusCode::kFailedPrecondition,
      "the source still commits changes, most recently at LSN {}: stop the superuser session or "
      "background worker that writes to it, unless another cutover has reopened it",
      applied_lsn);
}

Status copy_final_state(const ImportStream& stream, const WriteBlock& block, Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  RETURN_IF_ERROR(block.begin(deadline));
  RETURN_IF_ERROR(check_no_subscriptions(stream.source_url));
  RETURN_IF_ERROR(stream.wait_for_commits(deadline));
  ASSIGN_OR_RETURN(const std::string applied_lsn, stream.read_applied_lsn());
  RETURN_IF_ERROR(check_schema(stream));
  RETURN_IF_ERROR(refresh_materialized_views(stream));
  ASSIGN_OR_RETURN(const std::string query, run_query(stream.source_url, kSequenceQuery));
  ASSIGN_OR_RETURN(const std::string statement, run_query(stream.source_url, query));
  RETURN_IF_ERROR(add_context(run_query(stream.tenant_url, statement).status(), "cannot copy the sequences"));
  return check_no_later_commits(stream, applied_lsn, Clock::now() + timeout);
}

/// Repeats the statement, because a swap of the tenant can interrupt it.
Status drop_subscription(const ImportStream& stream, TimePoint deadline) {
  for (;; std::this_thread::sleep_for(100ms)) {
    Status status =
        run_query(stream.tenant_url, fmt::format(kDropSubscription, kImportSubscription)).status();
    if (status.ok() || Clock::now() >= deadline) return status;
  }
}

Status cut_over(ClusterClient& cluster, const CutoverOptions& options) {
  ASSIGN_OR_RETURN(const Duration timeout, parse_duration(options.timeout));
  ASSIGN_OR_RETURN(const auto tenant, cluster.find_tenant(options.name));
  ASSIGN_OR_RETURN(const std::string tenant_url, make_import_url(cluster, tenant));
  const ImportStream stream = {options.source_url, tenant_url,
                               make_import_slot_name(TimelineId(tenant.timeline()))};
  ASSIGN_OR_RETURN(const std::string subscribed_slot_name,
                   run_query(tenant_url, "SELECT subslotname FROM pg_subscription WHERE subname = $1",
                             {kImportSubscription}));
  if (subscribed_slot_name != stream.slot_name) return finish_killed_cutover(stream, options);
  RETURN_IF_ERROR(stream.check_source());
  RETURN_IF_ERROR(check_schema(stream));
  if (!options.is_check_only) RETURN_IF_ERROR(check_no_subscriptions(stream.source_url));
  RETURN_IF_ERROR(stream.wait_until_current(Clock::now() + timeout));
  fmt::print(stderr, "tenant {} is current\n", options.name);
  if (options.is_check_only) return OkStatus();

  const WriteBlock block(stream.source_url);
  ASSIGN_OR_RETURN(const std::string undo_statements, block.read_undo_statements());
  fmt::print(stderr,
             "stopping writes to the source; this would allow them again:\n  BEGIN READ WRITE; {}; COMMIT\n",
             undo_statements);
  const SignalGuard signal_guard;
  const TimePoint start_time = Clock::now();
  Status status = run_interruptibly([&] { return copy_final_state(stream, block, timeout); });
  if (status.ok()) status = block.commit(stream.slot_name);
  if (!status.ok()) {
    const Status undo_status = block.undo();
    return add_context(status, undo_status.ok()
                                   ? "the source has its own settings again"
                                   : fmt::format("the source is still blocked ({})", undo_status));
  }
  // A cutover that is repeated sets the sequences again, so no client may use the tenant before this.
  RETURN_IF_ERROR(add_context(drop_subscription(stream, Clock::now() + timeout),
                              "the source is still blocked; repeat the cutover"));
  const Duration pause = Clock::now() - start_time;
  fmt::print(stderr, "tenant {} has all data, {} ms after writes stopped: point the clients at it\n",
             options.name, to_milliseconds(pause));
  return clean_up_source(stream, block);
}

}  // namespace

void add_cutover_command(CLI::App& tenant, CommandLine& command_line) {
  const auto options = std::make_shared<CutoverOptions>();
  CLI::App* command = command_line.add_cluster_command(
      tenant, "cutover", "Stop writes to the source of an import with --follow, and finish that import",
      [options](ClusterClient& cluster) { return cut_over(cluster, *options); });
  command->add_option("NAME", options->name)->required();
  command->add_option("--from", options->source_url, "The source database")->type_name("URL")->required();
  command->add_option("--timeout", options->timeout, "Limits each wait for the tenant to catch up")
      ->type_name("DURATION")
      ->capture_default_str();
  command->add_flag("--check", options->is_check_only, "Only compare the schemas and show the lag");
}

}  // namespace baton::cli
