#include <thread>

#include "cli/commands.h"
#include "cli/import_cron.h"
#include "cli/import_stream.h"
#include "cli/table.h"
#include "cli/tenant_access.h"

namespace baton::cli {
namespace {

struct CutoverOptions {
  std::string name;
  /// It is not read from the subscription, because a tenant's superuser can change that.
  std::string source_url;
  std::string timeout = "30s";
  bool is_json = false;
  bool is_check_only = false;
};

/// Returns an array of the columns of all tables and sequences, except those of extensions.
constexpr const char* kColumnQuery = R"(
  SELECT coalesce(array_agg(format('%s.%I %s', attrelid::regclass, attname, format_type(atttypid, atttypmod))), '{}')
  FROM pg_attribute JOIN pg_class c ON attrelid = c.oid
  WHERE relkind IN ('r', 'p', 'S') AND relpersistence <> 't' AND c.oid >= 16384 AND attnum > 0 AND NOT attisdropped
    AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (c.tableoid, c.oid, 'e')))";

/// Returns a query for the source, whose result is a statement that reproduces its sequence values.
constexpr const char* kSequenceQuery = R"(
  SELECT format($$SELECT 'DO ' || quote_literal('BEGIN ' || array_to_string(ARRAY[%s]::text[], ' ') || ' END')$$,
    string_agg(format($$(SELECT format('PERFORM setval(%%L, %%s, %%L);', %L, last_value, is_called) FROM %1$s)$$,
                      oid::regclass), ', '))
  FROM pg_class WHERE relkind = 'S' AND relpersistence <> 't')";

/// A session can override default_transaction_read_only, so a superuser also keeps ordinary roles out.
constexpr const char* kBlockWrites = R"(
  DO $$ BEGIN
    EXECUTE format('ALTER DATABASE %I SET default_transaction_read_only = on', current_database());
    IF current_setting('is_superuser')::bool THEN
      EXECUTE format('ALTER DATABASE %I CONNECTION LIMIT 0', current_database());
    END IF;
  END $$)";

/// Returns the statement that undoes a later kBlockWrites.
constexpr const char* kUnblockQuery = R"(
  SELECT 'DO ' || quote_literal(format('BEGIN ALTER DATABASE %I RESET default_transaction_read_only; '
                                       'ALTER DATABASE %1$I CONNECTION LIMIT %s; END', datname, datconnlimit))
  FROM pg_database WHERE datname = current_database())";

StatusOr<ImportStream> find_stream(ClusterClient& cluster, const std::string& name) {
  ASSIGN_OR_RETURN(const auto tenant, cluster.find_tenant(name));
  ImportStream stream;
  ASSIGN_OR_RETURN(stream.tenant_url, make_tenant_url(cluster, tenant, {.is_admin = true}));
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

/// Logical replication omits schema changes.
Status check_schema(const ImportStream& stream) {
  RETURN_IF_ERROR(check_followable(stream.source_url));
  ASSIGN_OR_RETURN(const std::string columns, run_query(stream.source_url, kColumnQuery));
  ASSIGN_OR_RETURN(const std::string missing_columns,
                   run_query(stream.tenant_url,
                             fmt::format("SELECT string_agg(name, ', ') FROM (SELECT unnest($1::text[]) "
                                         "EXCEPT SELECT unnest(({}))) AS missing(name)",
                                         kColumnQuery),
                             {columns}));
  if (!missing_columns.empty()) {
    return make_error(StatusCode::kFailedPrecondition, "the tenant lacks these columns of the source: {}",
                      missing_columns);
  }
  // A subscription ignores the changes to a table that was created after it.
  ASSIGN_OR_RETURN(const std::string tables,
                   run_query(stream.source_url,
                             "SELECT coalesce(array_agg(format('%I.%I', schemaname, tablename)), '{}') "
                             "FROM pg_publication_tables WHERE pubname = $1",
                             {stream.slot_name}));
  ASSIGN_OR_RETURN(
      const std::string missing_tables,
      run_query(stream.tenant_url,
                "SELECT string_agg(name, ', ') FROM unnest($1::text[]) AS name WHERE NOT EXISTS ("
                "SELECT FROM pg_subscription_rel WHERE srrelid = to_regclass(name) AND srsubstate = 'r')",
                {tables}));
  if (missing_tables.empty()) return OkStatus();
  return make_error(StatusCode::kFailedPrecondition,
                    "the tenant does not follow {}: run ALTER SUBSCRIPTION {} REFRESH PUBLICATION in it",
                    missing_tables, kImportSubscription);
}

Status block_writes(const std::string& source_url, TimePoint deadline) {
  RETURN_IF_ERROR(run_query(source_url, kBlockWrites).status());
  ASSIGN_OR_RETURN(const std::string block_time, run_query(source_url, "SELECT extract(epoch FROM now())"));
  // A starting session reads its settings before it appears in pg_stat_activity, so two checks must agree.
  for (int empty_check_count = 0; empty_check_count < 2; std::this_thread::sleep_for(50ms)) {
    ASSIGN_OR_RETURN(const std::string session_count,
                     run_query(source_url,
                               "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity "
                               "WHERE datname = current_database() AND backend_type = 'client backend' "
                               "AND extract(epoch FROM backend_start) < $1 AND pid <> pg_backend_pid()",
                               {block_time}));
    if (session_count != "0" && Clock::now() >= deadline)
      return make_error(StatusCode::kDeadlineExceeded, "{} sessions of the source have not ended",
                        session_count);
    empty_check_count = session_count == "0" ? empty_check_count + 1 : 0;
  }
  ASSIGN_OR_RETURN(const std::string prepared_names,
                   run_query(source_url,
                             "SELECT string_agg(quote_literal(gid), ', ') FROM pg_prepared_xacts "
                             "WHERE database = current_database()"));
  if (prepared_names.empty()) return OkStatus();
  return make_error(StatusCode::kFailedPrecondition, "the source has prepared transactions: {}",
                    prepared_names);
}

Status copy_final_state(const ImportStream& stream, TimePoint deadline) {
  RETURN_IF_ERROR(block_writes(stream.source_url, deadline));
  RETURN_IF_ERROR(stream.wait_for_commits(deadline));
  RETURN_IF_ERROR(check_schema(stream));
  ASSIGN_OR_RETURN(const std::string query, run_query(stream.source_url, kSequenceQuery));
  ASSIGN_OR_RETURN(const std::string statement, run_query(stream.source_url, query));
  return add_context(run_query(stream.tenant_url, statement).status(), "cannot copy the sequences");
}

Status cut_over(ClusterClient& cluster, const CutoverOptions& options) {
  ASSIGN_OR_RETURN(const Duration timeout, parse_duration(options.timeout));
  ASSIGN_OR_RETURN(ImportStream stream, find_stream(cluster, options.name));
  stream.source_url = options.source_url;
  // Without this role, pg_stat_activity hides the sessions that block_writes must end.
  ASSIGN_OR_RETURN(const std::string sees_sessions,
                   run_query(stream.source_url, "SELECT pg_has_role('pg_read_all_stats', 'USAGE')"));
  if (sees_sessions != "t")
    return absl::FailedPreconditionError("the role of --from needs pg_read_all_stats");
  RETURN_IF_ERROR(check_schema(stream));
  RETURN_IF_ERROR(stream.wait_until_current(Clock::now() + timeout));
  fmt::print(stderr, "tenant {} is current\n", options.name);
  if (options.is_check_only) {
    if (options.is_json) print_json({{"name", options.name}, {"write_pause_ms", nullptr}});
    return OkStatus();
  }

  ASSIGN_OR_RETURN(const std::string unblock_statement, run_query(stream.source_url, kUnblockQuery));
  fmt::print(stderr,
             "stopping writes to the source; this would allow them again:\n  BEGIN READ WRITE; {}; COMMIT\n",
             unblock_statement);
  const TimePoint start_time = Clock::now();
  if (const Status status = copy_final_state(stream, start_time + timeout); !status.ok()) {
    const bool is_unblocked = run_query(stream.source_url, unblock_statement).ok();
    return add_context(status,
                       is_unblocked ? "the source accepts writes again" : "the source is still blocked");
  }
  const Duration pause = Clock::now() - start_time;
  Status status =
      run_query(stream.tenant_url, fmt::format("DROP SUBSCRIPTION {}", kImportSubscription)).status();
  if (status.ok()) status = stream.drop_slot();
  fmt::print(stderr, "tenant {} has all data, {} ms after writes stopped: point the clients at it\n",
             options.name, to_milliseconds(pause));
  if (options.is_json) print_json({{"name", options.name}, {"write_pause_ms", to_milliseconds(pause)}});
  status =
      add_context(status, fmt::format("cannot drop subscription {}, or the source's slot and publication {}",
                                      kImportSubscription, stream.slot_name));
  status.Update(start_cron_jobs(cluster, options.name, options.source_url));
  return status;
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
  add_json_flag(command, options->is_json);
  command->add_flag("--check", options->is_check_only, "Only compare the schemas and show the lag");
}

}  // namespace baton::cli
