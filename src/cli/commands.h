#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <functional>
#include <string>

#include "cli/api_client.h"
#include "cli/local_cluster.h"
#include "cluster_status/node_reports.h"
#include "common/status.h"
#include "protocol/controller.pb.h"

namespace baton::cli {

/// Collects the subcommands and the action that the command line selects.
class CommandLine {
 public:
  /// The value of --dir, valid while an action runs.
  std::string directory;
  bool is_directory_explicit = false;
  std::function<Status()> selected_action;

  CLI::App* add_command(CLI::App& parent, const std::string& name, const std::string& description,
                        std::function<Status()> action) {
    return parent.add_subcommand(name, description)->callback([this, action = std::move(action)] {
      selected_action = action;
    });
  }

  /// Adds a command that talks to the cluster described in `directory`.
  CLI::App* add_cluster_command(CLI::App& parent, const std::string& name, const std::string& description,
                                std::function<Status(ClusterClient&)> action) {
    return add_command(parent, name, description, [this, action = std::move(action)]() -> Status {
      ASSIGN_OR_RETURN(const auto cluster, ClusterClient::open(directory));
      return action(*cluster);
    });
  }

  /// Adds a command that also works with only $BATON_URL and $BATON_TOKEN.
  CLI::App* add_api_command(CLI::App& parent, const std::string& name, const std::string& description,
                            std::function<Status(ApiClient&)> action) {
    return add_command(parent, name, description, [this, action = std::move(action)]() -> Status {
      ASSIGN_OR_RETURN(ApiClient api, ApiClient::open(directory, is_directory_explicit));
      return action(api);
    });
  }
};

/// Adds a command that only groups subcommands.
inline CLI::App& add_group(CLI::App& app, const std::string& name, const std::string& description) {
  return *app.add_subcommand(name, description)->require_subcommand(1);
}

/// Does the work of `baton up` and returns the URL of tenant main. The console's address goes to stderr.
StatusOr<std::string> start_cluster(const std::filesystem::path& directory, const UpOptions& options);
/// Adds --host and --base-port.
void add_address_options(CLI::App& command, UpOptions& options);
/// Adds the options of `tenant create` that describe the tenant.
void add_creation_options(CLI::App* command, proto::TenantOptions& options, uint32_t& shard_count);
/// Returns `options` as the arguments of an API request.
StatusOr<cluster_status::Json> encode_options(const proto::TenantOptions& options);
/// Returns what `baton status --json` prints. After `catalog_error`, it has no tenant and no registered node.
cluster_status::Json make_status_document(ClusterClient& cluster, Status* catalog_error = nullptr);

void add_api_commands(CLI::App& app, CLI::App& tenant, CommandLine& command_line);
void add_cluster_commands(CLI::App& app, CommandLine& command_line);
void add_credentials_command(CLI::App& app, CommandLine& command_line);
void add_rotation_commands(CLI::App& app, CommandLine& command_line);
void add_serve_command(CLI::App& app, CommandLine& command_line);
void add_configure_command(CLI::App& app, CommandLine& command_line);
void add_status_command(CLI::App& app, CommandLine& command_line);
void add_node_commands(CLI::App& app, CommandLine& command_line);
void add_tenant_commands(CLI::App& tenant, CommandLine& command_line);
void add_connection_commands(CLI::App& app, CLI::App& tenant, CommandLine& command_line);
void add_export_wal_command(CLI::App& tenant, CommandLine& command_line);
void add_import_command(CLI::App& tenant, CommandLine& command_line);
void add_cutover_command(CLI::App& tenant, CommandLine& command_line);
void add_logs_command(CLI::App& tenant, CommandLine& command_line);
void add_monitoring_commands(CLI::App& app, CLI::App& tenant, CommandLine& command_line);
void add_recovery_commands(CLI::App& app, CLI::App& tenant, CommandLine& command_line);
void add_demo_command(CLI::App& app, CommandLine& command_line);
void add_backup_commands(CLI::App& app, CommandLine& command_line);
void add_blob_commands(CLI::App& app, CommandLine& command_line);

}  // namespace baton::cli
