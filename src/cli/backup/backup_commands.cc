#include <absl/time/time.h>

#include "cli/backup/backup_creation.h"
#include "cli/backup/backup_restoration.h"
#include "cli/commands.h"
#include "cli/table.h"
#include "node/node_options.h"
#include "pageserver/remote/manifest.h"

namespace baton::cli {
namespace {

namespace fs = std::filesystem;

struct BackupOptions {
  std::string bucket_file;
  std::string secret_file;
  size_t job_count = 16;
  bool is_json = false;
};

StatusOr<object_store::S3Options> read_backup_options(const fs::path& path) {
  ASSIGN_OR_RETURN(Settings settings, Settings::load(path, {}));
  object_store::S3Options options = node::read_object_store_options(settings);
  RETURN_IF_ERROR(settings.validate());
  return options;
}

StatusOr<object_store::S3Options> read_cluster_options(const ClusterClient& cluster) {
  const fs::path path = cluster.get_local_layout()
                            ? NodeProcess(cluster.get_directory(), {.id = "keeper-1"}).get_config_path()
                            : cluster.get_directory() / ClusterClient::kSiteFile;
  ASSIGN_OR_RETURN(Settings settings, Settings::load(path, {}));
  object_store::S3Options options = node::read_object_store_options(settings);
  // The file's other keys are the nodes' to validate.
  for (const auto& [key, value] : settings.get_values()) settings.get_string(key, "");
  RETURN_IF_ERROR(settings.validate());
  return options;
}

void print_summary(const Transfer& transfer, bool is_json) {
  const proto::BackupIndex& index = transfer.backup.get_index();
  const auto history_count = std::ranges::count_if(
      index.entries(), [](const auto& entry) { return entry.record().has_history_end(); });
  const auto tenant_count = index.entries_size() - history_count;
  const std::string time = absl::FormatTime("%Y-%m-%d %H:%M:%S%Ez",
                                            absl::FromUnixMicros(index.start_time_us()), absl::UTCTimeZone());
  if (is_json) {
    return print_json({{"time", time},
                       {"tenant_count", tenant_count},
                       {"retained_history_count", history_count},
                       {"copied_bytes", transfer.copied_bytes.load()}});
  }
  fmt::print("Copied {} MiB. The backup of {} has {} tenants and {} retained histories.\n",
             transfer.copied_bytes / kMiB, time, tenant_count, history_count);
}

Status run_transfer(ClusterClient& cluster, const BackupOptions& options, Status (*action)(Transfer&)) {
  ASSIGN_OR_RETURN(const auto backup_options, read_backup_options(options.bucket_file));
  ASSIGN_OR_RETURN(const auto cluster_options, read_cluster_options(cluster));
  if (backup_options.endpoint == cluster_options.endpoint && backup_options.bucket == cluster_options.bucket)
    return make_error(StatusCode::kInvalidArgument, "{} names the cluster's own bucket", options.bucket_file);
  std::vector<rpc::ClusterSecret> secrets = cluster.get_secret().list_accepted_secrets();
  if (!options.secret_file.empty()) {
    ASSIGN_OR_RETURN(const auto other_secret, rpc::ClusterSecret::load(options.secret_file));
    std::ranges::move(other_secret.list_accepted_secrets(), std::back_inserter(secrets));
  }
  ASSIGN_OR_RETURN(auto backup_objects, node::open_object_store(backup_options, cluster.get_secret()));
  ASSIGN_OR_RETURN(auto cluster_objects, node::open_object_store(cluster_options, cluster.get_secret()));
  if (action == create_backup)
    RETURN_IF_ERROR(pageserver::check_conditional_writes(*backup_objects, "baton-backup/condition-check"));
  BackupBucket backup(std::move(backup_objects), std::move(secrets));
  RETURN_IF_ERROR(backup.read_index());
  Transfer transfer(cluster, std::move(cluster_objects), backup, options.job_count);
  RETURN_IF_ERROR(action(transfer));
  print_summary(transfer, options.is_json);
  return OkStatus();
}

}  // namespace

void add_backup_commands(CLI::App& app, CommandLine& command_line) {
  const auto options = std::make_shared<BackupOptions>();
  CLI::App& group = add_group(app, "backup", "Copy all tenants to or from a second bucket");
  const auto add_command = [&](const char* name, const char* description, const char* bucket_flag,
                               Status (*action)(Transfer&)) {
    CLI::App* command = command_line.add_cluster_command(
        group, name, description,
        [=](ClusterClient& cluster) { return run_transfer(cluster, *options, action); });
    command
        ->add_option(bucket_flag, options->bucket_file, "A TOML file with the second bucket's [object_store]")
        ->required()
        ->check(CLI::ExistingFile);
    command
        ->add_option("--secret-file", options->secret_file,
                     "The secret that the backup was made with, if the cluster has another")
        ->type_name("FILE");
    command->add_option("--jobs", options->job_count, "Objects that are copied concurrently")
        ->check(CLI::Range(1, 256))
        ->capture_default_str();
    add_json_flag(command, options->is_json);
  };
  add_command("create", "Create or update the copy in a second bucket", "--to", create_backup);
  add_command("restore", "Add the tenants of such a copy to a new cluster", "--from", restore_backup);
}

}  // namespace baton::cli
