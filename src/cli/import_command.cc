#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <regex>
#include <thread>

#include "cli/commands.h"
#include "cli/tenant_access.h"
#include "common/crypto.h"
#include "common/file.h"
#include "importer/contents.h"
#include "importer/extensions.h"
#include "importer/obstacles.h"
#include "importer/roles.h"
#include "importer/settings.h"
#include "importer/statistics.h"
#include "importer/stream.h"
#include "importer/text_formats.h"
#include "importer/views.h"
#include "importer/write_guards.h"
#include "protocol/controller.pb.h"
#include "sql_client/interruption.h"

namespace baton::cli {
namespace {

using namespace importer;

struct ImportOptions {
  std::string name;
  std::string source_url;
  std::string work_directory = std::filesystem::temp_directory_path();
  unsigned job_count = std::clamp(std::thread::hardware_concurrency(), 1U, 8U);
  bool ignores_locale = false;
  bool follows_source = false;
  bool is_check_only = false;
  /// Set with `is_check_only` for the trial that precedes a copy.
  bool is_automatic_trial = false;
  /// The query of each materialized view has succeeded in the source.
  bool are_views_evaluated = false;
  std::vector<std::string> role_mappings;
  proto::TenantOptions tenant_options;
  uint32_t shard_count = 0;
};

/// Runs on the source. Returns the clauses of CREATE DATABASE that reproduce its encoding and locale,
/// or nothing if they are those of a new tenant. Even for C.UTF-8, the providers' character classes differ.
constexpr const char* kLocaleQuery = R"(
  SELECT format('ENCODING %L LC_COLLATE %L LC_CTYPE %L', pg_encoding_to_char(encoding), datcollate, datctype)
      || CASE to_jsonb(d) ->> 'datlocprovider'
           WHEN 'i' THEN format(' LOCALE_PROVIDER icu ICU_LOCALE %L',
                                coalesce(to_jsonb(d) ->> 'datlocale', to_jsonb(d) ->> 'daticulocale'))
                         || coalesce(' ICU_RULES ' || quote_literal(to_jsonb(d) ->> 'daticurules'), '')
           WHEN 'b' THEN format(' LOCALE_PROVIDER builtin BUILTIN_LOCALE %L', to_jsonb(d) ->> 'datlocale')
           ELSE ' LOCALE_PROVIDER libc' END
  FROM pg_database d
  WHERE datname = current_database()
    AND NOT (pg_encoding_to_char(encoding) = 'UTF8' AND datcollate ILIKE 'C.UTF%' AND datctype ILIKE 'C.UTF%'
             AND to_jsonb(d) @> '{"datlocprovider": "b", "datlocale": "C.UTF-8"}'))";

/// Returns this process's environment with the `parameters` that can hold secrets, and removes those. Other
/// users can read a process's arguments, but not its environment. A service file overrides the environment,
/// so the tenant gets none, and the source keeps the options that the user's own arguments show.
std::vector<std::string> move_secrets_to_environment(ConnectionParameters& parameters, bool is_tenant) {
  std::vector<std::string> environment;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (!is_tenant || !absl::StartsWith(*entry, "PGSERVICE=")) environment.emplace_back(*entry);
  }
  for (const std::string keyword : {"password", "options"}) {
    if (keyword == "options" && !is_tenant) continue;
    const auto parameter = parameters.extract(keyword);
    if (!parameter) continue;
    const std::string prefix = "PG" + absl::AsciiStrToUpper(keyword) + "=";
    std::erase_if(environment, [&](const std::string& entry) { return entry.starts_with(prefix); });
    environment.push_back(prefix + parameter.mapped());
  }
  return environment;
}

/// Runs a bundled client program, and prints its latest progress line about once a second.
Status run_client_program(const std::string& program, std::vector<std::string> arguments,
                          const std::optional<std::vector<std::string>>& environment = std::nullopt) {
  arguments.insert(arguments.begin(), get_postgres_bin_directory() / program);
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return make_errno_error(errno, "cannot create a pipe");
  const std::unique_ptr<FILE, decltype(&fclose)> output(fdopen(pipe_ends[0], "r"), fclose);
  const auto process = spawn_process({.arguments = arguments,
                                      .environment = environment,
                                      .error_descriptor = pipe_ends[1],
                                      .parent_death_signal = SIGTERM});
  close(pipe_ends[1]);
  RETURN_IF_ERROR(process.status());
  set_interruptible_child(process->pid);
  // An exception must not leave the program running while its files and its tenant are deleted.
  absl::Cleanup stop_process = [&] {
    set_interruptible_child(0);
    kill(process->pid, SIGTERM);
    wait_for_exit(*process);
  };

  std::string errors;
  TimePoint next_report_time = Clock::now();
  for (std::array<char, 4096> line{}; fgets(line.data(), line.size(), output.get()) != nullptr;) {
    if (absl::StrContains(line.data(), ": error: ") || (!errors.empty() && errors.size() < line.size())) {
      errors += line.data();
    } else if (Clock::now() >= next_report_time) {
      fmt::print(stderr, "{}", line.data());
      next_report_time = Clock::now() + 1s;
    }
  }
  std::move(stop_process).Cancel();
  set_interruptible_child(0);
  if (wait_for_exit(*process) == 0) return OkStatus();
  return make_error(StatusCode::kAborted, "{} failed: {}", program, errors);
}

Status run_with_progress(const std::string& program, const std::string& url, bool is_tenant,
                         std::vector<std::string> arguments) {
  ASSIGN_OR_RETURN(ConnectionParameters parameters, parse_connection_url(url));
  const std::vector<std::string> environment = move_secrets_to_environment(parameters, is_tenant);
  arguments.insert(arguments.begin(),
                   {"--verbose", "--no-password", "--dbname=" + format_connection_string(parameters)});
  return run_client_program(program, std::move(arguments), environment);
}

/// `url` ends with its parameter `options`.
Status recreate_database(const std::string& url, const std::string& name, const std::string& locale_clauses) {
  const std::string maintenance_url = make_database_url(url, name, "postgres");
  RETURN_IF_ERROR(run_query(maintenance_url, fmt::format("DROP DATABASE \"{}\" (FORCE)", name)).status());
  const Status status =
      run_query(maintenance_url, fmt::format("CREATE DATABASE \"{}\" OID {} OWNER {} TEMPLATE template0 {}",
                                             name, kTenantDatabaseOid, kOwnerRole, locale_clauses))
          .status();
  RETURN_IF_ERROR(add_context(status,
                              "cannot use the source's locale (install it on the agents' machines, or accept "
                              "another sort order with --ignore-locale)"));
  return run_query(url, "CREATE EXTENSION baton").status();
}

/// Unlike pg_dump, the subscription's processes get no client options.
Status check_streamed_money_format(const ImportStream& stream) {
  ASSIGN_OR_RETURN(const std::string sender_url, remove_client_options(stream.source_database.get_url()));
  return add_context(check_money_format(sender_url, stream.tenant_url),
                     "a subscription ignores the options of --from");
}

struct Dump {
  std::filesystem::path directory;
  /// The tables of extensions whose rows it lacks.
  std::vector<std::string> filtered_tables;
  bool is_schema_only = false;
};

Dump make_dump(const ImportOptions& options) {
  return {.directory = std::filesystem::path(options.work_directory) /
                       ("baton-import-" + encode_hex(generate_random_bytes(6))),
          .is_schema_only = options.is_check_only};
}

/// Files with parts of a dump's table of contents.
struct RestoreLists {
  std::filesystem::path extension_rows;
  /// Omits the refreshes of the materialized views. pg_restore could run one before that of a view which its
  /// function reads.
  std::filesystem::path other_entries;
};

StatusOr<RestoreLists> write_restore_lists(const SourceDatabase& source_database, const Dump& dump) {
  RestoreLists lists = {dump.directory / "extension-rows.list", dump.directory / "other-entries.list"};
  RETURN_IF_ERROR(
      run_client_program("pg_restore", {"--list", "--file=" + lists.other_entries.string(), dump.directory}));
  ASSIGN_OR_RETURN(const std::string contents, read_file(lists.other_entries));
  ASSIGN_OR_RETURN(const auto extension_table_ids, list_extension_table_ids(source_database));
  // The catalog's OID is 0, unlike in the definition of an object in a schema named DATA.
  const std::regex data_entry("[0-9]+; 0 ([0-9]+) (TABLE|MATERIALIZED VIEW) DATA ");
  // Its owner may be no superuser in the tenant.
  const std::string write_guard_entry = fmt::format(" EVENT TRIGGER - {} ", kWriteGuardSchema);
  std::string extension_rows;
  std::string other_entries;
  for (const absl::string_view line : absl::StrSplit(contents, '\n')) {
    std::cmatch match;
    std::regex_search(line.data(), line.data() + line.size(), match, data_entry,
                      std::regex_constants::match_continuous);
    if (match[2] == "MATERIALIZED VIEW" || absl::StrContains(line, write_guard_entry)) continue;
    const bool is_of_extension = std::ranges::count(extension_table_ids, match.str(1)) > 0;
    (is_of_extension ? extension_rows : other_entries) += std::string(line) + "\n";
  }
  RETURN_IF_ERROR(write_file_atomically(lists.extension_rows, extension_rows, Durability::kUnsynced));
  RETURN_IF_ERROR(write_file_atomically(lists.other_entries, other_entries, Durability::kUnsynced));
  return lists;
}

/// `load_url` adds the source's settings to `url`.
Status restore_dump(const SourceDatabase& source_database, const std::string& url,
                    const std::string& load_url, const Dump& dump, const std::string& jobs) {
  const auto restore_entries = [&](const std::string& target_url, const std::filesystem::path& list_path,
                                   std::vector<std::string> arguments) {
    arguments.insert(arguments.end(),
                     {"--use-list=" + list_path.string(), "--exit-on-error", "--enable-row-security",
                      "--no-tablespaces", "--no-subscriptions", "--no-publications", dump.directory});
    return run_with_progress("pg_restore", target_url, /*is_tenant=*/true, std::move(arguments));
  };
  ASSIGN_OR_RETURN(const RestoreLists lists, write_restore_lists(source_database, dump));
  // In a single run, a job could create a partitioned table's trigger before another one has copied its rows.
  RETURN_IF_ERROR(restore_entries(url, lists.other_entries, {"--section=pre-data"}));
  // The expressions of other tables can read these rows. Their foreign keys exist, and need the dump's order.
  RETURN_IF_ERROR(restore_entries(load_url, lists.extension_rows, {"--section=data"}));
  RETURN_IF_ERROR(copy_extension_tables(source_database, url, dump.filtered_tables));
  RETURN_IF_ERROR(copy_predefined_projections(source_database, url));
  RETURN_IF_ERROR(restore_entries(load_url, lists.other_entries, {jobs, "--section=data"}));
  // Jobs that attach indexes at different levels of one partitioned table can deadlock.
  ASSIGN_OR_RETURN(
      const std::string has_subpartitions,
      run_query(url, "SELECT EXISTS (SELECT FROM pg_class WHERE relkind = 'p' AND relispartition)"));
  ASSIGN_OR_RETURN(const std::string memory, find_index_build_memory(source_database, url));
  return restore_entries(
      memory.empty() ? load_url : load_url + "%20--maintenance_work_mem%3D" + memory, lists.other_entries,
      {has_subpartitions == "t" || !memory.empty() ? "--jobs=1" : jobs, "--section=post-data"});
}

/// An empty `snapshot_name` lets pg_dump take a snapshot.
Status dump_source(const SourceDatabase& source_database, const std::string& snapshot_name, const Dump& dump,
                   const std::string& jobs) {
  std::vector<std::string> arguments = {jobs,
                                        "--format=directory",
                                        "--compress=zstd:1",
                                        "--no-sync",
                                        "--quote-all-identifiers",
                                        "--exclude-extension=baton",
                                        "--file=" + dump.directory.string()};
  if (dump.is_schema_only) arguments.emplace_back("--schema-only");
  if (!snapshot_name.empty()) arguments.push_back("--snapshot=" + snapshot_name);
  for (const std::string& name : dump.filtered_tables) arguments.push_back("--exclude-table-data=" + name);
  // The hash of an enum value depends on its OID. pg_dump does not look for one in an array, range or record.
  ASSIGN_OR_RETURN(const std::string hashes_containers, run_query(source_database, R"(
    SELECT EXISTS (SELECT FROM pg_partitioned_table JOIN pg_opclass c ON c.oid = ANY (partclass)
                     JOIN pg_type t ON opcintype = t.oid WHERE partstrat = 'h' AND typtype = 'p'))"));
  if (hashes_containers == "t") arguments.emplace_back("--load-via-partition-root");
  return run_with_progress("pg_dump", source_database.get_url(), /*is_tenant=*/false, std::move(arguments));
}

bool has_setting(const proto::TenantRecord& tenant, const std::string& name) {
  return std::ranges::any_of(
      tenant.settings(), [&](const auto& setting) { return absl::EqualsIgnoreCase(setting.first, name); });
}

/// Makes the source's settings the defaults of the tenant's later sessions, unless --set names them.
Status store_source_settings(const ImportStream& stream, const SourceSettings& settings,
                             const proto::TenantRecord& tenant, bool follows_source) {
  // The subscription computes generated columns with the database's settings.
  ASSIGN_OR_RETURN(const bool has_function_columns, has_generated_function_columns(stream.source_database));
  const auto is_set_by_option = [&](const std::string& name) { return has_setting(tenant, name); };
  RETURN_IF_ERROR(
      settings.store_defaults(stream.tenant_url, follows_source && has_function_columns, is_set_by_option));
  return settings.check_indexes(stream.tenant_url);
}

/// Gives the tenant the source's locale and roles. Fails with `obstacles` and those that only the tenant
/// shows.
StatusOr<RoleScripts> prepare_tenant(const ImportStream& stream, const std::string& tenant_name,
                                     const ImportOptions& options, const RoleMap& role_map,
                                     Obstacles obstacles) {
  const SourceDatabase& source_database = stream.source_database;
  const std::string& url = stream.tenant_url;
  // Even if this command is killed, no application gets a partial copy. No other role has a password.
  RETURN_IF_ERROR(run_query(url, fmt::format("ALTER ROLE {} NOLOGIN", kOwnerRole)).status());
  obstacles.add_error(check_extensions(source_database, url));
  Status money_status = check_money_format(source_database.get_url(), url);
  if (money_status.ok() && options.follows_source) money_status = check_streamed_money_format(stream);
  obstacles.add_error(money_status);
  obstacles.add_error(check_builtin_text_search(source_database, url));
  ASSIGN_OR_RETURN(const SourceSettings settings, SourceSettings::read(source_database, url));
  for (const std::string& description : settings.list_limitations())
    fmt::print(stderr, "note: {}\n", description);
  ASSIGN_OR_RETURN(const SessionDefaults defaults, read_session_defaults(source_database, url));
  for (const std::string& description : defaults.limitations) fmt::print(stderr, "note: {}\n", description);
  obstacles.add_error(settings.check_availability(options.ignores_locale));
  if (options.follows_source) obstacles.add_error(stream.check_connection());
  ASSIGN_OR_RETURN(const std::string locale_clauses, run_query(source_database, kLocaleQuery));
  ASSIGN_OR_RETURN(RoleScripts role_scripts, read_role_scripts(source_database, tenant_name, role_map));
  Status status;
  if (!locale_clauses.empty() && !options.ignores_locale)
    status = recreate_database(url, tenant_name, locale_clauses);
  if (status.ok())
    status = add_context(run_query(url, role_scripts.before_restore).status(), "cannot copy the roles");
  obstacles.add_error(status);
  RETURN_IF_ERROR(obstacles.get_status());
  return role_scripts;
}

/// Restores the dump while the tenant's roles have the names that they have in it.
Status restore_with_source_names(const ImportStream& stream, const SourceSettings& settings,
                                 const RoleMap& role_map, const Dump& dump, const std::string& jobs) {
  // The parameter `options` stays last.
  const std::string url = absl::StrReplaceAll(
      stream.tenant_url, {{"?options=", "?user=" + role_map.get_temporary_name(kAdminRole) + "&options="}});
  ASSIGN_OR_RETURN(Session session, open_session(stream.tenant_url));
  RETURN_IF_ERROR(role_map.assign_source_names(session.get()));
  session.reset();
  RETURN_IF_ERROR(
      restore_dump(stream.source_database, url, url + settings.make_restore_options(), dump, jobs));
  RETURN_IF_ERROR(copy_extension_owners(stream.source_database, url));
  ASSIGN_OR_RETURN(session, open_session(url));
  return role_map.assign_tenant_names(session.get());
}

/// Restores the schema without rows, which shows what another version of PostgreSQL or of an extension
/// refuses.
Status try_schema(const ImportStream& stream, const ImportOptions& options, const RoleMap& role_map) {
  ASSIGN_OR_RETURN(const SourceSettings settings,
                   SourceSettings::read(stream.source_database, stream.tenant_url));
  const Dump dump = make_dump(options);
  const absl::Cleanup remove_dump = [&] { remove_tree(dump.directory).IgnoreError(); };
  const std::string jobs = fmt::format("--jobs={}", options.job_count);
  RETURN_IF_ERROR(dump_source(stream.source_database, /*snapshot_name=*/"", dump, jobs));
  RETURN_IF_ERROR(restore_with_source_names(stream, settings, role_map, dump, jobs));
  Status status = try_refresh_without_rows(stream.source_database, stream.tenant_url, settings);
  if (!(options.is_automatic_trial || options.are_views_evaluated) || !absl::IsInvalidArgument(status))
    return status;
  // A function can take a name or a branch from a row, so only the refresh after the copy is conclusive.
  fmt::print(stderr, "note: the import fails after its copy unless rows prevent this error: {}\n",
             status.message());
  return OkStatus();
}

/// The import's sessions survive a crash of the tenant, which empties all unlogged relations. If the source
/// has one, this creates an unlogged table with one row outside the imported database, and returns its
/// database's URL.
StatusOr<std::optional<std::string>> create_crash_marker(const ImportStream& stream,
                                                         const std::string& name) {
  ASSIGN_OR_RETURN(
      const std::string has_unlogged_relations,
      run_query(stream.source_database, "SELECT EXISTS (SELECT FROM pg_class WHERE relpersistence = 'u')"));
  if (has_unlogged_relations != "t") return std::nullopt;
  std::string marker_url = make_database_url(stream.tenant_url, name, "postgres");
  RETURN_IF_ERROR(
      run_query(marker_url, "CREATE UNLOGGED TABLE public.baton_crash_marker AS SELECT 1").status());
  return marker_url;
}

/// Fails if the table of create_crash_marker has lost its row, and drops it otherwise.
Status check_crash_marker(const std::string& marker_url) {
  ASSIGN_OR_RETURN(const std::string row_count,
                   run_query(marker_url, "SELECT count(*) FROM public.baton_crash_marker"));
  if (row_count == "0")
    return make_error(StatusCode::kAborted,
                      "a crash of the tenant has emptied its unlogged tables; repeat the import");
  return run_query(marker_url, "DROP TABLE public.baton_crash_marker").status();
}

/// Creates the slot and the subscription of `stream` only with --follow.
Status copy_database(const ImportStream& stream, const proto::TenantRecord& tenant,
                     const ImportOptions& options, const RoleMap& role_map, const RoleScripts& role_scripts) {
  const SourceDatabase& source_database = stream.source_database;
  const std::string& url = stream.tenant_url;
  ASSIGN_OR_RETURN(const std::string size,
                   run_query(source_database, "SELECT pg_size_pretty(pg_database_size(current_database()))"));
  fmt::print(stderr, "importing {} into tenant {}\n", size, options.name);
  ASSIGN_OR_RETURN(const SourceSettings settings, SourceSettings::read(source_database, url));
  Dump dump = make_dump(options);
  const absl::Cleanup remove_dump = [&] { remove_tree(dump.directory).IgnoreError(); };
  const std::string jobs = fmt::format("--jobs={}", options.job_count);
  ASSIGN_OR_RETURN(const bool has_generated_values, has_generated_columns(source_database));
  ASSIGN_OR_RETURN(const bool has_tokens, has_token_table(source_database));
  Snapshot snapshot;
  std::string table_versions;
  if (options.follows_source) {
    ASSIGN_OR_RETURN(table_versions, read_table_versions(source_database));
    fmt::print(stderr, "creating the slot and publication {} in the source\n", stream.slot_name);
    ASSIGN_OR_RETURN(snapshot, stream.create_slot());
  } else if (has_generated_values || has_tokens) {
    ASSIGN_OR_RETURN(snapshot, export_snapshot(source_database.get_url()));
  }
  ASSIGN_OR_RETURN(const std::string view_names, read_populated_views(source_database));
  if (has_tokens) RETURN_IF_ERROR(copy_tokens(source_database, snapshot.name, url));
  ASSIGN_OR_RETURN(dump.filtered_tables, list_filtered_extension_tables(source_database));
  RETURN_IF_ERROR(dump_source(source_database, snapshot.name, dump, jobs));
  std::vector<ContentDigest> generated_digests;
  if (has_generated_values) {
    ASSIGN_OR_RETURN(generated_digests, read_generated_digests(source_database, snapshot.name));
  }
  snapshot.connection.reset();
  // The restore records its dump as a source of missing tokens, although copy_tokens() has copied them.
  const std::string source_rows = R"(baton.tokens WHERE token > E'\2' AND token < E'\3')";
  std::string delete_new_sources;
  if (has_tokens) {
    ASSIGN_OR_RETURN(const std::string names,
                     run_query(url, "SELECT quote_literal(ARRAY(SELECT token FROM " + source_rows + "))"));
    delete_new_sources = fmt::format("DELETE FROM {} AND token <> ALL ({})", source_rows, names);
  }
  ASSIGN_OR_RETURN(const std::optional<std::string> marker_url, create_crash_marker(stream, tenant.name()));
  RETURN_IF_ERROR(restore_with_source_names(stream, settings, role_map, dump, jobs));
  // An earlier cutover can have left them in the source.
  RETURN_IF_ERROR(drop_write_guards(SourceDatabase(url)));
  if (has_tokens) RETURN_IF_ERROR(run_query(url, delete_new_sources).status());
  RETURN_IF_ERROR(copy_missing_token_marks(source_database, url));
  RETURN_IF_ERROR(adapt_jobs(source_database, url, role_map));
  RETURN_IF_ERROR(check_generated_columns(url, generated_digests));
  RETURN_IF_ERROR(refresh_materialized_views(url, settings, view_names));
  fmt::print(stderr, "analyzing\n");
  RETURN_IF_ERROR(analyze_tables(url, settings));
  for (const std::string& script : role_scripts.after_restore)
    RETURN_IF_ERROR(add_context(run_query(url, script).status(), "cannot copy privileges and settings"));
  RETURN_IF_ERROR(store_source_settings(stream, settings, tenant, options.follows_source));
  if (options.follows_source) {
    // The copied settings apply to the subscription too.
    RETURN_IF_ERROR(check_streamed_money_format(stream));
    RETURN_IF_ERROR(
        stream.create_subscription(table_versions, role_scripts.is_default_role_limited, role_map));
  }
  if (marker_url) RETURN_IF_ERROR(check_crash_marker(*marker_url));
  return run_query(url, fmt::format("ALTER ROLE {} LOGIN", kOwnerRole)).status();
}

Status purge_tenant(ClusterClient& cluster, const proto::TenantRecord& tenant) {
  proto::DeleteTenantRequest deletion;
  deletion.set_name(tenant.name());
  deletion.set_expected_timeline(tenant.timeline());
  // A retained copy would hide an earlier deleted tenant of this name from `tenant undelete`.
  deletion.set_purges_history(true);
  const Status status = cluster.call_role<proto::Empty>("controller", deletion, kControllerTimeout).status();
  return absl::IsNotFound(status) ? OkStatus() : status;
}

Status update_tenant(ClusterClient& cluster, const proto::TenantRecord& tenant, const Json& options) {
  ASSIGN_OR_RETURN(ApiClient api, ApiClient::open_directory(cluster.get_directory()));
  return api.run_operation("PATCH", make_tenant_path(tenant.name()), options).status();
}

/// Unlike a CreateTenantRequest, the API takes a duration, which the controller adds to the cluster's time.
Status set_expiry(ClusterClient& cluster, const proto::TenantRecord& tenant, int64_t expires_at_us) {
  if (expires_at_us == 0) return OkStatus();
  proto::TenantOptions options;
  options.set_expires_at_us(expires_at_us);
  ASSIGN_OR_RETURN(const Json arguments, encode_options(options));
  return update_tenant(cluster, tenant, arguments);
}

/// Makes the values of the source's server settings of the tenant, so that `tenant set` can change them.
Status copy_server_settings(ClusterClient& cluster, const ImportStream& stream,
                            const proto::TenantRecord& tenant) {
  ASSIGN_OR_RETURN(const SourceSettings settings,
                   SourceSettings::read(stream.source_database, stream.tenant_url));
  std::map<std::string, std::string> values = settings.list_server_values();
  ASSIGN_OR_RETURN(SessionDefaults defaults,
                   read_session_defaults(stream.source_database, stream.tenant_url));
  for (auto* entries : {&values, &defaults.values})
    std::erase_if(*entries, [&](const auto& entry) { return has_setting(tenant, entry.first); });
  // store_source_settings gives the database each value that the tenant's sessions still lack.
  if (!values.empty()) update_tenant(cluster, tenant, {{"settings", values}}).IgnoreError();
  if (defaults.values.empty()) return OkStatus();
  const Json options = {{"settings", defaults.values}};
  return add_context(update_tenant(cluster, tenant, options),
                     "cannot copy the settings of the source's server, so pass other values with --set");
}

StatusOr<proto::TenantRecord> create_tenant(ClusterClient& cluster, const SourceDatabase& source_database,
                                            const ImportOptions& options) {
  proto::CreateTenantRequest creation;
  creation.set_name(options.name);
  *creation.mutable_options() = options.tenant_options;
  // A failure or --check purges the tenant.
  creation.mutable_options()->clear_is_protected();
  // This time is by the local clock; see set_expiry.
  creation.mutable_options()->clear_expires_at_us();
  creation.set_shard_count(options.shard_count);
  RETURN_IF_ERROR(add_source_extensions(source_database, *creation.mutable_options()));
  if (options.follows_source) (*creation.mutable_options()->mutable_settings())["wal_level"] = "logical";
  return cluster.call_role<proto::TenantRecord>("controller", creation, kControllerTimeout);
}

/// Creates the tenant and copies the database into it. After a failure, a signal or --check, it removes what
/// it created.
Status create_copy(ClusterClient& cluster, ImportStream& stream, const ImportOptions& options,
                   const RoleMap& role_map, Obstacles obstacles) {
  const SignalGuard signal_guard;
  const StatusOr<proto::TenantRecord> tenant = create_tenant(cluster, stream.source_database, options);
  if (!tenant.ok()) {
    if (obstacles.get_status().ok()) return tenant.status();
    obstacles.add_error(tenant.status());
    return obstacles.get_status();
  }
  stream.slot_name = make_import_slot_name(TimelineId(tenant->timeline()));
  bool may_have_slot = false;
  const Status status = run_interruptibly([&] {
    RETURN_IF_ERROR(set_expiry(cluster, *tenant, options.tenant_options.expires_at_us()));
    RETURN_IF_ERROR(wait_until_serving(cluster, *tenant));
    ASSIGN_OR_RETURN(stream.tenant_url, make_import_url(cluster, *tenant));
    ASSIGN_OR_RETURN(const RoleScripts role_scripts,
                     prepare_tenant(stream, tenant->name(), options, role_map, obstacles));
    if (options.is_check_only) return try_schema(stream, options, role_map);
    RETURN_IF_ERROR(copy_server_settings(cluster, stream, *tenant));
    may_have_slot = options.follows_source;
    return copy_database(stream, *tenant, options, role_map, role_scripts);
  });
  if (status.ok() && !options.is_check_only) {
    if (!options.follows_source) print_job_hint(*tenant);
    if (!options.tenant_options.is_protected()) return OkStatus();
    return add_context(update_tenant(cluster, *tenant, {{"is_protected", true}}),
                       "the copy is complete, but the tenant is not protected");
  }
  const Status purge_status = purge_tenant(cluster, *tenant);
  if (may_have_slot && !stream.drop_slot().ok())
    fmt::print(stderr, "drop the slot and publication {} in the source\n", stream.slot_name);
  return add_context(status.ok() ? purge_status : status,
                     purge_status.ok() ? "nothing was imported" : "the tenant is incomplete; delete it");
}

Status import_tenant(ClusterClient& cluster, ImportOptions options) {
  unset_client_settings();
  RETURN_IF_ERROR(validate_tenant_name(options.name));
  ASSIGN_OR_RETURN(RoleMap role_map, RoleMap::parse(options.role_mappings));
  RETURN_IF_ERROR(add_context(parse_connection_url(options.source_url).status(), "--from"));
  const SourceDatabase source_database(options.source_url);
  RETURN_IF_ERROR(add_context(source_database.open_session().status(), "cannot read the source database"));
  RETURN_IF_ERROR(avoid_escalation(source_database, role_map));
  RETURN_IF_ERROR(role_map.check_names(source_database));
  Obstacles obstacles;
  obstacles.add_copy_obstacles(source_database, role_map);
  if (options.follows_source) {
    obstacles.add_follow_obstacles(source_database);
    obstacles.add_slot_obstacles(source_database);
  }
  ASSIGN_OR_RETURN(const auto limitations,
                   list_limitations(source_database, role_map, options.follows_source));
  const auto print_limitations = [&] {
    for (const std::string& limitation : limitations) fmt::print(stderr, "note: {}\n", limitation);
  };
  ImportStream stream{.source_database = source_database};
  if (options.is_check_only) print_limitations();
  const bool has_custom_setting =
      std::ranges::any_of(options.tenant_options.settings(),
                          [](const auto& setting) { return absl::StrContains(setting.first, '.'); });
  const StatusOr<bool> are_views_evaluated =
      evaluate_views_in_source(source_database, has_custom_setting || !role_map.get_names().empty());
  options.are_views_evaluated = are_views_evaluated.value_or(false);
  obstacles.add_error(are_views_evaluated.status());
  ASSIGN_OR_RETURN(const bool is_trial_needed, may_refuse_schema(source_database));
  if (is_trial_needed && !options.is_check_only) {
    fmt::print(stderr, "trying the schema without rows\n");
    ImportOptions trial_options = options;
    trial_options.is_check_only = true;
    trial_options.is_automatic_trial = true;
    RETURN_IF_ERROR(create_copy(cluster, stream, trial_options, role_map, obstacles));
  }
  RETURN_IF_ERROR(create_copy(cluster, stream, options, role_map, std::move(obstacles)));
  if (options.is_check_only) {
    fmt::print(stderr, "the source has no obstacle\n");
    return OkStatus();
  }
  print_limitations();
  if (!options.follows_source) return OkStatus();
  fmt::print(stderr, "the tenant follows the source until \"tenant cutover\", also if this command ends\n");
  return stream.wait_until_first_current();
}

}  // namespace

void add_import_command(CLI::App& tenant, CommandLine& command_line) {
  const auto options = std::make_shared<ImportOptions>();
  CLI::App* command = command_line.add_cluster_command(
      tenant, "import", "Create a tenant as a copy of a PostgreSQL database",
      [options](ClusterClient& cluster) { return import_tenant(cluster, *options); });
  command->add_option("NAME", options->name)->required();
  command->add_option("--from", options->source_url, "The source database")->type_name("URL")->required();
  command->add_option("--jobs", options->job_count, "Parallel connections")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  command->add_option("--work-dir", options->work_directory, "Holds the compressed dump meanwhile")
      ->check(CLI::ExistingDirectory)
      ->capture_default_str();
  command->add_flag("--follow", options->follows_source, "Apply the source's changes until tenant cutover");
  command->add_flag("--check", options->is_check_only,
                    "Only list the obstacles and what would not be copied");
  command->add_option("--map-role", options->role_mappings, "Give a role of the source another name")
      ->type_name("OLD=NEW")
      ->allow_extra_args(false);
  add_creation_options(command, options->tenant_options, options->shard_count);
  command->add_flag("--ignore-locale", options->ignores_locale, "Use C.UTF-8 instead of the source's locale");
}

}  // namespace baton::cli
