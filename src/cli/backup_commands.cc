#include <absl/strings/ascii.h>
#include <absl/time/time.h>

#include <thread>

#include "backup/index.h"
#include "backup/verification.h"
#include "backup/wal_gaps.h"
#include "cli/commands.h"
#include "cli/table.h"
#include "common/file.h"
#include "common/lost_data.h"
#include "node/node_options.h"
#include "object_store/version_rollback.h"
#include "pageserver/layer/layer_store.h"

namespace baton::cli {
namespace {

using proto::BackupReport;

constexpr Duration kCopyTimeout = 30 * 24h;
constexpr Duration kStatusTimeout = 15s;
constexpr Duration kProgressInterval = 10s;
/// A wait ends when the cluster has reported errors for this long.
constexpr Duration kMaxErrorDuration = 60s;

struct Options {
  std::string bucket_file;
  std::vector<std::string> tenant_names;
  std::string time;
  bool is_continuous = false;
  bool accepts_data_loss = false;
  bool replaces_passwords = false;
  bool skips_wait = false;
  bool is_json = false;
};

StatusOr<proto::BackupBucket> read_bucket_file(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(Settings settings, Settings::load(path, {}));
  const object_store::S3Options options = node::read_object_store_options(settings);
  proto::BackupBucket bucket;
  bucket.set_passphrase(settings.get_string("passphrase", options.secret_key));
  if (bucket.passphrase().empty())
    settings.reject("passphrase", "it is required without object_store.secret_key");
  RETURN_IF_ERROR(settings.validate());
  bucket.set_endpoint(options.endpoint);
  bucket.set_bucket(options.bucket);
  bucket.set_region(options.region);
  bucket.set_access_key(options.access_key);
  bucket.set_secret_key(options.secret_key);
  bucket.set_credentials_command(options.credentials_command);
  bucket.set_is_virtual_hosted(options.is_virtual_hosted);
  if (options.ca_file.empty()) return bucket;
  ASSIGN_OR_RETURN(std::string authorities, read_file(options.ca_file));
  if (authorities.find("-----BEGIN ") == std::string::npos)
    return make_error(StatusCode::kInvalidArgument, "object_store.ca_file={} has no PEM certificate",
                      options.ca_file);
  // The field must be UTF-8, and only the text around the certificates can be other than ASCII.
  std::erase_if(authorities, [](char character) { return !absl::ascii_isascii(character); });
  bucket.set_extra_authorities(std::move(authorities));
  return bucket;
}

/// Returns an error if the report has one. Replaced histories appear only in JSON, or with an error.
Status print_report(BackupReport report, bool is_json) {
  std::ranges::sort(*report.mutable_entries(), {},
                    [](const auto& entry) { return std::tie(entry.name(), entry.state()); });
  Json rows = Json::array();
  size_t error_count = 0;
  for (const BackupReport::Entry& entry : report.entries()) {
    const TimelineId timeline(entry.timeline());
    if (!entry.error().empty()) {
      fmt::print(stderr, "baton: tenant {}, timeline {}: {}\n", entry.name(), timeline, entry.error());
      ++error_count;
    }
    if (!entry.lost_wal().empty()) {
      fmt::print(stderr,
                 "baton: tenant {}, timeline {}: the copy lacks the WAL {}, which the cluster had lost. "
                 "Restore points in that range can fail\n",
                 entry.name(), timeline,
                 backup::format_wal_gaps({entry.lost_wal().begin(), entry.lost_wal().end()}));
    }
    if (entry.state() == "replaced" && entry.error().empty() && !is_json) continue;
    const bool has_copy = entry.time_us() != 0;
    const std::string time =
        absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMicros(entry.time_us()), absl::UTCTimeZone());
    const Duration lag = std::chrono::floor<std::chrono::milliseconds>(
        std::chrono::microseconds(report.time_us() - entry.time_us()));
    rows.push_back(
        {{"name", entry.name()},
         {"timeline", to_string(timeline)},
         {"state", entry.error().empty() ? entry.state() : "failed"},
         {"end_lsn", has_copy ? Json(to_string(Lsn(entry.end_lsn()))) : Json()},
         {"complete_until", has_copy ? Json(time) : Json()},
         {"is_final", entry.is_final()},
         {"lag_seconds",
          has_copy && report.job_id() != 0 ? Json(entry.is_final() ? 0 : to_seconds(lag)) : Json()}});
  }
  std::vector<std::string> columns = {"name", "state", "end_lsn", "complete_until"};
  if (report.job_id() != 0) columns.emplace_back("lag_seconds");
  if (is_json) {
    print_json({{"timelines", rows},
                {"transferred_bytes", report.copied_bytes()},
                {"continuous_bucket", report.job_id() != 0 ? Json(report.bucket_name()) : Json()},
                {"unfinished_restoration_count", report.restoration_count()}});
  } else if (!rows.empty()) {
    print_table(rows, columns);
  }
  if (std::fflush(stdout) != 0) return make_errno_error(errno, "cannot write the report");
  if (error_count > 0)
    return make_error(StatusCode::kUnavailable, "{} of {} timelines have failed", error_count,
                      report.entries_size());
  const std::string& error = report.error().empty() ? report.restoration_error() : report.error();
  return error.empty() ? OkStatus() : absl::UnavailableError(error);
}

/// Outlasts the election of a controller.
StatusOr<BackupReport> read_status(ClusterClient& cluster) {
  for (const TimePoint deadline = Clock::now() + kStatusTimeout;; std::this_thread::sleep_for(250ms)) {
    auto report =
        cluster.call_role<BackupReport>("controller", proto::GetBackupStatusRequest(), kStatusTimeout);
    if (!is_retryable(report.status()) || Clock::now() >= deadline) return report;
  }
}

bool has_backup_error(const BackupReport& report) {
  return !report.error().empty() ||
         !std::ranges::all_of(report.entries(), &std::string::empty, &BackupReport::Entry::error);
}

bool has_restoration_error(const BackupReport& report) { return !report.restoration_error().empty(); }

/// Returns the first status without `count_pending` items, or one for which `has_error` has lasted.
StatusOr<BackupReport> wait_for_status(ClusterClient& cluster, std::string_view description,
                                       bool (*has_error)(const BackupReport&),
                                       const std::function<size_t(const BackupReport&)>& count_pending) {
  TimePoint progress_time = Clock::now();
  for (TimePoint success_time = Clock::now();; std::this_thread::sleep_for(250ms)) {
    ASSIGN_OR_RETURN(BackupReport report, read_status(cluster));
    const TimePoint now = Clock::now();
    if (!has_error(report)) success_time = now;
    const size_t pending_count = count_pending(report);
    if (pending_count == 0 || now > success_time + kMaxErrorDuration) return report;
    if (Clock::now() < progress_time + kProgressInterval) continue;
    progress_time = Clock::now();
    fmt::print(stderr, "waiting for {} {}; the cluster continues if this command ends\n", pending_count,
               description);
  }
}

/// Prints `report`, in which each deleted tenant that `reply` holds needs a final copy.
Status print_creation_report(const BackupReport& reply, BackupReport report, bool is_json) {
  Status status;
  if (std::ranges::any_of(report.entries(), &BackupReport::Entry::has_new_lost_wal)) {
    status = absl::DataLossError(
        "the copy has every commit, but lacks restore points. `baton tenant flush` uploads the WAL that "
        "keepers still have. Repeat this command to copy that, or to continue without it");
  }
  for (const uint64_t timeline : reply.held_timelines()) {
    const auto entry = std::ranges::find(*report.mutable_entries(), timeline, &BackupReport::Entry::timeline);
    if (entry == report.mutable_entries()->end()) {
      status =
          make_error(StatusCode::kNotFound, "the backup has no copy of timeline {}", TimelineId(timeline));
    } else if (!entry->is_final() && entry->error().empty()) {
      const std::string node_ids = fmt::format("{}", fmt::join(entry->awaited_nodes(), ", "));
      entry->set_error(
          fmt::format("the copy may lack the last commits, because the deletion awaits {}. Start the nodes "
                      "that are down, or "
                      "drain those whose disks are lost, and repeat the command",
                      node_ids.empty() ? "object storage" : node_ids));
    }
  }
  RETURN_IF_ERROR(print_report(std::move(report), is_json));
  return status;
}

Status create_backup(ClusterClient& cluster, const Options& options) {
  proto::CreateBackupRequest request;
  ASSIGN_OR_RETURN(*request.mutable_bucket(), read_bucket_file(options.bucket_file));
  request.mutable_tenant_names()->Add(options.tenant_names.begin(), options.tenant_names.end());
  request.set_is_continuous(options.is_continuous);
  ASSIGN_OR_RETURN(const auto reply, cluster.call_role<BackupReport>("controller", request, kCopyTimeout));
  if (reply.job_id() == 0) return print_creation_report(reply, reply, options.is_json);
  const auto is_pending = [&](const BackupReport::Entry& entry) {
    return entry.state() == "active" ? entry.time_us() < reply.time_us()
                                     : entry.end_lsn() == 0 || entry.lacks_end();
  };
  ASSIGN_OR_RETURN(const auto report,
                   wait_for_status(cluster, "timelines", has_backup_error, [&](const BackupReport& status) {
                     return std::max<size_t>(std::ranges::count_if(status.entries(), is_pending),
                                             status.is_starting() ? 1 : 0);
                   }));
  if (report.job_id() == 0)
    return absl::AbortedError("the continuous backup was stopped before it had every commit");
  return print_creation_report(reply, report, options.is_json);
}

Status verify_backup(const Options& options) {
  ASSIGN_OR_RETURN(const proto::BackupBucket settings, read_bucket_file(options.bucket_file));
  ASSIGN_OR_RETURN(const auto report,
                   backup::verify_backup(backup::open_bucket(settings), options.tenant_names,
                                         settings.passphrase(), pageserver::verify_layer));
  return print_report(report, options.is_json);
}

Status restore_backup(ClusterClient& cluster, const Options& options) {
  proto::RestoreBackupRequest request;
  ASSIGN_OR_RETURN(*request.mutable_bucket(), read_bucket_file(options.bucket_file));
  request.mutable_tenant_names()->Add(options.tenant_names.begin(), options.tenant_names.end());
  request.set_accepts_data_loss(options.accepts_data_loss);
  request.set_replaces_passwords(options.replaces_passwords);
  ASSIGN_OR_RETURN(const auto report, cluster.call_role<BackupReport>("controller", request, kCopyTimeout));
  size_t incomplete_count = 0;
  for (const BackupReport::Entry& entry : report.entries()) {
    if (entry.has_lost_passwords())
      fmt::print(stderr,
                 "baton: the deleted tenant {} has new passwords: its own have an earlier passphrase\n",
                 entry.name());
    if (entry.wal_error().empty()) continue;
    fmt::print(stderr, "baton: tenant {}, timeline {}: in the backup, {}\n", entry.name(),
               TimelineId(entry.timeline()), entry.wal_error());
    ++incomplete_count;
  }
  RETURN_IF_ERROR(add_context(print_report(report, options.is_json), "repeat the command to continue"));
  Status wal_status =
      incomplete_count == 0
          ? OkStatus()
          : make_error(
                StatusCode::kDataLoss,
                "{} timelines are restored without some of their WAL. If you can repair the backup, purge "
                "their tenants and restore them again",
                incomplete_count);
  if (options.accepts_data_loss &&
      std::ranges::count(report.entries(), "active", &BackupReport::Entry::state) > 0) {
    fmt::print(stderr,
               "later commits are lost; once a tenant's clients have resolved their tokens, run:\n"
               "  baton tenant set NAME --reset {}\n",
               kDataLostAfterParameter);
  }
  fmt::print(stderr,
             "the tenants accept connections, and need the second bucket until their data is copied\n");
  if (options.skips_wait) return wal_status;
  ASSIGN_OR_RETURN(const auto status, wait_for_status(cluster, "restorations", has_restoration_error,
                                                      [](const BackupReport& current) -> size_t {
                                                        if (current.is_restoration_stopped()) return 0;
                                                        return std::max<size_t>(
                                                            current.restoration_count(),
                                                            current.restoration_error().empty() ? 0 : 1);
                                                      }));
  if (!status.restoration_error().empty()) return absl::UnavailableError(status.restoration_error());
  fmt::print(stderr, "the cluster's own bucket has all restored data\n");
  return wal_status;
}

Status print_status(ClusterClient& cluster, const Options& options) {
  ASSIGN_OR_RETURN(const BackupReport report, read_status(cluster));
  if (!options.is_json) {
    fmt::print("Continuous backup: {}\nUnfinished restorations: {}\n",
               report.job_id() != 0 ? report.bucket_name() : "none", report.restoration_count());
  }
  return print_report(report, options.is_json);
}

Status roll_back_backup(const Options& options) {
  ASSIGN_OR_RETURN(const proto::BackupBucket settings, read_bucket_file(options.bucket_file));
  absl::Time time;
  if (!absl::ParseTime(absl::RFC3339_full, options.time, &time, nullptr))
    return make_error(StatusCode::kInvalidArgument, "--to {:?} is no time such as 2027-01-09T12:00:00Z",
                      options.time);
  ASSIGN_OR_RETURN(
      const size_t object_count,
      object_store::roll_back_objects(backup::make_s3_options(settings), backup::kRootPrefix,
                                      std::string(backup::kRootPrefix) + backup::kIndexKey, time));
  fmt::print("{} objects have their earlier state again\n", object_count);
  const auto verify_copy = [&]() -> Status {
    const backup::Bucket bucket = backup::open_bucket(settings);
    RETURN_IF_ERROR(backup::mark_rolled_back(bucket, absl::ToUnixMicros(time)));
    ASSIGN_OR_RETURN(const auto report,
                     backup::verify_backup(bucket, {}, std::nullopt, pageserver::verify_layer));
    return print_report(report, /*is_json=*/false);
  };
  return add_context(verify_copy(),
                     "the bucket is rolled back, but the copy of that time fails its verification");
}

}  // namespace

void add_backup_commands(CLI::App& app, CommandLine& command_line) {
  const auto options = std::make_shared<Options>();
  CLI::App& group = add_group(app, "backup", "Copy tenants to a second bucket, and restore them from it");
  const auto add_cluster_command = [&](const char* name, const char* description, auto action) {
    return command_line.add_cluster_command(
        group, name, description, [=](ClusterClient& cluster) { return action(cluster, *options); });
  };
  CLI::App* create = add_cluster_command("create", "Create or update the copy", create_backup);
  CLI::App* status = add_cluster_command(
      "status", "Show the continuous backup's lag, and unfinished restorations", print_status);
  add_cluster_command(
      "stop", "End the continuous backup, and keep its copy", [](ClusterClient& cluster, const Options&) {
        return cluster.call_role<proto::Empty>("controller", proto::StopBackupRequest(), kControllerTimeout)
            .status();
      });
  CLI::App* verify =
      command_line.add_command(group, "verify", "Read and check the whole copy; needs no cluster",
                               [=] { return verify_backup(*options); });
  CLI::App* restore =
      add_cluster_command("restore", "Add the copy's tenants to this cluster", restore_backup);
  CLI::App* roll_back =
      command_line.add_command(group, "roll-back", "Return a versioned second bucket to an earlier time",
                               [=] { return roll_back_backup(*options); });
  for (CLI::App* command : {create, verify, restore, roll_back}) {
    command
        ->add_option(command == create ? "--to" : "--from", options->bucket_file,
                     "A TOML file with the second bucket's [object_store]")
        ->required()
        ->check(CLI::ExistingFile);
  }
  for (CLI::App* command : {create, verify, restore})
    command->add_option("--tenant", options->tenant_names, "Only these tenants")
        ->type_name("NAME")
        ->delimiter(',');
  for (CLI::App* command : {create, status, verify, restore})
    command->add_flag("--json", options->is_json, "Print JSON");
  create
      ->add_flag("--continuous", options->is_continuous, "The cluster keeps the copy of all tenants current")
      ->excludes("--tenant");
  restore->add_flag("--accept-data-loss", options->accepts_data_loss,
                    "State that the first site is stopped, and give up its later commits");
  restore->add_flag("--new-passwords", options->replaces_passwords,
                    "Generate passwords, if the passphrase is lost");
  restore->add_flag("--no-wait", options->skips_wait, "Return once the tenants accept connections");
  roll_back->add_option("--to", options->time, "ISO 8601 with a UTC offset")->type_name("TIME")->required();
}

}  // namespace baton::cli
