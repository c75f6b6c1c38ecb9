#include <absl/strings/numbers.h>

#include <algorithm>

#include "common/crypto.h"
#include "common/file.h"
#include "protocol/environment.pb.h"
#include "wal/ingest/cluster_state.h"
#include "wal/ingest/slru.h"
#include "wal/replication_files.h"
#include "wal/startup/startup.h"

namespace baton::wal {
namespace {

namespace fs = std::filesystem;

/// Parses file names such as "1259" and "1259_vm". initdb makes no relation with a second segment file.
std::optional<PageKey> parse_relation_path(const fs::path& path) {
  const std::string name = path.filename();
  const size_t suffix_start = std::min(name.find('_'), name.size());
  const auto* const suffix = std::ranges::find(kForkSuffixes, name.substr(suffix_start));
  PageKey key{.kind = static_cast<KeyKind>(suffix - kForkSuffixes.begin()),
              .tablespace = GLOBALTABLESPACE_OID};
  if (suffix == kForkSuffixes.end() || !absl::SimpleAtoi(name.substr(0, suffix_start), &key.relation))
    return std::nullopt;
  if (path.parent_path() == "global") return key;
  key.tablespace = DEFAULTTABLESPACE_OID;
  const bool is_in_database = path.parent_path().parent_path() == "base" &&
                              absl::SimpleAtoi(path.parent_path().filename().string(), &key.database);
  return is_in_database ? std::optional(key) : std::nullopt;
}

/// Returns the first page of an SLRU segment file.
std::optional<PageKey> parse_slru_path(const fs::path& path) {
  for (const Slru& slru : {kCommitLog, kMultiXactOffsets, kMultiXactMembers}) {
    uint32_t segment = 0;
    if (path.parent_path() == slru.directory && absl::SimpleHexAtoi(path.filename().string(), &segment)) {
      return PageKey{.kind = slru.kind, .block = segment * SLRU_PAGES_PER_SEGMENT};
    }
  }
  return std::nullopt;
}

/// Turns a cleanly shut down data directory into versions and a snapshot.
class Importer {
 public:
  Importer(fs::path data_directory, VersionSink& sink)
      : data_directory_(std::move(data_directory)), sink_(sink) {}

  StatusOr<std::string> import_all() {
    RETURN_IF_ERROR(import_control_file());
    std::error_code error;
    for (fs::recursive_directory_iterator entry(data_directory_, error), end; !error && entry != end;
         entry.increment(error)) {
      const fs::path path = entry->path().lexically_relative(data_directory_);
      if (entry->is_directory()) {
        state_.cluster.files.try_emplace(path.string() + "/");
      } else {
        RETURN_IF_ERROR(import_file(path));
      }
    }
    if (error) return make_errno_error(error.value(), fmt::format("list {}", data_directory_.string()));
    // The template needs nothing from a machine, so a new tenant's catalogs are not scanned.
    proto::Requirements requirements;
    requirements.set_is_initialized(true);
    state_.cluster.files[kRequirementsFile] = encode_stored_message(requirements);
    state_.latest_checkpoint = state_.cluster;
    return encode_snapshot(state_, position_);
  }

 private:
  Status import_control_file() {
    ControlFileData& control = state_.cluster.control;
    ASSIGN_OR_RETURN(const std::string content, read_file(data_directory_ / XLOG_CONTROL_FILE));
    content.copy(reinterpret_cast<char*>(&control), sizeof(control));
    if (control.state != DB_SHUTDOWNED) {
      return make_error(StatusCode::kInternal, "pg_control has state={}, not DB_SHUTDOWNED",
                        static_cast<int>(control.state));
    }
    // The log begins with a new segment, so that a tenant has only complete segments.
    const Lsn checkpoint_lsn(control.checkPoint);
    position_ = {control.system_identifier, checkpoint_lsn,
                 get_segment_start(checkpoint_lsn + kWalPageSize) + kWalSegmentSize};
    return OkStatus();
  }

  Status import_file(const fs::path& path) {
    const std::optional<PageKey> fork = parse_relation_path(path);
    const std::optional<PageKey> first_page = fork ? fork : parse_slru_path(path);
    if (!first_page && path.filename() != "PG_VERSION" && path.filename() != "pg_filenode.map")
      return OkStatus();
    ASSIGN_OR_RETURN(const std::string content, read_file(data_directory_ / path));
    if (!first_page) {
      state_.cluster.files[path] = content;
      return OkStatus();
    }
    PageKey key = *first_page;
    for (size_t offset = 0; offset + kPageSize <= content.size(); offset += kPageSize, ++key.block) {
      sink_.add_version(key, {position_.record_end_lsn, VersionKind::kImage,
                              std::string_view(content).substr(offset, kPageSize)});
    }
    if (fork) state_.relation_sizes.set_size(*fork, key.block, position_.record_end_lsn, sink_);
    return OkStatus();
  }

  fs::path data_directory_;
  VersionSink& sink_;
  TimelineState state_;
  LogPosition position_;
};

/// Single-user mode assigns OIDs below 16384, so pg_dump omits the extension.
Status run_script(const PostgresRuntime& runtime, const fs::path& data_directory, const std::string& database,
                  std::string_view script) {
  const ProcessOptions options =
      runtime.make_options("postgres",
                           {"--single", "-F", "-D", PostgresRuntime::kDataDirectory, "-c", "exit_on_error=on",
                            "-c", "full_page_writes=off", database},
                           data_directory);
  return add_context(run_process(options, script).status(),
                     fmt::format("cannot set up database {}", database));
}

Status initialize_data_directory(const PostgresRuntime& runtime, const fs::path& data_directory) {
  RETURN_IF_ERROR(runtime.create_private_directory(data_directory));
  // The builtin provider's order does not depend on the C library of the machine that runs a compute.
  const ProcessOptions initdb = runtime.make_options(
      "initdb",
      {"-D", PostgresRuntime::kDataDirectory, "--no-sync", "--no-instructions", "--auth=trust",
       fmt::format("--username={}", kAdminRole), "--encoding=UTF8", "--locale=C.UTF-8",
       "--locale-provider=builtin", "--set=dynamic_shared_memory_type=mmap"},
      data_directory);
  RETURN_IF_ERROR(add_context(run_process(initdb).status(), "initdb failed"));

  // Each line is one statement. The last VACUUM also freezes the shared catalogs.
  constexpr std::string_view kDatabaseScript = "CREATE EXTENSION baton\nANALYZE\nVACUUM FREEZE\n";
  RETURN_IF_ERROR(run_script(runtime, data_directory, "template1",
                             fmt::format("{0}CREATE ROLE {1} LOGIN CREATEDB CREATEROLE\n"
                                         "CREATE ROLE {2} LOGIN SUPERUSER\n"
                                         "CREATE DATABASE tenant OID {3} OWNER {1} STRATEGY file_copy\n",
                                         kDatabaseScript, kOwnerRole, kAgentRole, kTenantDatabaseOid)));
  return run_script(runtime, data_directory, "postgres", kDatabaseScript);
}

}  // namespace

StatusOr<std::string> create_template(const PostgresRuntime& runtime, const fs::path& scratch_directory,
                                      VersionSink& sink) {
  RETURN_IF_ERROR(make_directories(scratch_directory));
  const fs::path data_directory = scratch_directory / ("initdb-" + encode_hex(generate_random_bytes(8)));
  const Status status = initialize_data_directory(runtime, data_directory);
  StatusOr<std::string> snapshot = status.ok() ? Importer(data_directory, sink).import_all() : status;
  RETURN_IF_ERROR(remove_tree(data_directory));
  return snapshot;
}

}  // namespace baton::wal
