#include "agent/process/control_file.h"

#include <fcntl.h>

#include <sys/stat.h>

#include "common/bytes.h"
#include "common/checksum.h"
#include "common/file.h"

// PostgreSQL's headers come last because they redefine printf.
extern "C" {
#include <postgres.h>
// Needs the declarations above.
#include <access/heaptoast.h>
#include <catalog/catversion.h>
#include <catalog/pg_control.h>
#include <storage/large_object.h>
}

namespace baton::agent {
namespace {

/// Describes this build of PostgreSQL and no database.
std::string make_placeholder_control_file() {
  ControlFileData control;
  std::memset(&control, 0, sizeof(control));
  control.pg_control_version = PG_CONTROL_VERSION;
  control.catalog_version_no = CATALOG_VERSION_NO;
  control.maxAlign = MAXIMUM_ALIGNOF;
  control.floatFormat = FLOATFORMAT_VALUE;
  control.blcksz = BLCKSZ;
  control.relseg_size = RELSEG_SIZE;
  control.xlog_blcksz = XLOG_BLCKSZ;
  control.xlog_seg_size = DEFAULT_XLOG_SEG_SIZE;
  control.nameDataLen = NAMEDATALEN;
  control.indexMaxKeys = INDEX_MAX_KEYS;
  control.toast_max_chunk_size = TOAST_MAX_CHUNK_SIZE;
  control.loblksize = LOBLKSIZE;
  control.float8ByVal = FLOAT8PASSBYVAL;
  control.crc = compute_crc32c(view_bytes(control).substr(0, offsetof(ControlFileData, crc)));
  return std::string(view_bytes(control));
}

}  // namespace

Status write_placeholder_files(const std::filesystem::path& data_directory) {
  // The postmaster needs the first three. Creating the others now shortens the extraction during a swap.
  for (const char* name : {"global",
                           "pg_dynshmem",
                           "pg_notify",
                           "base",
                           "pg_commit_ts",
                           "pg_logical",
                           "pg_logical/mappings",
                           "pg_logical/snapshots",
                           "pg_multixact",
                           "pg_multixact/members",
                           "pg_multixact/offsets",
                           "pg_replslot",
                           "pg_serial",
                           "pg_snapshots",
                           "pg_stat",
                           "pg_stat_tmp",
                           "pg_subtrans",
                           "pg_tblspc",
                           "pg_twophase",
                           "pg_wal",
                           "pg_wal/archive_status",
                           "pg_wal/summaries",
                           "pg_xact"}) {
    if (mkdir((data_directory / name).c_str(), S_IRWXU) != 0) {
      return make_errno_error(errno, "cannot create " + (data_directory / name).string());
    }
  }
  RETURN_IF_ERROR(
      write_file_atomically(data_directory / "PG_VERSION", PG_MAJORVERSION "\n", Durability::kUnsynced));
  return write_file_atomically(data_directory / "global/pg_control", make_placeholder_control_file(),
                               Durability::kUnsynced);
}

StatusOr<PrimaryLimits> read_primary_limits(const std::filesystem::path& data_directory) {
  // A superuser can make the file arbitrarily large.
  ASSIGN_OR_RETURN(const auto file, open_file(data_directory / "global/pg_control", O_RDONLY));
  ControlFileData control{};
  RETURN_IF_ERROR(add_context(read_at(file.get(), {reinterpret_cast<char*>(&control), sizeof(control)}, 0),
                              "pg_control"));
  return PrimaryLimits{{"max_connections", control.MaxConnections},
                       {"max_worker_processes", control.max_worker_processes},
                       {"max_wal_senders", control.max_wal_senders},
                       {"max_prepared_transactions", control.max_prepared_xacts},
                       {"max_locks_per_transaction", control.max_locks_per_xact}};
}

}  // namespace baton::agent
