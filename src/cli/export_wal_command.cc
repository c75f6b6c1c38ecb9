#include "cli/commands.h"
#include "cli/table.h"
#include "common/file.h"
#include "log_client/log_reader.h"
#include "wal/segment.h"

namespace baton::cli {
namespace {

constexpr Duration kKeeperTimeout = 30s;

struct ExportOptions {
  std::string tenant_name;
  std::string output_directory;
  std::string start_lsn = "0/0";
  bool is_json = false;
};

Status create_output_directory(const std::filesystem::path& path) {
  RETURN_IF_ERROR(make_directories(path));
  std::error_code error;
  if (std::filesystem::is_empty(path, error)) return OkStatus();
  return make_error(StatusCode::kFailedPrecondition, "{} is not an empty directory", path.string());
}

Status copy_wal(ClusterClient& cluster, const proto::TenantRecord& tenant, Lsn lsn, Lsn end_lsn,
                const std::filesystem::path& output_directory) {
  rpc::Client& client = cluster.get_client();
  log_client::LogReader reader(&client, std::nullopt, client.get_executor(), TimelineId(tenant.timeline()),
                               tenant.keepers(), "");
  for (TimePoint deadline = Clock::now() + kKeeperTimeout; lsn < end_lsn;) {
    const auto chunk = cluster.run(reader.read(lsn, 1s));
    if (chunk.ok() && !chunk->wal.empty()) {
      const auto wal = std::string_view(chunk->wal).substr(0, end_lsn - lsn);
      RETURN_IF_ERROR(wal::write_segment_files(output_directory, lsn, wal));
      lsn = lsn + wal.size();
      deadline = Clock::now() + kKeeperTimeout;
    } else if (Clock::now() > deadline || !(chunk.ok() || absl::IsDeadlineExceeded(chunk.status()))) {
      return add_context(
          chunk.ok() ? absl::UnavailableError("no keeper has it") : chunk.status(),
          fmt::format("cannot read the WAL at {} (--start skips WAL beyond the retention period)", lsn));
    }
  }
  return OkStatus();
}

Status export_wal(ClusterClient& cluster, const ExportOptions& options) {
  ASSIGN_OR_RETURN(const Lsn requested_lsn, parse_lsn(options.start_lsn));
  ASSIGN_OR_RETURN(const proto::TenantRecord tenant, cluster.find_tenant(options.tenant_name));
  ASSIGN_OR_RETURN(const Lsn end_lsn, cluster.run(log_client::find_current_commit_lsn(
                                          &cluster.get_client(), TimelineId(tenant.timeline()),
                                          tenant.keepers(), kKeeperTimeout)));
  if (requested_lsn > end_lsn) {
    return make_error(StatusCode::kOutOfRange, "--start={} is beyond the end of the WAL, {}", requested_lsn,
                      end_lsn);
  }
  const Lsn start_lsn = std::max(wal::get_segment_start(requested_lsn), Lsn(tenant.start_lsn()));
  RETURN_IF_ERROR(create_output_directory(options.output_directory));
  // pg_waldump does not check the system identifier.
  RETURN_IF_ERROR(wal::write_segment_files(options.output_directory, wal::get_segment_start(start_lsn),
                                           wal::make_segment_prefix(/*system_identifier=*/0, start_lsn)));
  RETURN_IF_ERROR(copy_wal(cluster, tenant, start_lsn, end_lsn, options.output_directory));
  options.is_json ? print_json({{"start_lsn", to_string(start_lsn)}, {"end_lsn", to_string(end_lsn)}})
                  : fmt::print("--start={} --end={}\n", start_lsn, end_lsn);
  return OkStatus();
}

}  // namespace

void add_export_wal_command(CLI::App& tenant, CommandLine& command_line) {
  const auto options = std::make_shared<ExportOptions>();
  CLI::App* command = command_line.add_cluster_command(
      tenant, "export-wal",
      "Write a tenant's committed WAL as segment files and print their range for pg_waldump",
      [options](ClusterClient& cluster) { return export_wal(cluster, *options); });
  command->add_option("name", options->tenant_name, "The tenant")->required();
  command->add_option("directory", options->output_directory, "A new or empty directory")->required();
  add_json_flag(command, options->is_json);
  command->add_option("--start", options->start_lsn, "Begin with the segment that contains this LSN");
}

}  // namespace baton::cli
