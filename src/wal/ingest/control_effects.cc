#include "wal/baton_records.h"
#include "wal/ingest/record_effects.h"
#include "wal/replication_files.h"
#include "wal/request_record.h"

namespace baton::wal {
namespace {

/// Bounds the term-start WAL. A compute reserves about 2,000 transaction ids ahead.
constexpr uint64_t kMaxReservedXidCount = 1 << 20;
/// Bounds the memory and the snapshot of a timeline. A compute writes about half as much at most.
constexpr size_t kMaxCleanStopBytes = 32 << 20;

}  // namespace

void RecordEffects::apply_xlog_record() {
  switch (record_.info) {
    case XLOG_CHECKPOINT_SHUTDOWN:
      return apply_shutdown_checkpoint();
    case XLOG_CHECKPOINT_REDO:
      state_.pending_checkpoint = state_.cluster;
      state_.pending_checkpoint->files.erase(kCleanStopFile);
      state_.pending_checkpoint->control.checkPointCopy.redo = record_.start_lsn.value;
      return;
    case XLOG_CHECKPOINT_ONLINE:
      return apply_online_checkpoint();
    case XLOG_NOOP:
      return apply_baton_record();
    case XLOG_RESTORE_POINT:
      state_.keeps_clean_stop =
          record_.main_data.find(kKeptCleanStopName) == offsetof(xl_restore_point, rp_name);
      return;
    case XLOG_NEXTOID:
      get_counters().nextOid = reader_.read_value<Oid>();
      return;
    case XLOG_PARAMETER_CHANGE:
      return apply_parameter_change();
    case XLOG_FPW_CHANGE:
      get_counters().fullPageWrites = reader_.read_value<uint8_t>() != 0;
      return;
    default:
      return;
  }
}

void RecordEffects::apply_shutdown_checkpoint() {
  const auto checkpoint = reader_.read_value<CheckPoint>();
  // A checkpointer of an earlier release could log one amid other WAL, just before its server crashed.
  if (checkpoint.redo != record_.start_lsn.value) return;
  get_counters() = checkpoint;
  // See skip_xid_epochs.
  state_.cluster.rename_two_phase_files();
  state_.cluster.control.checkPoint = record_.start_lsn.value;
  if (!std::exchange(state_.keeps_clean_stop, false)) state_.cluster.files.erase(kCleanStopFile);
  drop_temporary_slots();
  state_.pending_checkpoint.reset();
  state_.latest_checkpoint = state_.cluster;
  state_.latest_checkpoint.files.erase(kCleanStopFile);
  // Only prepared transactions outlive a term.
  drop_uncommitted_relations();
}

void RecordEffects::apply_online_checkpoint() {
  // The counters date from the start of the checkpoint. nextOid wraps around, so it is no lower bound.
  const auto checkpoint = reader_.read_value<CheckPoint>();
  get_counters().nextXid.value = std::max(get_counters().nextXid.value, checkpoint.nextXid.value);
  advance_next_multixact(checkpoint.nextMulti, checkpoint.nextMultiOffset);
  advance_oldest_xid(checkpoint.oldestXid, checkpoint.oldestXidDB);
  advance_oldest_multixact(checkpoint.oldestMulti, checkpoint.oldestMultiDB);

  std::optional<ClusterState> at_redo = std::exchange(state_.pending_checkpoint, std::nullopt);
  if (!at_redo || at_redo->control.checkPointCopy.redo != checkpoint.redo) {
    is_malformed_ = true;
    return;
  }
  at_redo->control.checkPoint = record_.start_lsn.value;
  at_redo->control.checkPointCopy = checkpoint;
  state_.latest_checkpoint = *std::move(at_redo);
}

void RecordEffects::apply_parameter_change() {
  // The two flags are read as bytes, because a bool must not hold any other value than 0 and 1.
  const auto change = reader_.read_value<xl_parameter_change, offsetof(xl_parameter_change, wal_log_hints)>();
  ControlFileData& control = state_.cluster.control;
  control.MaxConnections = change.MaxConnections;
  control.max_worker_processes = change.max_worker_processes;
  control.max_wal_senders = change.max_wal_senders;
  control.max_prepared_xacts = change.max_prepared_xacts;
  control.max_locks_per_xact = change.max_locks_per_xact;
  control.wal_level = control.checkPointCopy.wal_level = change.wal_level;
  // No slot can decode the WAL that follows.
  if (change.wal_level < WAL_LEVEL_LOGICAL) drop_all_slots();
  control.wal_log_hints = reader_.read_value<uint8_t>() != 0;
  control.track_commit_timestamp = reader_.read_value<uint8_t>() != 0;
}

void RecordEffects::apply_baton_record() {
  if (is_request_record()) return;
  const std::string_view data = record_.main_data;
  if (const auto payload = parse_clean_stop(data)) return apply_clean_stop(*payload);
  if (data.starts_with(view_bytes(ReplicationFileHeader()))) return apply_replication_file();
  if (data.starts_with(view_bytes(XidReservation::kHeader))) return apply_xid_reservation();
  const auto header = reader_.read_value<BatonRecordHeader>();
  if (!reader_.has_overrun() && (header.flags & BatonRecordHeader::kIgnorable) == 0) unknown_header_ = header;
}

/// A request record of 0.1.0 has no header, so only its footer identifies it.
bool RecordEffects::is_request_record() const {
  const std::string_view data = record_.main_data;
  return find_session_key(record_) && !parse_clean_stop(data) &&
         !data.starts_with(view_bytes(ReplicationFileHeader())) &&
         !data.starts_with(view_bytes(XidReservation::kHeader));
}

void RecordEffects::apply_clean_stop(std::string_view payload) {
  state_.cluster.files.erase(kCleanStopFile);
  state_.keeps_clean_stop = false;
  if (!payload.empty() && payload.size() <= kMaxCleanStopBytes)
    state_.cluster.files[kCleanStopFile] = payload;
}

void RecordEffects::apply_xid_reservation() {
  const std::optional<XidReservation> reservation = parse_xid_reservation(record_.main_data);
  is_malformed_ = !reservation || reservation->limit > get_counters().nextXid.value + kMaxReservedXidCount;
  if (is_malformed_) return;
  state_.cluster.reserved_xid_limit = std::max(state_.cluster.reserved_xid_limit, reservation->limit);
}

}  // namespace baton::wal
