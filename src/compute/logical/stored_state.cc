#include "compute/logical/stored_state.h"

#include <fcntl.h>

#include "common/bytes.h"
#include "common/checksum.h"
#include "common/file.h"
#include "common/units.h"
#include "compute/logical/slot_reader.h"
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
/// Page servers keep the mappings in memory, so further ones are stored as a MappingReference. An entry has
/// 36 bytes and describes one catalog row.
constexpr uint64_t kMaxInlineMappingBytes = 32 * kMiB;
/// Each reference still takes memory.
constexpr uint64_t kMaxMappingCount = 400'000;
/// For each inherited MappingReference, it has the mapping's name, a zero byte and the reference.
constexpr const char* kMappingReferencesFile = "baton_mapping_references";
/// REPLICATION_STATE_MAGIC of PostgreSQL's origin.c.
constexpr uint32_t kOriginCheckpointMagic = 0x1257DADE;

/// Replaces a mapping's content. Release 0.2.0 fails to decode with it, because it is shorter than an entry.
struct MappingReference {
  /// The start of a record with kMappingHeader, which follows every position from which a slot needs it.
  uint64_t record_lsn;
  uint64_t size_bytes;
};
constexpr wal::BatonRecordHeader kMappingHeader = {.type = 0x50414D42,  // "BMAP"
                                                   .flags = wal::BatonRecordHeader::kIgnorable};

struct MappingTotals {
  uint64_t file_count = 0;
  uint64_t size_bytes = 0;
};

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

MappingReference log_mapping_content(std::string_view content) {
  // The zeros keep the content from being read as the footer of a request record.
  std::string data = fmt::format("{}{}{}", view_bytes(kMappingHeader), content, std::string(32, '\0'));
  XLogBeginInsert();
  XLogRegisterData(data.data(), data.size());
  XLogInsert(RM_XLOG_ID, XLOG_NOOP);
  return {ProcLastRecPtr, content.size()};
}

MappingTotals measure_mappings() {
  MappingTotals totals;
  std::error_code error;
  for (fs::directory_iterator entry(kMappingDirectory, error), end; entry != end; entry.increment(error)) {
    const uint64_t size_bytes = entry->file_size(error);
    if (error) continue;
    ++totals.file_count;
    totals.size_bytes += size_bytes + entry->path().native().size();
  }
  return totals;
}

Status write_file(const fs::path& path, std::string_view content) {
  return write_file_atomically(path, content, Durability::kUnsynced);
}

Status write_without_truncation(const fs::path& path, std::string_view content) {
  ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_WRONLY | O_CREAT));
  return write_at(file.get(), content, 0);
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

/// Concurrent callers write equal bytes and truncate nothing, so they need no lock. The file of a reference
/// stays empty until resolve_mapping_references.
Status write_packed_mappings() {
  const StatusOr<std::string> content = read_file(wal::kPackedMappingsFile);
  if (absl::IsNotFound(content.status())) return OkStatus();
  RETURN_IF_ERROR(content.status());
  std::string references;
  for (wal::ByteReader reader(*content); !reader.get_remaining().empty();) {
    const std::string_view name = reader.read_terminated_string();
    const std::string_view mapping = reader.read_bytes(reader.read_value<uint32_t>());
    const bool is_reference = mapping.size() == sizeof(MappingReference);
    if (is_reference) references += fmt::format("{}{}{}", name, '\0', mapping);
    RETURN_IF_ERROR(
        write_without_truncation(fs::path(kMappingDirectory) / name, is_reference ? "" : mapping));
  }
  if (!references.empty()) RETURN_IF_ERROR(write_without_truncation(kMappingReferencesFile, references));
  return remove_tree(wal::kPackedMappingsFile);
}

/// Fills the inherited mappings whose content is in the WAL at or after `restart_lsn`. Decoding from there
/// needs no other, and the WAL before it may be deleted.
void resolve_mapping_references(XLogRecPtr restart_lsn) {
  // An error skips destructors.
  static std::string references;
  run_or_raise("cannot read the references to rewrite mappings", [] {
    StatusOr<std::string> content = read_file(kMappingReferencesFile);
    references = content.value_or("");
    return absl::IsNotFound(content.status()) ? OkStatus() : content.status();
  });
  for (wal::ByteReader reader(references); !reader.get_remaining().empty();) {
    const std::string_view name = reader.read_terminated_string();
    const auto reference = reader.read_value<MappingReference>();
    std::error_code error;
    if (reference.record_lsn < restart_lsn ||
        fs::file_size(fs::path(kMappingDirectory) / name, error) == reference.size_bytes || error)
      continue;
    read_inherited_record(reference.record_lsn, [&](std::string_view data) {
      run_or_raise("cannot restore a rewrite mapping", [&] {
        if (!data.starts_with(view_bytes(kMappingHeader)) ||
            data.size() < sizeof(kMappingHeader) + reference.size_bytes)
          return make_error(StatusCode::kDataLoss, "the record at {} is not the content of {}",
                            Lsn(reference.record_lsn), name);
        return write_without_truncation(fs::path(kMappingDirectory) / name,
                                        data.substr(sizeof(kMappingHeader), reference.size_bytes));
      });
    });
  }
  std::string().swap(references);
}

/// Creates the files of the mappings that this term has inherited, unless a process has done so.
void unpack_mappings() {
  static bool is_unpacked = false;
  if (!is_unpacked) run_or_raise("cannot restore the rewrite mappings", write_packed_mappings);
  is_unpacked = true;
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

void prepare_mappings_for_decoding() {
  unpack_mappings();
  static XLogRecPtr resolved_lsn = PG_UINT64_MAX;
  const XLogRecPtr restart_lsn =
      MyReplicationSlot == nullptr ? InvalidXLogRecPtr : MyReplicationSlot->data.restart_lsn;
  if (XLogRecPtrIsInvalid(restart_lsn) || restart_lsn >= resolved_lsn) return;
  resolve_mapping_references(restart_lsn);
  resolved_lsn = restart_lsn;
}

void save_mapping(const char* path) {
  unpack_mappings();
  // A rewrite writes all its files before it completes the first.
  static TransactionId measured_xid = InvalidTransactionId;
  static MappingTotals totals;
  if (measured_xid != GetCurrentTransactionId()) totals = measure_mappings();
  measured_xid = GetCurrentTransactionId();
  if (totals.file_count > kMaxMappingCount) {
    ereport(
        ERROR, errcode(ERRCODE_PROGRAM_LIMIT_EXCEEDED),
        errmsg("replication slots would need more than " UINT64_FORMAT " rewrite mappings", kMaxMappingCount),
        errhint("Rewrite this catalog after the slots have caught up."));
  }
  run_or_raise("cannot save a rewrite mapping", [&]() -> Status {
    ASSIGN_OR_RETURN(std::string content, read_file(path));
    if (totals.size_bytes > kMaxInlineMappingBytes) {
      const MappingReference reference = log_mapping_content(content);
      content = view_bytes(reference);
    }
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
