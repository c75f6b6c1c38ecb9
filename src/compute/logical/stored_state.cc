#include "compute/logical/stored_state.h"

#include <fcntl.h>

#include "common/bytes.h"
#include "common/checksum.h"
#include "common/file.h"
#include "common/units.h"
#include "compute/spec.h"
#include "wal/record/byte_reader.h"
#include "wal/replication_files.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/xact.h"
#include "access/xloginsert.h"
#include "catalog/pg_control.h"
#include "replication/slot.h"
#include "storage/fd.h"
}

namespace baton::compute {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMappingDirectory = "pg_logical/mappings";
/// Page servers keep the mappings in memory. An entry has 36 bytes and describes one catalog row.
constexpr uint64_t kMaxMappingBytes = 32 * kMiB;
/// REPLICATION_STATE_MAGIC of PostgreSQL's origin.c.
constexpr uint32_t kOriginCheckpointMagic = 0x1257DADE;

shmem_startup_hook_type previous_startup_hook = nullptr;

/// Raises the error of `operation` after its objects are destroyed.
template <class Operation>
void run_or_raise(const char* description, Operation operation) {
  const char* cause = nullptr;
  if (const Status status = operation(); !status.ok()) cause = pstrdup(status.ToString().c_str());
  if (cause != nullptr) ereport(ERROR, errcode(ERRCODE_IO_ERROR), errmsg("%s: %s", description, cause));
}

std::string get_snapshot_path(uint64_t lsn) {
  return fmt::format("pg_logical/snapshots/{:X}-{:X}.snap", LSN_FORMAT_ARGS(lsn));
}

XLogRecPtr log_file(std::string_view prefix, std::string_view name, std::string_view content) {
  std::string data =
      fmt::format("{}{}{}{}{}", view_bytes(wal::ReplicationFileHeader()), prefix, name, '\0', content);
  XLogBeginInsert();
  XLogRegisterData(data.data(), data.size());
  return XLogInsert(RM_XLOG_ID, XLOG_NOOP);
}

uint64_t measure_mapping_bytes() {
  uint64_t total_bytes = 0;
  std::error_code error;
  for (fs::directory_iterator entry(kMappingDirectory, error), end; entry != end; entry.increment(error)) {
    const uint64_t size_bytes = entry->file_size(error);
    if (!error) total_bytes += size_bytes + entry->path().native().size();
  }
  return total_bytes;
}

Status write_file(const fs::path& path, std::string_view content) {
  return write_file_atomically(path, content, Durability::kUnsynced);
}

Status restore_slot(std::string_view name, std::string_view content) {
  wal::ByteReader reader(content);
  const auto header = reader.read_value<wal::StoredSlotHeader>();
  if (header.timeline != get_spec().timeline()) return OkStatus();
  const fs::path directory = fs::path("pg_replslot") / name;
  if (MakePGDirectory(directory.c_str()) != 0) return make_errno_error(errno, "mkdir " + directory.string());
  RETURN_IF_ERROR(write_file(directory / "state", reader.read_bytes(header.state_bytes)));
  if (reader.get_remaining().empty()) return OkStatus();
  return write_file(get_snapshot_path(header.restart_lsn), reader.get_remaining());
}

/// Concurrent callers write equal bytes and truncate nothing, so they need no lock.
Status write_packed_mappings() {
  const StatusOr<std::string> content = read_file(wal::kPackedMappingsFile);
  if (absl::IsNotFound(content.status())) return OkStatus();
  RETURN_IF_ERROR(content.status());
  for (wal::ByteReader reader(*content); !reader.get_remaining().empty();) {
    const fs::path path = fs::path(kMappingDirectory) / reader.read_terminated_string();
    ASSIGN_OR_RETURN(const FileDescriptor mapping, open_file(path, O_WRONLY | O_CREAT));
    RETURN_IF_ERROR(write_at(mapping.get(), reader.read_bytes(reader.read_value<uint32_t>()), 0));
  }
  return remove_tree(wal::kPackedMappingsFile);
}

Status restore_files() {
  std::string origins(view_bytes(kOriginCheckpointMagic));
  std::error_code error;
  for (fs::directory_iterator entry(".", error), end; entry != end; entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (!name.starts_with(wal::kReplicationFilePrefix)) continue;
    ASSIGN_OR_RETURN(const std::string content, read_file(name));
    if (name.starts_with(wal::kSlotFilePrefix)) {
      RETURN_IF_ERROR(restore_slot(name.substr(wal::kSlotFilePrefix.size()), content));
    } else if (name.starts_with(wal::kOriginFilePrefix)) {
      // PostgreSQL's entry is a 2-byte id, 6 bytes of padding and the remote LSN.
      append_value(origins, uint64_t{std::strtoul(&name[wal::kOriginFilePrefix.size()], nullptr, 10)});
      origins += content;
    }
  }
  if (error) return make_errno_error(error.value(), "cannot list the data directory");
  // Without a slot, nothing else would let a checkpoint find and remove them.
  if (fs::is_empty("pg_replslot", error)) RETURN_IF_ERROR(write_packed_mappings());
  append_value(origins, compute_crc32c(origins));
  return write_file("pg_logical/replorigin_checkpoint", origins);
}

/// Runs in the postmaster, after the start gate.
void restore_state() {
  if (previous_startup_hook != nullptr) previous_startup_hook();
  run_or_raise("cannot restore replication slots and origins", restore_files);
}

}  // namespace

void init_stored_replication_state() {
  previous_startup_hook = std::exchange(shmem_startup_hook, restore_state);
}

void save_slot(const ReplicationSlotPersistentData* slot, const char* state, size_t state_bytes) {
  const wal::StoredSlotHeader header = {
      .timeline = get_spec().timeline(),
      .restart_lsn = slot->invalidated == RS_INVAL_NONE ? slot->restart_lsn : InvalidXLogRecPtr,
      .is_persistent = slot->persistency == RS_PERSISTENT,
      .state_bytes = static_cast<uint32_t>(state_bytes)};
  XLogRecPtr end_lsn = InvalidXLogRecPtr;
  run_or_raise("cannot save a replication slot", [&] {
    // A slot has no snapshot until its restart position first advances.
    const StatusOr<std::string> snapshot = read_file(get_snapshot_path(header.restart_lsn));
    if (!snapshot.ok() && !absl::IsNotFound(snapshot.status())) return snapshot.status();
    end_lsn = log_file(wal::kSlotFilePrefix, NameStr(slot->name),
                       fmt::format("{}{}{}", view_bytes(header), std::string_view(state, state_bytes),
                                   snapshot.value_or("")));
    return OkStatus();
  });
  XLogFlush(end_lsn);
}

void remove_slot(const char* name) {
  XLogFlush(log_file(wal::kSlotFilePrefix, name, ""));
  // An error only postpones their removal.
  write_packed_mappings().IgnoreError();
}

void save_all_slots() {
  for (int index = 0; index < max_replication_slots; ++index) {
    ReplicationSlot& slot = ReplicationSlotCtl->replication_slots[index];
    SpinLockAcquire(&slot.mutex);
    slot.dirty = slot.just_dirtied = true;
    SpinLockRelease(&slot.mutex);
  }
  CheckPointReplicationSlots(/*is_shutdown=*/false);
}

void unpack_mappings() {
  static bool is_unpacked = false;
  if (!is_unpacked) run_or_raise("cannot restore the rewrite mappings", write_packed_mappings);
  is_unpacked = true;
}

void save_mapping(const char* path) {
  unpack_mappings();
  // A rewrite writes all its files before it completes the first.
  static TransactionId measured_xid = InvalidTransactionId;
  if (measured_xid != GetCurrentTransactionId() && measure_mapping_bytes() > kMaxMappingBytes) {
    ereport(ERROR, errcode(ERRCODE_PROGRAM_LIMIT_EXCEEDED),
            errmsg("replication slots would need more than " UINT64_FORMAT " bytes of rewrite mappings",
                   kMaxMappingBytes),
            errhint("Rewrite this catalog after the slots have caught up."));
  }
  measured_xid = GetCurrentTransactionId();
  run_or_raise("cannot save a rewrite mapping", [&]() -> Status {
    ASSIGN_OR_RETURN(const std::string content, read_file(path));
    log_file(wal::kMappingFilePrefix, fs::path(path).filename().native(), content);
    return OkStatus();
  });
}

void remove_mapping(const char* name) {
  // The positions that make the mapping obsolete must precede its removal in the WAL.
  static XLogRecPtr saved_restart_lsn = InvalidXLogRecPtr;
  const XLogRecPtr restart_lsn = ReplicationSlotsComputeLogicalRestartLSN();
  if (restart_lsn == InvalidXLogRecPtr || restart_lsn != saved_restart_lsn) save_all_slots();
  saved_restart_lsn = restart_lsn;
  log_file(wal::kMappingFilePrefix, name, "");
}

void save_termination_file(size_t file_index, std::string_view content) {
  log_file(wal::kTerminationFilePrefix, std::to_string(file_index), content);
}

void save_quota_reserves_file(std::string_view content) { log_file(wal::kQuotaReservesFile, "", content); }

void save_requirements_file(std::string_view content) { log_file(wal::kRequirementsFile, "", content); }

void save_cron_minute_file(std::string_view content) {
  log_file(wal::kCronMinuteFile, "", content);
  // A launcher that restarts in this term reads the file.
  run_or_raise("cannot save the minute of pg_cron",
               [&] { return write_file(wal::kCronMinuteFile, content); });
}

}  // namespace baton::compute
