#include "compute/session/terminated_sessions.h"

#include <array>
#include <atomic>

#include "common/bytes.h"
#include "common/file.h"
#include "compute/logical/stored_state.h"
#include "compute/shared_memory.h"
#include "wal/replication_files.h"

#include "compute/postgres_api.h"

namespace baton::compute::session {
namespace {

constexpr char kTableName[] = "BatonTerminatedSessions";
/// Process ids are consecutive, so sessions that exist together rarely share a slot.
constexpr size_t kSlotCount = 16'384;
/// Limits the WAL of one termination, which rewrites the file of its slot.
constexpr size_t kSlotsPerFile = 256;

struct TerminationTable {
  /// Held while a file is encoded and logged, so that its last record has all earlier terminations.
  LWLock log_lock;
  /// By process id: the start time of the last session that was terminated, or 0.
  std::array<std::atomic<int64_t>, kSlotCount> start_times;
};

struct [[gnu::packed]] StoredTermination {
  uint16_t slot_index;
  int64_t start_time;
};

TerminationTable* table = nullptr;

size_t get_slot_index(int pid) { return static_cast<size_t>(pid) % kSlotCount; }

void load_file(size_t file_index) {
  const StatusOr<std::string> content =
      read_file(fmt::format("{}{}", wal::kTerminationFilePrefix, file_index));
  if (absl::IsNotFound(content.status())) return;
  if (!content.ok())
    ereport(FATAL, errmsg("cannot restore the terminated sessions: %s", content.status().ToString().c_str()));
  for (std::string_view rest = *content; rest.size() >= sizeof(StoredTermination);
       rest.remove_prefix(sizeof(StoredTermination))) {
    const auto entry = load_value<StoredTermination>(rest.data());
    table->start_times[get_slot_index(entry.slot_index)] = entry.start_time;
  }
}

void create_table(std::span<char> memory) {
  table = new (memory.data()) TerminationTable();
  const int tranche_id = LWLockNewTrancheId();
  LWLockRegisterTranche(tranche_id, kTableName);
  LWLockInitialize(&table->log_lock, tranche_id);
}

shmem_startup_hook_type previous_startup_hook = nullptr;

/// Runs in the postmaster, after the start gate.
void load_files() {
  if (previous_startup_hook != nullptr) previous_startup_hook();
  for (size_t file_index = 0; file_index < kSlotCount / kSlotsPerFile; ++file_index) load_file(file_index);
}

}  // namespace

void init_terminated_sessions() {
  register_shared_memory(kTableName, [] { return sizeof(TerminationTable); }, create_table);
  previous_startup_hook = std::exchange(shmem_startup_hook, load_files);
}

void add_terminated_session(int pid, int64_t start_time) {
  table->start_times[get_slot_index(pid)] = start_time;
}

bool is_session_terminated(int pid, int64_t start_time) {
  return table->start_times[get_slot_index(pid)] == start_time;
}

void save_terminated_session(int pid) {
  if (RecoveryInProgress()) return;
  const size_t file_index = get_slot_index(pid) / kSlotsPerFile;
  std::array<StoredTermination, kSlotsPerFile> entries = {};
  size_t entry_count = 0;
  LWLockAcquire(&table->log_lock, LW_EXCLUSIVE);
  for (size_t index = file_index * kSlotsPerFile; index < (file_index + 1) * kSlotsPerFile; ++index) {
    if (const int64_t start_time = table->start_times[index]; start_time != 0)
      entries[entry_count++] = {static_cast<uint16_t>(index), start_time};
  }
  save_termination_file(file_index, view_bytes(entries).substr(0, entry_count * sizeof(StoredTermination)));
  LWLockRelease(&table->log_lock);
}

}  // namespace baton::compute::session
