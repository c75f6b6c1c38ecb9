#include <unistd.h>

#include <csignal>
#include <cstdio>

#include "cli/argument_checks.h"
#include "cli/command_audit.h"
#include "cli/commands.h"
#include "common/version.h"

namespace {

constexpr int kUsageExitStatus = 2;

int run_command(int argument_count, char** arguments) {
  using namespace baton::cli;
  CLI::App app("PostgreSQL as a highly available multi-tenant service", "baton");
  CommandLine command_line;
  const char* variable = getenv("BATON_DIR");
  command_line.directory = variable != nullptr && *variable != '\0' ? variable : ".baton";
  app.require_subcommand(1)->fallthrough()->set_version_flag(
      "--version", fmt::format("baton {}", baton::get_program_version()));
  app.add_option("--dir", command_line.directory,
                 "The cluster's directory (default: $BATON_DIR, else .baton)")
      ->each([&](const std::string&) { command_line.is_directory_explicit = true; });
  add_cluster_commands(app, command_line);
  add_status_command(app, command_line);
  CLI::App& tenant = add_group(app, "tenant", "Manage tenants");
  add_tenant_commands(tenant, command_line);
  add_connection_commands(app, tenant, command_line);
  add_export_wal_command(tenant, command_line);
  add_import_command(tenant, command_line);
  add_cutover_command(tenant, command_line);
  add_api_commands(app, tenant, command_line);
  add_node_commands(app, command_line);
  add_monitoring_commands(app, tenant, command_line);
  add_recovery_commands(app, tenant, command_line);
  add_backup_commands(app, command_line);
  add_demo_command(app, command_line);
  add_blob_commands(app, command_line);
  add_credentials_command(app, command_line);
  add_rotation_commands(app, command_line);
  add_serve_command(app, command_line);
  add_configure_command(app, command_line);
  add_value_checks(app);
  try {
    app.parse(argument_count, arguments);
    refuse_empty_assignments(app, std::span(arguments, argument_count));
  } catch (const CLI::ParseError& error) {
    // CLI11 reports a missing subcommand before it reports the word that stood in its place.
    const std::vector<std::string> unknown_words = app.remaining(/*recurse=*/true);
    if (error.get_name() == "RequiredError" && !unknown_words.empty()) {
      fmt::print(stderr, "baton: unknown command or option {:?}; see --help\n", unknown_words[0]);
      return kUsageExitStatus;
    }
    return app.exit(error) == 0 ? 0 : kUsageExitStatus;
  }
  const baton::Status status = run_audited_command(app, command_line);
  if (!status.ok()) fmt::print(stderr, "baton: {}\n", status);
  return status.ok() ? 0 : 1;
}

}  // namespace

int main(int argument_count, char** arguments) {
  const int exit_status = run_command(argument_count, arguments);
  // A node that failed to start may have running threads, so static destructors must not run.
  _exit(std::fflush(stdout) == 0 ? exit_status : 1);
}
