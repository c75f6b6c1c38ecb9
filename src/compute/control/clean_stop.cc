#include "compute/control/clean_stop.h"

#include <unistd.h>

#include <atomic>

#include "common/file.h"
#include "common/ids.h"
#include "compute/control/control_session.h"
#include "compute/control/process_pause.h"
#include "compute/control/sequence_values.h"
#include "compute/control/unlogged_pages.h"
#include "compute/gateway/pooled_backend.h"
#include "compute/logical/stored_state.h"
#include "compute/logical/subscriptions.h"
#include "compute/logical/undelivered_changes.h"
#include "compute/logical/wal_senders.h"
#include "compute/session/listen_channels.h"
#include "compute/shared_memory.h"
#include "protocol/compute_control.pb.h"
#include "wal/baton_records.h"
#include "wal/startup/archive.h"

#include "compute/worker_sleep.h"

extern "C" {
#include "access/xact.h"
#include "access/xloginsert.h"
#include "catalog/pg_control.h"
#include "libpq/auth.h"
#include "storage/proc.h"
#include "storage/procsignal.h"
#include "utils/pgstat_internal.h"
}

namespace baton::compute {
namespace {

constexpr const char* kStatementsFile = PGSTAT_STAT_PERMANENT_DIRECTORY "/pg_stat_statements.stat";
/// Page servers keep the record in memory. About 500,000 relations have this much, compressed.
constexpr size_t kMaxArchiveBytes = 16 * kMiB;
constexpr size_t kMaxStatisticsFileBytes = 256 * kMiB;
/// The texts of pg_stat_statements are truncated to the first of these lengths with which the archive fits.
constexpr std::array kStatementTextLimits = {INT_MAX, 2048, 128};
/// Clients wait during the barrier.
constexpr Duration kBarrierTimeout = 5s;
/// The last part of kBarrierTimeout, in which a final stop also pauses processes.
constexpr Duration kPauseTimeout = 2s;
constexpr Duration kTerminationInterval = 50ms;

struct StopState {
  std::atomic<bool> is_stopped;
  std::atomic<bool> are_sessions_handed_over;
  std::atomic<bool> has_inherited_state;
  std::atomic<uint32_t> direct_client_count;
  /// Of the last stop; 0 before the first one.
  std::atomic<uint64_t> barrier_generation;
};

StopState* state = nullptr;

bool can_modify_tenant() { return OidIsValid(MyDatabaseId) && !IsPrivilegedSession; }

void wait_while_stopped() {
  while (state->is_stopped) sleep_in_worker(10ms);
}

void commit_record(std::string payload) {
  wal::CleanStopHeader header;
  XLogBeginInsert();
  XLogRegisterData(reinterpret_cast<char*>(&header), sizeof(header));
  XLogRegisterData(payload.data(), payload.size());
  XLogFlush(XLogInsert(RM_XLOG_ID, XLOG_NOOP));
}

/// A process that starts after the barrier waits here at the end of its initialization. The first ones of a
/// term revoke the inherited state, which until then survives a failed start.
void hold_commit(XactEvent event, void* /*argument*/) {
  if (event != XACT_EVENT_PRE_COMMIT || !IsInitProcessingMode() || !can_modify_tenant()) return;
  wait_while_stopped();
  if (!state->has_inherited_state) return;
  // The barrier of a stop waits for this process, so the revocation cannot follow that stop's record.
  commit_record("");
  state->has_inherited_state = false;
}

bool absorb_stop_barrier() {
  if (!state->is_stopped || !can_modify_tenant() || IsInitProcessingMode()) return true;
  // A drained backend has no session, so its termination is not worth a message.
  if (gateway::is_pooled_backend()) log_min_messages = PANIC;
  // The exit reports the statistics and absorbs the barrier.
  ProcDiePending = InterruptPending = true;
  SetLatch(MyLatch);
  return false;
}

/// Returns false if a process has not ended within `timeout`.
bool terminate_processes(Duration timeout) {
  stop_wal_senders();
  report_command_progress();
  const uint64 generation = EmitProcSignalBarrier(PROCSIGNAL_BARRIER_EXTENSION);
  state->barrier_generation = generation;
  const TimePoint deadline = Clock::now() + timeout;
  for (TimePoint termination_time; !IsProcSignalBarrierAbsorbed(generation); sleep_in_worker(1ms)) {
    if (Clock::now() >= deadline) return false;
    if (Clock::now() < termination_time) continue;
    // A process that is blocked in writing to its socket absorbs no barrier.
    terminate_wal_senders();
    // This wait has its own limit, whose result the agent must receive instead of assuming a hang.
    report_command_progress();
    termination_time = Clock::now() + kTerminationInterval;
  }
  return true;
}

bool is_autovacuum_running() {
  for (uint32 index = 0; index < ProcGlobal->allProcCount; ++index) {
    const PGPROC& process = ProcGlobal->allProcs[index];
    if (process.pid != 0 && OidIsValid(process.databaseId) &&
        process.procgloballist == &ProcGlobal->autovacFreeProcs)
      return true;
  }
  return false;
}

/// Removes the file at `path`. Returns false if `archive` would exceed the limits with it, and else adds it.
bool add_statistics_file(const char* path, wal::ArchiveWriter& archive) {
  std::error_code error;
  const uint64_t size_bytes = std::filesystem::file_size(path, error);
  if (error) return true;
  wal::ArchiveWriter extended_archive = archive;
  if (size_bytes <= kMaxStatisticsFileBytes) extended_archive.add_entry(path, read_file(path).value_or(""));
  unlink(path);
  if (size_bytes > kMaxStatisticsFileBytes || extended_archive.encode_archive().size() > kMaxArchiveBytes) {
    ereport(LOG, errmsg("discarding \"%s\", which has " UINT64_FORMAT " bytes", path, size_bytes));
    return false;
  }
  archive = std::move(extended_archive);
  return true;
}

std::string archive_statistics() {
  pgstat_before_server_shutdown(0, 0);
  pgStatLocal.shmem->is_shutdown = false;
  wal::ArchiveWriter archive;
  add_statistics_file(PGSTAT_STAT_PERMANENT_FILENAME, archive);
  if (strstr(shared_preload_libraries_string, "pg_stat_statements") != nullptr) {
    void* function = load_external_function("pg_stat_statements", "pgss_write_dump_file", true, nullptr);
    for (const int max_text_bytes : kStatementTextLimits) {
      reinterpret_cast<void (*)(int)>(function)(max_text_bytes);
      if (add_statistics_file(kStatementsFile, archive)) break;
    }
  }
  return archive.encode_archive();
}

/// Runs in the postmaster, after the start gate and before pg_stat_statements reads its file.
void restore_state() {
  const StatusOr<std::string> payload = read_file(wal::kCleanStopFile);
  if (absl::IsNotFound(payload.status())) return;
  proto::CleanStopState saved;
  Status status = payload.ok() ? decode_stored_message(*payload, saved) : payload.status();
  if (status.ok()) status = wal::extract_archive(saved.archive(), ".");
  if (!status.ok())
    ereport(FATAL, errmsg("cannot restore the state of a clean stop: %s", status.ToString().c_str()));
  restore_unlogged_relations(saved);
  state->has_inherited_state = true;
  session::set_inherited_listener_epoch(saved.listener_epoch());
}

}  // namespace

void init_clean_stop() {
  register_shared_memory(
      "baton clean stop", [] { return sizeof(StopState); },
      [](std::span<char> memory) {
        state = new (memory.data()) StopState();
        restore_state();
      });
  init_process_pause(is_stopped_cleanly);
  extension_barrier_hook = absorb_stop_barrier;
  RegisterXactCallback(hold_commit, nullptr);
}

void register_direct_client() {
  if (state == nullptr) return;
  // Either this process sees the flag, or stop_cleanly_if_idle sees the count.
  ++state->direct_client_count;
  on_shmem_exit([](int, Datum) { --state->direct_client_count; }, 0);
  wait_while_stopped();
}

void set_sessions_handed_over(bool is_handed_over) {
  if (state != nullptr) state->are_sessions_handed_over = is_handed_over;
}

bool try_withdraw_handover() {
  // A replica hands its sessions over only before its end.
  if (state == nullptr || state->is_stopped) return false;
  // Either this process sees the stop, or stop_cleanly sees the withdrawal.
  state->are_sessions_handed_over = false;
  const bool is_stopped = state->is_stopped;
  if (is_stopped) state->are_sessions_handed_over = true;
  return !is_stopped;
}

void stop_cleanly(bool may_pause_processes) {
  state->is_stopped = true;
  if (!state->are_sessions_handed_over) {
    ereport(LOG, errmsg("abandoning the clean stop, because the sessions have resumed"));
    state->is_stopped = false;
    return;
  }
  const bool have_processes_ended =
      terminate_processes(may_pause_processes ? kBarrierTimeout - kPauseTimeout : kBarrierTimeout);
  if (!have_processes_ended && !(may_pause_processes && pause_processes(kPauseTimeout))) {
    ereport(LOG,
            errmsg("abandoning the clean stop, because a process has not ended within " INT64_FORMAT " ms",
                   to_milliseconds(kBarrierTimeout)));
    state->is_stopped = false;
    return;
  }
  proto::CleanStopState saved;
  StartTransactionCommand();
  // The id of a paused transaction may be in unlogged rows but not in the WAL. This later id precludes its
  // reuse.
  if (!have_processes_ended) GetTopTransactionId();
  log_exact_sequence_values();
  save_unlogged_relations(saved);
  CommitTransactionCommand();
  confirm_delivered_changes();
  save_all_slots();
  saved.set_archive(archive_statistics());
  saved.set_listener_epoch(session::get_handed_over_listener_epoch());
  commit_record(encode_stored_message(saved));
}

void stop_cleanly_if_idle() {
  if (state->is_stopped.exchange(true)) return;
  if (state->direct_client_count == 0 && !is_autovacuum_running() && !has_active_subscription())
    return stop_cleanly();
  state->is_stopped = false;
}

void resume_after_stop() {
  if (state->is_stopped) commit_record("");
  state->is_stopped = false;
}

bool has_uninterruptible_process() { return !IsProcSignalBarrierAbsorbed(state->barrier_generation); }

bool is_stopped_cleanly() { return state->is_stopped; }

}  // namespace baton::compute
