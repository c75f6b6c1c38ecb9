#include <fmt/ranges.h>

#include <thread>

#include "cli/commands.h"
#include "cli/tenant_access.h"
#include "importer/checksums.h"
#include "importer/contents.h"
#include "importer/extensions.h"
#include "importer/reverse_stream.h"
#include "importer/schema.h"
#include "importer/stream.h"
#include "importer/views.h"
#include "importer/write_block.h"
#include "importer/write_guards.h"
#include "sql_client/interruption.h"

namespace baton::cli {
namespace {

using namespace importer;

struct CutoverOptions {
  std::string name;
  /// It is not read from the subscription, because a tenant's superuser can change that.
  std::string source_url;
  std::string timeout = "30s";
  bool is_check_only = false;
  bool keeps_source_current = false;
  std::string reverse_connection_options;
  bool returns_to_source = false;
  std::vector<std::string> role_mappings;
};

/// An apply worker ignores default_transaction_read_only and CONNECTION LIMIT.
Status check_no_subscriptions(const SourceDatabase& source_database) {
  ASSIGN_OR_RETURN(
      const std::string names,
      run_query(source_database,
                "SELECT string_agg(quote_ident(subname), ', ') FROM pg_subscription JOIN "
                "pg_database d ON subdbid = d.oid WHERE subenabled AND datname = current_database()"));
  if (names.empty()) return OkStatus();
  return make_error(StatusCode::kFailedPrecondition,
                    "these subscriptions would still write to the source, so disable them: {}", names);
}

/// A repeated cutover runs this again.
Status clean_up_source(const ImportStream& stream, const WriteBlock& block, Duration timeout) {
  const ReverseStream reverse(stream);
  ASSIGN_OR_RETURN(const bool is_reversed, reverse.is_prepared());
  if (is_reversed) RETURN_IF_ERROR(reverse.enable_subscription());
  RETURN_IF_ERROR(add_context(
      stream.drop_slot(), fmt::format("cannot drop the source's slot and publication {}", stream.slot_name)));
  RETURN_IF_ERROR(block.remove_record());
  if (!is_reversed) return OkStatus();
  const std::string& slot_name = reverse.get_stream().slot_name;
  const Status status =
      run_interruptibly([&] { return reverse.get_stream().wait_for_commits(Clock::now() + timeout); });
  if (!status.ok()) {
    return make_error(status.code(),
                      "the cutover is complete, but the source has not caught up on the tenant's slot {}: "
                      "its log has the subscription's errors",
                      slot_name);
  }
  fmt::print(stderr, "the source follows the tenant through the slot and publication {}\n", slot_name);
  return OkStatus();
}

/// For a tenant without the subscription. Succeeds only if an earlier cutover has dropped that, and the
/// source is still blocked.
Status finish_killed_cutover(const ImportStream& stream, const CutoverOptions& options, Duration timeout) {
  const StatusOr<WriteBlock> created_block = WriteBlock::create(stream.source_database);
  RETURN_IF_ERROR(add_context(
      created_block.status(),
      fmt::format(
          "tenant {} follows no source. If its cutover was killed after \"has all data\", only drop the slot "
          "{} from another database of the source's server",
          options.name, stream.slot_name)));
  const WriteBlock& block = *created_block;
  ASSIGN_OR_RETURN(const bool is_committed, block.is_committed(stream.slot_name));
  if (!is_committed) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "tenant {} follows no source: it is not from \"tenant import --follow\", or is cut over",
        options.name);
  }
  // Only --back records a write block in the tenant.
  ASSIGN_OR_RETURN(const std::string has_write_block, run_query(stream.tenant_url, R"(
    SELECT count(*) > 0 FROM pg_db_role_setting JOIN pg_database ON setdatabase = oid, unnest(setconfig) AS setting
    WHERE datname = current_database() AND setrole = 0 AND datconnlimit = 0 AND setting ~ '^baton_import[.]')"));
  if (has_write_block == "t") {
    return make_error(StatusCode::kFailedPrecondition,
                      "tenant {} is closed with CONNECTION LIMIT 0, as --back leaves it. If that command was "
                      "killed, repeat it or run the statements that it printed; otherwise use the source",
                      options.name);
  }
  ASSIGN_OR_RETURN(const bool is_reversed, ReverseStream(stream).is_prepared());
  if (options.keeps_source_current && !is_reversed) {
    return make_error(StatusCode::kFailedPrecondition,
                      "tenant {} is already cut over, and its source does not follow it: --reverse cannot be "
                      "added afterwards, so repeat the command without it",
                      options.name);
  }
  fmt::print(stderr, "tenant {} has all data as of its earlier cutover: point the clients at it\n",
             options.name);
  return options.is_check_only ? OkStatus() : clean_up_source(stream, block, timeout);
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

/// Call it after copy_sequences, because a materialized view can read a sequence.
Status refresh_views(const ImportStream& stream, const SourceSettings& settings) {
  ASSIGN_OR_RETURN(const std::string view_names, read_populated_views(stream.source_database));
  RETURN_IF_ERROR(clear_unpopulated_views(stream.source_database, stream.tenant_url));
  return refresh_materialized_views(stream.tenant_url, settings, view_names);
}

Status copy_final_state(const ImportStream& stream, const WriteBlock& block, SchemaComparison& comparison,
                        const RoleMap& role_map, const SourceSettings& settings, bool compares_all_tables,
                        Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  RETURN_IF_ERROR(block.begin(deadline));
  RETURN_IF_ERROR(check_no_subscriptions(stream.source_database));
  RETURN_IF_ERROR(stream.wait_for_commits(deadline));
  ASSIGN_OR_RETURN(const std::string applied_lsn, stream.read_applied_lsn());
  RETURN_IF_ERROR(comparison.check_schemas());
  ASSIGN_OR_RETURN(const auto tables, list_compared_tables(stream, compares_all_tables));
  RETURN_IF_ERROR(compare_idle_tables(stream, role_map, tables));
  ASSIGN_OR_RETURN(const auto table_names,
                   list_unpublished_extension_tables(stream.source_database, stream.slot_name));
  RETURN_IF_ERROR(copy_extension_tables(stream.source_database, stream.tenant_url, table_names));
  RETURN_IF_ERROR(copy_predefined_projections(stream.source_database, stream.tenant_url));
  ASSIGN_OR_RETURN(const bool has_tokens, has_token_table(stream.source_database));
  if (has_tokens)
    RETURN_IF_ERROR(copy_tokens(stream.source_database, /*snapshot_name=*/"", stream.tenant_url));
  RETURN_IF_ERROR(copy_missing_token_marks(stream.source_database, stream.tenant_url));
  RETURN_IF_ERROR(copy_sequences(stream, "true"));
  RETURN_IF_ERROR(adapt_jobs(stream.source_database, stream.tenant_url, role_map));
  RETURN_IF_ERROR(refresh_views(stream, settings));
  RETURN_IF_ERROR(block.exclude_superusers(Clock::now() + timeout));
  return check_no_later_commits(stream, applied_lsn, Clock::now() + timeout);
}

/// Repeats the statement, because a swap of the tenant can interrupt it.
Status drop_subscription(const ImportStream& stream, TimePoint deadline) {
  for (;; std::this_thread::sleep_for(100ms)) {
    Status status =
        run_query(stream.tenant_url, make_drop_subscription_statement(kImportSubscription)).status();
    if (status.ok() || Clock::now() >= deadline) return status;
  }
}

/// The guards of an open database refuse nothing, so a failure is no error.
void remove_write_guards(const SourceDatabase& database) {
  if (const Status status = drop_write_guards(database); !status.ok()) {
    fmt::print(stderr, "note: DROP SCHEMA {} CASCADE removes the remaining triggers of the cutover ({})\n",
               kWriteGuardSchema, status);
  }
}

/// Runs `copy_state`, which begins `block` in the source of `stream`. Commits the block if that succeeds, and
/// undoes it otherwise.
Status run_in_write_block(const WriteBlock& block, std::string_view database_name, const ImportStream& stream,
                          const std::function<Status()>& copy_state) {
  fmt::print(stderr,
             "stopping writes to {}; in any database of its server, this would allow them again:\n"
             "  BEGIN READ WRITE; {}; COMMIT\n",
             database_name, block.get_undo_statements());
  Status status = run_interruptibly(copy_state);
  if (status.ok()) status = block.commit(stream.slot_name);
  if (status.ok()) return status;
  const Status undo_status = block.undo();
  // The guards of another tenant's cutover last as long as its block.
  if (undo_status.ok() && !block.has_committed_cutover().value_or(false))
    remove_write_guards(stream.source_database);
  return add_context(status, undo_status.ok()
                                 ? fmt::format("{} has its own settings again", database_name)
                                 : fmt::format("{} is still blocked ({})", database_name, undo_status));
}

/// Fails if the tenant has another database, unless that is a built-in one without user data.
Status check_no_other_databases(const SourceDatabase& tenant_database, const std::string& tenant_name) {
  constexpr std::string_view kNamesQuery =
      "SELECT quote_ident(datname) FROM pg_database WHERE datname <> current_database() AND {}";
  constexpr std::string_view kIsBuiltIn = "datname IN ('postgres', 'template0', 'template1')";
  ASSIGN_OR_RETURN(auto names,
                   list_values(tenant_database, fmt::format(kNamesQuery, fmt::format("NOT {}", kIsBuiltIn))));
  ASSIGN_OR_RETURN(
      const auto built_in_names,
      list_values(tenant_database, fmt::format(kNamesQuery, fmt::format("datallowconn AND {}", kIsBuiltIn))));
  for (const std::string& name : built_in_names) {
    ASSIGN_OR_RETURN(const std::string has_data,
                     run_query(make_database_url(tenant_database.get_url(), tenant_name, name),
                               fmt::format(R"(
      SELECT EXISTS (TABLE pg_largeobject_metadata) OR EXISTS (
        SELECT FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'm', 'S') AND relpersistence <> 't' AND {}
          AND relnamespace::regnamespace::text <> 'baton_agent'))",
                                           kIsNoExtensionMember)));
    if (has_data == "t") names.push_back(name);
  }
  if (names.empty()) return OkStatus();
  return make_error(
      StatusCode::kFailedPrecondition,
      "no subscription copies these databases of the tenant: {}. Move them with pg_dump, and drop "
      "them in the tenant, or only the objects of a built-in one",
      fmt::join(names, ", "));
}

/// Fails unless the role of --from has the privileges that copy_state_back needs in the source.
Status check_return_privileges(const ImportStream& import_stream) {
  ASSIGN_OR_RETURN(const std::string view_names,
                   read_populated_views(SourceDatabase(import_stream.tenant_url)));
  ASSIGN_OR_RETURN(const auto privileges, list_values(import_stream.source_database,
                                                      fmt::format(R"(
    SELECT DISTINCT privilege FROM (
        SELECT oid, relkind, relowner, relnamespace FROM pg_class
        WHERE oid >= 16384 AND relpersistence <> 't' AND CASE relkind
          WHEN 'm' THEN relispopulated OR oid::regclass::text = ANY ($1::text[]) ELSE relkind IN ('r', 'S') AND {} END
      ) AS relation, LATERAL (VALUES
        (format('USAGE on schema %s', relnamespace::regnamespace), has_schema_privilege(relnamespace, 'USAGE')),
        (format('SELECT on %s', oid::regclass), relkind <> 'r' OR has_table_privilege(oid, 'SELECT')),
        (format('UPDATE on %s', oid::regclass), relkind <> 'S' OR has_table_privilege(oid, 'UPDATE')),
        (format('the right to refresh %s', oid::regclass), relkind <> 'm' OR CASE
           WHEN current_setting('server_version_num')::int >= 170000 THEN has_table_privilege(oid, 'MAINTAIN')
           ELSE pg_has_role(relowner, 'USAGE') END),
        (format('to bypass the row-level security of %s', oid::regclass), NOT row_security_active(oid))
      ) AS requirement(privilege, is_granted)
    WHERE NOT is_granted ORDER BY privilege)",
                                                                  kIsNoExtensionMember),
                                                      {view_names}));
  if (privileges.empty()) return OkStatus();
  return make_error(
      StatusCode::kFailedPrecondition,
      "for --back, the role of --from needs {}. Grant that in both databases, or use a superuser",
      fmt::join(privileges, ", "));
}

/// Here and in the next function, `stream` leads from the tenant to its former source.
Status check_all_data_is_published(const ImportStream& stream, const std::string& tenant_name) {
  RETURN_IF_ERROR(check_no_other_databases(stream.source_database, tenant_name));
  ASSIGN_OR_RETURN(const std::string tables, stream.list_unpublished_tables());
  if (!tables.empty()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the source lacks the rows of {0}: create these tables there, add them to the tenant's "
                      "publication {1}, and run ALTER SUBSCRIPTION {1} REFRESH PUBLICATION in the source",
                      tables, stream.slot_name);
  }
  ASSIGN_OR_RETURN(const std::string object_count,
                   run_query(stream.source_database, "SELECT count(*) FROM pg_largeobject_metadata"));
  if (object_count == "0") return OkStatus();
  return make_error(
      StatusCode::kFailedPrecondition,
      "the tenant has {} large objects, which no subscription copies: move them with pg_dump, and "
      "unlink them in the tenant",
      object_count);
}

Status copy_state_back(const ImportStream& import_stream, const ImportStream& stream, const WriteBlock& block,
                       SchemaComparison& comparison, const RoleMap& role_map, const SourceSettings& settings,
                       const std::string& tenant_name, Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  RETURN_IF_ERROR(block.begin(deadline));
  RETURN_IF_ERROR(check_no_subscriptions(stream.source_database));
  ASSIGN_OR_RETURN(const ChangeMonitor monitor, ChangeMonitor::create(stream, timeout));
  RETURN_IF_ERROR(check_all_data_is_published(stream, tenant_name));
  RETURN_IF_ERROR(comparison.compare_objects(/*accepts_default_owner=*/true));
  RETURN_IF_ERROR(stream.wait_for_commits(deadline));
  RETURN_IF_ERROR(copy_sequences(stream, kIsNoExtensionMember));
  RETURN_IF_ERROR(refresh_views(stream, settings));
  ASSIGN_OR_RETURN(const auto tables, list_compared_tables(stream, /*includes_all_tables=*/true));
  RETURN_IF_ERROR(compare_idle_tables(import_stream, role_map, tables));
  // The write block and the monitor cover only one database.
  RETURN_IF_ERROR(check_no_other_databases(stream.source_database, tenant_name));
  RETURN_IF_ERROR(block.exclude_superusers(Clock::now() + timeout));
  return monitor.check_no_changes();
}

StatusOr<RoleMap> find_role_map(const ImportStream& import_stream, const CutoverOptions& options) {
  ASSIGN_OR_RETURN(const std::optional<RoleMap> stored_map, import_stream.read_role_map());
  if (stored_map) return *stored_map;
  fmt::print(stderr,
             "note: an earlier release has not stored the import's --map-role options, so repeat them\n");
  ASSIGN_OR_RETURN(RoleMap role_map, RoleMap::parse(options.role_mappings));
  RETURN_IF_ERROR(avoid_escalation(import_stream.source_database, role_map));
  RETURN_IF_ERROR(role_map.check_names(import_stream.source_database));
  return role_map;
}

/// `stream` leads from the tenant to its former source, and `import_stream` in the other direction.
Status complete_source(const ImportStream& import_stream, const ImportStream& stream, WriteBlock& block,
                       const CutoverOptions& options, Duration timeout) {
  ASSIGN_OR_RETURN(const RoleMap role_map, find_role_map(import_stream, options));
  ASSIGN_OR_RETURN(CatalogReader reader,
                   CatalogReader::create(import_stream.source_database, import_stream.tenant_url));
  ASSIGN_OR_RETURN(SourceSettings source_settings,
                   SourceSettings::read(import_stream.source_database, import_stream.tenant_url));
  SchemaComparison comparison(import_stream, std::move(reader), role_map, std::move(source_settings));
  RETURN_IF_ERROR(run_interruptibly([&] {
    const ReverseStream reverse(import_stream);
    RETURN_IF_ERROR(reverse.allow_table_copies());
    RETURN_IF_ERROR(check_all_data_is_published(stream, options.name));
    RETURN_IF_ERROR(comparison.compare_objects(/*accepts_default_owner=*/true));
    RETURN_IF_ERROR(check_return_privileges(import_stream));
    RETURN_IF_ERROR(reverse.wait_for_table_copies(Clock::now() + timeout));
    return stream.wait_until_current(Clock::now() + timeout);
  }));
  ASSIGN_OR_RETURN(const SourceSettings tenant_settings,
                   SourceSettings::read(stream.source_database, stream.tenant_url));
  RETURN_IF_ERROR(block.prepare());
  return run_in_write_block(block, "the tenant", stream, [&] {
    return copy_state_back(import_stream, stream, block, comparison, role_map, tenant_settings, options.name,
                           timeout);
  });
}

Status return_to_source(const ImportStream& import_stream, const CutoverOptions& options, Duration timeout) {
  const std::string& tenant_name = options.name;
  const ReverseStream reverse(import_stream);
  const ImportStream& stream = reverse.get_stream();
  ASSIGN_OR_RETURN(const bool is_reversed, reverse.is_prepared());
  if (!is_reversed) {
    return make_error(StatusCode::kFailedPrecondition,
                      "no source follows tenant {}: its cutover had no --reverse, or it has gone back",
                      tenant_name);
  }
  ASSIGN_OR_RETURN(WriteBlock block, WriteBlock::create(stream.source_database));
  ASSIGN_OR_RETURN(const bool is_committed, block.is_committed(stream.slot_name));
  const SignalGuard signal_guard;
  if (!is_committed) {
    RETURN_IF_ERROR(
        add_context(reverse.enable_subscription(),
                    "cannot use the source (to open it, run the statements that the cutover printed)"));
    RETURN_IF_ERROR(complete_source(import_stream, stream, block, options, timeout));
  }
  ASSIGN_OR_RETURN(const bool has_tokens, mark_missing_tokens(stream));
  if (has_tokens) fmt::print(stderr, "note: only the tenant knows the outcomes of its transaction tokens\n");
  ASSIGN_OR_RETURN(const auto table_names,
                   list_unpublished_extension_tables(stream.source_database, stream.slot_name));
  for (const std::string& name : table_names)
    fmt::print(stderr, "note: changes to the extension's table {} are not copied back\n", name);
  remove_write_guards(import_stream.source_database);
  fmt::print(stderr,
             "the source has all data of tenant {}: open it if it is closed, and point the clients at it\n",
             tenant_name);
  RETURN_IF_ERROR(reverse.drop_objects());
  return block.remove_record();
}

Status cut_over(ClusterClient& cluster, const CutoverOptions& options) {
  unset_client_settings();
  ASSIGN_OR_RETURN(const Duration timeout, parse_duration(options.timeout));
  ASSIGN_OR_RETURN(const auto tenant, cluster.find_tenant(options.name));
  ASSIGN_OR_RETURN(const std::string tenant_url, make_import_url(cluster, tenant));
  const ImportStream stream = {SourceDatabase(options.source_url), tenant_url,
                               make_import_slot_name(TimelineId(tenant.timeline()))};
  ASSIGN_OR_RETURN(const std::string subscribed_slot_name,
                   run_query(tenant_url, "SELECT subslotname FROM pg_subscription WHERE subname = $1",
                             {kImportSubscription}));
  if (options.returns_to_source) {
    if (subscribed_slot_name != stream.slot_name) return return_to_source(stream, options, timeout);
    return make_error(StatusCode::kFailedPrecondition, "tenant {} is not cut over", options.name);
  }
  if (subscribed_slot_name != stream.slot_name) return finish_killed_cutover(stream, options, timeout);
  StatusOr<WriteBlock> created_block = WriteBlock::create(stream.source_database);
  RETURN_IF_ERROR(
      add_context(created_block.status(),
                  "cannot use the source (if a killed cutover has closed it, run the statements that it "
                  "printed in another database, such as template1)"));
  WriteBlock& block = *created_block;
  RETURN_IF_ERROR(stream.check_source());
  ASSIGN_OR_RETURN(const std::optional<RoleMap> stored_map, stream.read_role_map());
  const RoleMap role_map = stored_map.value_or(RoleMap());
  ASSIGN_OR_RETURN(CatalogReader reader, CatalogReader::create(stream.source_database, tenant_url));
  ASSIGN_OR_RETURN(const SourceSettings settings, SourceSettings::read(stream.source_database, tenant_url));
  SchemaComparison comparison(stream, std::move(reader), role_map, settings);
  RETURN_IF_ERROR(comparison.check_schemas());
  // The import has accepted a missing locale.
  RETURN_IF_ERROR(settings.check_availability(/*ignores_locale=*/true));
  RETURN_IF_ERROR(settings.check_indexes(tenant_url));
  if (options.keeps_source_current) RETURN_IF_ERROR(check_return_privileges(stream));
  if (!options.is_check_only) RETURN_IF_ERROR(check_no_subscriptions(stream.source_database));
  RETURN_IF_ERROR(stream.wait_until_current(Clock::now() + timeout));
  // A comparison during the write block does not wait for open transactions, and covers the last changes.
  ASSIGN_OR_RETURN(const bool is_small, is_small_source(stream.source_database));
  const bool compares_online = options.is_check_only || !is_small;
  if (compares_online) {
    RETURN_IF_ERROR(compare_tables_online(stream, role_map, timeout));
    RETURN_IF_ERROR(stream.wait_until_current(Clock::now() + timeout));
  }
  fmt::print(stderr, "tenant {} is current\n", options.name);

  const SignalGuard signal_guard;
  const ReverseStream reverse(stream);
  // A killed cutover can have left a slot that is too old, and --check must not drop that of a running one.
  ASSIGN_OR_RETURN(const bool was_prepared, reverse.is_prepared());
  if (options.is_check_only && (was_prepared || !options.keeps_source_current)) return OkStatus();
  if (was_prepared) RETURN_IF_ERROR(reverse.drop_objects());
  Status status;
  if (options.keeps_source_current) status = reverse.prepare(options.reverse_connection_options);
  if (status.ok() && !options.is_check_only) status = block.prepare();
  const TimePoint start_time = Clock::now();
  if (status.ok() && !options.is_check_only) {
    status = run_in_write_block(block, "the source", stream, [&] {
      RETURN_IF_ERROR(
          copy_final_state(stream, block, comparison, role_map, settings, !compares_online, timeout));
      return options.keeps_source_current ? reverse.create_slot() : OkStatus();
    });
  }
  if (!status.ok() || options.is_check_only) {
    if (options.keeps_source_current) status.Update(reverse.drop_objects());
    return status;
  }
  // A cutover that is repeated sets the sequences again, so no client may use the tenant before this.
  RETURN_IF_ERROR(add_context(drop_subscription(stream, Clock::now() + timeout),
                              "the source is still blocked; repeat the cutover"));
  const Duration pause = Clock::now() - start_time;
  fmt::print(stderr, "tenant {} has all data, {} ms after writes stopped: point the clients at it\n",
             options.name, to_milliseconds(pause));
  print_job_hint(tenant);
  return clean_up_source(stream, block, timeout);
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
  CLI::Option* check = command->add_flag("--check", options->is_check_only,
                                         "Only compare the schemas and rows, and show the lag");
  CLI::Option* reverse =
      command->add_flag("--reverse", options->keeps_source_current, "Keep the source current afterwards");
  command
      ->add_option("--reverse-options", options->reverse_connection_options,
                   "libpq parameters, such as host=NAME, with which the source reaches the tenant")
      ->needs(reverse);
  CLI::Option* back = command
                          ->add_flag("--back", options->returns_to_source,
                                     "After --reverse, stop writes to the tenant and complete the source")
                          ->excludes(check, reverse);
  command
      ->add_option("--map-role", options->role_mappings,
                   "The import's option, if release 0.2.0 ran --reverse")
      ->type_name("OLD=NEW")
      ->allow_extra_args(false)
      ->needs(back);
}

}  // namespace baton::cli
