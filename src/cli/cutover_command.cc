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
/// Each comes after those that it reads. Views can form a cycle.
constexpr const char* kRefreshQuery = R"(
  WITH RECURSIVE input(view_id, id, depth) AS (
    SELECT id, id::oid, 0 FROM unnest($1::regclass[]) AS id
    UNION SELECT view_id, refobjid, depth + 1
      FROM input JOIN pg_rewrite r ON ev_class = id AND ev_type = '1'
        JOIN pg_depend ON (classid, objid, refclassid) = (r.tableoid, r.oid, 'pg_class'::regclass)
      WHERE refobjid <> id AND depth < 1000)
  SELECT string_agg(format('REFRESH MATERIALIZED VIEW %s;', view_id), ' ' ORDER BY depth, view_id)
  FROM (SELECT view_id, max(depth) AS depth FROM input GROUP BY view_id) AS ordered)";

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

StatusOr<ImportStream> find_stream(ClusterClient& cluster, const std::string& name) {
  ASSIGN_OR_RETURN(const auto tenant, cluster.find_tenant(name));
  ImportStream stream;
  ASSIGN_OR_RETURN(stream.tenant_url, make_import_url(cluster, tenant));
  ASSIGN_OR_RETURN(stream.slot_name,
                   run_query(stream.tenant_url, "SELECT subslotname FROM pg_subscription WHERE subname = $1",
                             {kImportSubscription}));
  if (stream.slot_name != make_import_slot_name(TimelineId(tenant.timeline()))) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "tenant {} follows no source: it is not from \"tenant import --follow\", or is cut over", name);
  }
  return stream;
}

Status refresh_materialized_views(const ImportStream& stream) {
  ASSIGN_OR_RETURN(
      const std::string names,
      run_query(stream.source_url,
                "SELECT ARRAY(SELECT oid::regclass FROM pg_class WHERE relkind = 'm' AND relispopulated)"));
  ASSIGN_OR_RETURN(const std::string statements, run_query(stream.tenant_url, kRefreshQuery, {names}));
  ASSIGN_OR_RETURN(const std::string url, make_refresh_url(stream.tenant_url, stream.source_url));
  return add_context(run_query(url, statements).status(), "cannot refresh the materialized views");
}

Status copy_final_state(const ImportStream& stream, const WriteBlock& block, TimePoint deadline) {
  RETURN_IF_ERROR(block.begin(deadline));
  RETURN_IF_ERROR(check_no_subscriptions(stream.source_url));
  RETURN_IF_ERROR(stream.wait_for_commits(deadline));
  RETURN_IF_ERROR(check_schema(stream));
  RETURN_IF_ERROR(refresh_materialized_views(stream));
  ASSIGN_OR_RETURN(const std::string query, run_query(stream.source_url, kSequenceQuery));
  ASSIGN_OR_RETURN(const std::string statement, run_query(stream.source_url, query));
  return add_context(run_query(stream.tenant_url, statement).status(), "cannot copy the sequences");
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
  ASSIGN_OR_RETURN(ImportStream stream, find_stream(cluster, options.name));
  stream.source_url = options.source_url;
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
  Status status = run_interruptibly([&] { return copy_final_state(stream, block, start_time + timeout); });
  if (status.ok()) status = block.commit();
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
  status = block.remove_record();
  status.Update(stream.drop_slot());
  fmt::print(stderr, "tenant {} has all data, {} ms after writes stopped: point the clients at it\n",
             options.name, to_milliseconds(pause));
  return add_context(status,
                     fmt::format("cannot drop the source's slot and publication {}", stream.slot_name));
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
