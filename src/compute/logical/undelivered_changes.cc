#include "compute/logical/undelivered_changes.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <span>
#include <utility>
#include <vector>

#include "common/lost_transaction.h"
#include "compute/gateway/backend_io.h"
#include "compute/log/builtin_calls.h"
#include "compute/log/outside_effects.h"
#include "compute/shared_memory.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/transam.h"
#include "access/xact.h"
#include "replication/logical.h"
#include "replication/slot.h"
#include "storage/ipc.h"
#include "storage/procarray.h"
#include "tcop/backend_startup.h"
#include "tcop/pquery.h"
#include "utils/fmgroids.h"
}

namespace baton::compute {
namespace {

constexpr Duration kDeliveryTimeout = 2s;
/// As a rewind_lsn, it selects the slot's undelivered_lsn.
constexpr XLogRecPtr kEarliestLsn = 1;

/// A slot can be dropped at any time, and its array entry reused.
struct SlotReference {
  ReplicationSlot* slot;
  uint64_t creation_count;

  bool operator==(const SlotReference&) const = default;

  /// Calls `update` under the slot's mutex, unless the entry has been reused.
  void update_slot(absl::FunctionRef<void(ReplicationSlot&)> update) const {
    SpinLockAcquire(&slot->mutex);
    if (slot->creation_count == creation_count) update(*slot);
    SpinLockRelease(&slot->mutex);
  }
};

/// One call's change of a slot's confirmed_flush.
struct SlotMove {
  SlotReference reference;
  XLogRecPtr start_lsn;
  XLogRecPtr end_lsn;
  /// False for pg_replication_slot_advance.
  bool returns_changes;
  /// The abort of this or an earlier open subtransaction reverts the move. Invalid once the move is final.
  SubTransactionId subtransaction_id;
};

/// A prepared transaction's moves of one slot. It counts as a pending reader of that slot.
struct PreparedMove {
  /// InvalidTransactionId if the entry is free, and kLockedEntryXid while a process uses the other fields.
  std::atomic<TransactionId> xid;
  SlotReference reference;
  XLogRecPtr start_lsn;
  /// The end of its last pg_replication_slot_advance, if any.
  XLogRecPtr advanced_lsn;
};
constexpr TransactionId kLockedEntryXid = BootstrapTransactionId;
std::array<PreparedMove, 1024>* prepared_moves = nullptr;

/// The slots whose pending_reader_count includes this process, and its moves of them.
std::vector<SlotReference> pending_slots;
std::vector<SlotMove> pending_moves;
/// An error has aborted a subtransaction of the current transaction.
bool has_failed_subtransaction = false;
/// The running procedure has committed since the last move, and returns no row.
bool has_procedure_committed = false;
/// The source of the running pg_copy_logical_replication_slot, until its copy has a position.
std::optional<SlotReference> copied_slot;

std::span<ReplicationSlot> get_slots() {
  if (max_replication_slots == 0) return {};
  return {ReplicationSlotCtl->replication_slots, static_cast<size_t>(max_replication_slots)};
}

size_t get_slot_index(const ReplicationSlot& slot) { return &slot - get_slots().data(); }

/// A tenant has at most 32 slots.
uint64_t get_slot_bit(const ReplicationSlot& slot) { return uint64_t{1} << get_slot_index(slot); }

bool is_acquired_by_other_process(const ReplicationSlot& slot) {
  return slot.active_pid != 0 && slot.active_pid != MyProcPid;
}

/// The caller holds the slot's mutex.
void remove_pending_reader(ReplicationSlot& slot) {
  slot.pending_reader_count = std::max(slot.pending_reader_count - 1, 0);
}

/// Makes the next reader start at `lsn`. Until then the request counts as a pending reader, so that a call
/// that is already decoding confirms nothing. The caller holds the slot's mutex.
void request_rewind(ReplicationSlot& slot, XLogRecPtr lsn) {
  const bool is_first_request = XLogRecPtrIsInvalid(slot.rewind_lsn);
  if (is_first_request) ++slot.pending_reader_count;
  slot.rewind_lsn = is_first_request ? lsn : std::min(slot.rewind_lsn, lsn);
}

/// Both the gateway and the backend call this after their changes to `session`, so one of them sees both.
void mark_lost_results(const gateway::SessionSlot& session) {
  const uint64_t read_slot_mask = session.read_slot_mask;
  if (read_slot_mask == 0 || session.slot_read_request_number < session.lost_request_number) return;
  for (ReplicationSlot& slot : get_slots()) {
    if ((read_slot_mask & get_slot_bit(slot)) == 0) continue;
    SpinLockAcquire(&slot.mutex);
    request_rewind(slot, kEarliestLsn);
    SpinLockRelease(&slot.mutex);
  }
}

/// Returns whether the slot has moved back. The caller holds its mutex, and no other process has acquired it.
bool rewind_slot(ReplicationSlot& slot) {
  const XLogRecPtr rewind_lsn = std::exchange(slot.rewind_lsn, InvalidXLogRecPtr);
  if (XLogRecPtrIsInvalid(rewind_lsn)) return false;
  remove_pending_reader(slot);
  const XLogRecPtr lsn = std::max(rewind_lsn, slot.undelivered_lsn);
  if (XLogRecPtrIsInvalid(slot.undelivered_lsn) || lsn >= slot.data.confirmed_flush) return false;
  slot.data.confirmed_flush = lsn;
  return true;
}

void update_pending_slots(absl::FunctionRef<void(ReplicationSlot&)> update) {
  for (const SlotReference& reference : pending_slots) reference.update_slot(update);
}

void release_pending_slots() {
  update_pending_slots(remove_pending_reader);
  pending_slots.clear();
  pending_moves.clear();
  has_failed_subtransaction = has_procedure_committed = false;
}

/// Makes `session` a pending reader of this process's slots until its proxy has released the current reply.
void request_acknowledgement(gateway::SessionSlot& session) {
  ++session.unacknowledged_reply_count;
  update_pending_slots([&](ReplicationSlot& slot) {
    std::optional<uint64_t>& creation_count = session.pending_creation_counts[get_slot_index(slot)];
    if (std::exchange(creation_count, slot.creation_count) != slot.creation_count)
      ++slot.pending_reader_count;
  });
  gateway::queue_state_update(kSlotResultKey, std::nullopt);
}

/// Reverts request_acknowledgement, unless a reply is unacknowledged.
void release_session_slots(gateway::SessionSlot& session) {
  if (session.read_slot_mask == 0) return;
  for (ReplicationSlot& slot : get_slots()) {
    SpinLockAcquire(&slot.mutex);
    // The backend increments this count before it takes the mutex.
    if (session.unacknowledged_reply_count == 0 &&
        std::exchange(session.pending_creation_counts[get_slot_index(slot)], std::nullopt) ==
            slot.creation_count)
      remove_pending_reader(slot);
    SpinLockRelease(&slot.mutex);
  }
}

/// Ends the committed reads of a procedure, which can run indefinitely and must not retain all its WAL. It
/// may have sent their results as notices, so this waits until the proxy has released its output.
void finish_procedure_reads() {
  gateway::SessionSlot& session = *gateway::claimed_session;
  const std::optional<std::string_view> reply = gateway::get_retained_reply();
  if (reply && reply->empty()) return release_pending_slots();
  request_acknowledgement(session);
  release_pending_slots();
  gateway::send_reply_chunk();
  for (const TimePoint deadline = Clock::now() + kDeliveryTimeout;
       session.unacknowledged_reply_count == 1 && Clock::now() < deadline; pg_usleep(200))
    CHECK_FOR_INTERRUPTS();
}

void revert_move(const SlotMove& move) {
  move.reference.update_slot([&](ReplicationSlot& slot) { request_rewind(slot, move.start_lsn); });
}

/// An advance has no result to deliver, so the next checkpoint may store its position.
void finalize_advance(ReplicationSlot& slot, XLogRecPtr end_lsn) {
  if (XLogRecPtrIsInvalid(slot.undelivered_lsn)) return;
  slot.undelivered_lsn = std::max(slot.undelivered_lsn, std::min(end_lsn, slot.data.confirmed_flush));
  slot.dirty = slot.just_dirtied = true;
}

void finalize_move(SlotMove& move) {
  move.subtransaction_id = InvalidSubTransactionId;
  if (move.returns_changes) return;
  move.reference.update_slot([&](ReplicationSlot& slot) { finalize_advance(slot, move.end_lsn); });
}

PreparedMove* lock_free_prepared_move() {
  for (PreparedMove& entry : *prepared_moves) {
    TransactionId free_xid = InvalidTransactionId;
    if (entry.xid.compare_exchange_strong(free_xid, kLockedEntryXid)) return &entry;
  }
  return nullptr;
}

/// Transfers the moves of the transaction that has just been prepared to `prepared_moves`. If that table is
/// full, the slot repeats their changes.
void prepare_moves() {
  for (const SlotReference& reference : pending_slots) {
    XLogRecPtr start_lsn = PG_UINT64_MAX;
    XLogRecPtr advanced_lsn = InvalidXLogRecPtr;
    for (SlotMove& move : pending_moves) {
      if (move.reference != reference || move.subtransaction_id == InvalidSubTransactionId) continue;
      move.subtransaction_id = InvalidSubTransactionId;
      start_lsn = std::min(start_lsn, move.start_lsn);
      if (!move.returns_changes) advanced_lsn = move.end_lsn;
    }
    if (start_lsn == PG_UINT64_MAX) continue;
    PreparedMove* entry = lock_free_prepared_move();
    if (entry == nullptr) {
      reference.update_slot([&](ReplicationSlot& slot) { request_rewind(slot, start_lsn); });
      continue;
    }
    reference.update_slot([](ReplicationSlot& slot) { ++slot.pending_reader_count; });
    entry->reference = reference;
    entry->start_lsn = start_lsn;
    entry->advanced_lsn = advanced_lsn;
    entry->xid = GetTopTransactionIdIfAny();
  }
}

/// Applies the outcome of each transaction in `prepared_moves` that has ended.
void finish_prepared_moves() {
  for (PreparedMove& entry : *prepared_moves) {
    TransactionId xid = entry.xid;
    if (!TransactionIdIsNormal(xid) || TransactionIdIsInProgress(xid)) continue;
    // The slot's catalog_xmin retains the status of `xid`, unless the slot is dropped or invalidated.
    const bool is_committed =
        !TransactionIdPrecedes(xid, TransamVariables->oldestClogXid) && TransactionIdDidCommit(xid);
    if (!entry.xid.compare_exchange_strong(xid, kLockedEntryXid)) continue;
    entry.reference.update_slot([&](ReplicationSlot& slot) {
      is_committed ? finalize_advance(slot, entry.advanced_lsn) : request_rewind(slot, entry.start_lsn);
      remove_pending_reader(slot);
    });
    entry.xid = InvalidTransactionId;
  }
}

/// Releases the WAL before each advance. That is irreversible, so a transaction that has yet to write its
/// commit record leaves it to the slot's next reader.
void confirm_advances() {
  if (TransactionIdIsValid(GetTopTransactionIdIfAny())) return;
  for (SlotMove& move : pending_moves) {
    if (move.returns_changes || move.subtransaction_id == InvalidSubTransactionId) continue;
    std::optional<NameData> name;
    move.reference.update_slot([&](const ReplicationSlot& slot) {
      if (slot.in_use && !is_acquired_by_other_process(slot)) name = slot.data.name;
    });
    if (!name) continue;
    ReplicationSlotAcquire(NameStr(*name), /*nowait=*/true);
    finalize_move(move);
    LogicalConfirmReceivedLocation(move.end_lsn);
    ReplicationSlotRelease();
  }
}

/// An abort reverts its moves, with one exception. Drivers and pools roll back the transactions of clients
/// that only read, and such a consumer would otherwise get the same changes forever.
void abort_moves(SubTransactionId subtransaction_id, bool is_requested_by_client, TransactionId xid) {
  const bool keeps_moves = is_requested_by_client && !has_failed_subtransaction &&
                           !TransactionIdIsValid(xid) && !has_write_without_xid();
  // The parent transaction can still fail.
  if (keeps_moves && subtransaction_id != TopSubTransactionId) return;
  const auto is_aborted = [&](const SlotMove& move) { return move.subtransaction_id >= subtransaction_id; };
  for (SlotMove& move : pending_moves) {
    if (is_aborted(move)) keeps_moves ? finalize_move(move) : revert_move(move);
  }
  std::erase_if(pending_moves, is_aborted);
}

/// Call it during an abort. After an error, the status changes only when the abort is complete.
bool is_executing_rollback() { return TransactionBlockStatusCode() == 'E'; }

void commit_moves() {
  const bool is_in_procedure = MyClientTransport != nullptr && ActivePortal != nullptr;
  // A procedure that has written nothing has the result only in its variables, which an error discards.
  const bool is_result_volatile = is_in_procedure && !TransactionIdIsValid(GetTopTransactionIdIfAny());
  for (SlotMove& move : pending_moves) {
    if (move.subtransaction_id == InvalidSubTransactionId) continue;
    move.subtransaction_id = TopSubTransactionId;
    if (!is_result_volatile || !move.returns_changes) finalize_move(move);
  }
  has_procedure_committed = is_in_procedure && ActivePortal->tupDesc == nullptr;
}

void handle_transaction_event(XactEvent event, void* /*argument*/) {
  copied_slot.reset();
  if (pending_slots.empty()) return;
  if (event == XACT_EVENT_PRE_COMMIT) return confirm_advances();
  if (event == XACT_EVENT_ABORT) {
    abort_moves(TopSubTransactionId, is_executing_rollback(), GetTopTransactionIdIfAny());
  } else if (event == XACT_EVENT_COMMIT) {
    commit_moves();
  } else if (event == XACT_EVENT_PREPARE) {
    prepare_moves();
  } else {
    return;
  }
  has_failed_subtransaction = false;
  if (MyClientTransport == nullptr) release_pending_slots();
}

void handle_subtransaction_event(SubXactEvent event, SubTransactionId subtransaction_id,
                                 SubTransactionId /*parent_id*/, void* /*argument*/) {
  copied_slot.reset();
  if (pending_slots.empty() || event != SUBXACT_EVENT_ABORT_SUB) return;
  // Decoding aborts a subtransaction for each transaction that it replays.
  has_failed_subtransaction |= !is_executing_rollback() && MyReplicationSlot == nullptr;
  abort_moves(subtransaction_id, is_executing_rollback(), GetCurrentTransactionIdIfAny());
}

/// Runs before PostgreSQL aborts the open transaction. `exit_code` is 0 after a disconnect. After a fatal
/// error, even the result of a committed move may be lost.
void handle_exit(int exit_code, Datum /*argument*/) {
  if (exit_code == 0) {
    abort_moves(TopSubTransactionId, /*is_requested_by_client=*/true, GetTopTransactionIdIfAny());
  } else {
    std::ranges::for_each(pending_moves, revert_move);
  }
  release_pending_slots();
}

void register_callbacks() {
  static bool has_callbacks = false;
  if (std::exchange(has_callbacks, true)) return;
  RegisterSubXactCallback(handle_subtransaction_event, nullptr);
  before_shmem_exit(handle_exit, 0);
}

void add_pending_slot(ReplicationSlot& slot) {
  register_callbacks();
  const SlotReference reference = {&slot, slot.creation_count};
  if (std::ranges::count(pending_slots, reference) > 0) return;
  pending_slots.push_back(reference);
  SpinLockAcquire(&slot.mutex);
  ++slot.pending_reader_count;
  SpinLockRelease(&slot.mutex);
}

/// Runs before a function uses the position of a slot, because decoding can already confirm the previous
/// result.
void prepare_slot_read(bool is_decoding) {
  finish_prepared_moves();
  // A request that the client has sent without waiting for the previous result proves no delivery.
  const gateway::SessionSlot* session = gateway::claimed_session;
  const bool is_pipelined =
      is_decoding && session != nullptr && session->consumed_input_bytes <= session->pipelined_input_bytes;
  for (ReplicationSlot& slot : get_slots()) {
    SpinLockAcquire(&slot.mutex);
    if (!is_acquired_by_other_process(slot)) rewind_slot(slot);
    SpinLockRelease(&slot.mutex);
    if (is_pipelined && (session->read_slot_mask & get_slot_bit(slot)) != 0) add_pending_slot(slot);
  }
}

/// Returns the position before the results of `reference` that other processes can still lose, or 0 if there
/// are none.
XLogRecPtr find_pending_lsn(const SlotReference& reference) {
  const auto own_reader_count = std::ranges::count(pending_slots, reference);
  XLogRecPtr lsn = InvalidXLogRecPtr;
  reference.update_slot([&](const ReplicationSlot& slot) {
    if (slot.pending_reader_count > own_reader_count && slot.undelivered_lsn < slot.data.confirmed_flush)
      lsn = slot.undelivered_lsn;
  });
  return lsn;
}

/// Waits for a pending result of the source slot, so that its copy repeats no result that is about to arrive.
void prepare_slot_copy(FunctionCallInfo call) {
  register_callbacks();
  prepare_slot_read(/*is_decoding=*/false);
  ReplicationSlot* source = SearchNamedReplicationSlot(NameStr(*DatumGetName(call->args[0].value)), true);
  if (source == nullptr) return;
  const SlotReference reference = {source, source->creation_count};
  for (const TimePoint deadline = Clock::now() + kDeliveryTimeout;
       !XLogRecPtrIsInvalid(find_pending_lsn(reference)) && Clock::now() < deadline; pg_usleep(5000)) {
    CHECK_FOR_INTERRUPTS();
    prepare_slot_read(/*is_decoding=*/false);
  }
  copied_slot = reference;
}

}  // namespace

void init_undelivered_changes() {
  register_shared_state("baton prepared slot moves", &prepared_moves);
  // Callbacks run in reverse order of registration, so this one follows the commits on foreign servers.
  RegisterXactCallback(handle_transaction_event, nullptr);
  watch_builtin_calls({F_PG_LOGICAL_SLOT_GET_BINARY_CHANGES, F_PG_LOGICAL_SLOT_GET_CHANGES,
                       F_PG_LOGICAL_SLOT_PEEK_BINARY_CHANGES, F_PG_LOGICAL_SLOT_PEEK_CHANGES},
                      [](FunctionCallInfo) { prepare_slot_read(/*is_decoding=*/true); });
  watch_builtin_calls(
      {F_PG_COPY_LOGICAL_REPLICATION_SLOT_NAME_NAME, F_PG_COPY_LOGICAL_REPLICATION_SLOT_NAME_NAME_BOOL,
       F_PG_COPY_LOGICAL_REPLICATION_SLOT_NAME_NAME_BOOL_NAME},
      prepare_slot_copy);
  watch_builtin_calls({F_PG_GET_REPLICATION_SLOTS, F_PG_REPLICATION_SLOT_ADVANCE},
                      [](FunctionCallInfo) { prepare_slot_read(/*is_decoding=*/false); });
}

void consume_changes(uint64_t end_lsn, bool returns_changes) {
  ReplicationSlot& slot = *MyReplicationSlot;
  if (has_procedure_committed) finish_procedure_reads();
  const XLogRecPtr start_lsn = slot.data.confirmed_flush;
  SpinLockAcquire(&slot.mutex);
  const bool is_previous_result_delivered = slot.pending_reader_count == 0;
  const bool has_skipped_lost_result = rewind_slot(slot);
  SpinLockRelease(&slot.mutex);
  if (has_skipped_lost_result) {
    ereport(ERROR, errcode(ERRCODE_OBJECT_IN_USE),
            errmsg("the previous result of replication slot \"%s\" was lost during this call",
                   NameStr(slot.data.name)),
            errhint("The next call returns those changes."));
  }
  if (is_previous_result_delivered) LogicalConfirmReceivedLocation(start_lsn);
  add_pending_slot(slot);
  if (end_lsn > start_lsn) {
    pending_moves.push_back(
        {{&slot, slot.creation_count}, start_lsn, end_lsn, returns_changes, GetCurrentSubTransactionId()});
  }
  SpinLockAcquire(&slot.mutex);
  if (XLogRecPtrIsInvalid(slot.undelivered_lsn)) slot.undelivered_lsn = start_lsn;
  slot.data.confirmed_flush = std::max(start_lsn, end_lsn);
  SpinLockRelease(&slot.mutex);
  if (gateway::SessionSlot* session = gateway::claimed_session) {
    session->slot_read_request_number = session->request_number.load();
    session->read_slot_mask |= get_slot_bit(slot);
    mark_lost_results(*session);
  }
}

void handle_lost_replies(gateway::SessionSlot& session, uint64_t request_number) {
  session.lost_request_number = request_number;
  mark_lost_results(session);
}

void handle_delivered_reply(gateway::SessionSlot& session) {
  if (session.unacknowledged_reply_count == 0) return;
  --session.unacknowledged_reply_count;
  release_session_slots(session);
}

void cancel_acknowledgements(gateway::SessionSlot& session) {
  session.unacknowledged_reply_count = 0;
  release_session_slots(session);
}

void rewind_streamed_slot() {
  ReplicationSlot& slot = *MyReplicationSlot;
  for (const TimePoint deadline = Clock::now() + kDeliveryTimeout;; pg_usleep(5000)) {
    CHECK_FOR_INTERRUPTS();
    finish_prepared_moves();
    const bool has_timed_out = Clock::now() >= deadline;
    SpinLockAcquire(&slot.mutex);
    rewind_slot(slot);
    const bool is_pending = slot.pending_reader_count > 0 && !XLogRecPtrIsInvalid(slot.undelivered_lsn);
    if (is_pending && has_timed_out) slot.data.confirmed_flush = slot.undelivered_lsn;
    SpinLockRelease(&slot.mutex);
    if (!is_pending || has_timed_out) return;
  }
}

void rewind_slot_copy() {
  if (!copied_slot || MyReplicationSlot == nullptr ||
      XLogRecPtrIsInvalid(MyReplicationSlot->data.confirmed_flush))
    return;
  const SlotReference source = *std::exchange(copied_slot, std::nullopt);
  XLogRecPtr lsn = find_pending_lsn(source);
  // The source can also have moved back since PostgreSQL has read its position.
  if (XLogRecPtrIsInvalid(lsn))
    source.update_slot([&](const ReplicationSlot& slot) { lsn = slot.data.confirmed_flush; });
  if (XLogRecPtrIsInvalid(lsn)) return;
  ReplicationSlot& copy = *MyReplicationSlot;
  SpinLockAcquire(&copy.mutex);
  copy.data.confirmed_flush = std::min(copy.data.confirmed_flush, lsn);
  SpinLockRelease(&copy.mutex);
}

void finish_slot_reads() {
  if (pending_slots.empty() || IsTransactionOrTransactionBlock()) return;
  gateway::SessionSlot& session = *gateway::claimed_session;
  request_acknowledgement(session);
  release_pending_slots();
  // The offset does not move before it is reached, so that a client with an endless pipeline also releases
  // WAL.
  if (session.consumed_input_bytes >= session.pipelined_input_bytes)
    session.pipelined_input_bytes = session.received_input_bytes;
}

void confirm_delivered_changes() {
  finish_prepared_moves();
  for (ReplicationSlot& slot : get_slots()) {
    SpinLockAcquire(&slot.mutex);
    rewind_slot(slot);
    if (slot.pending_reader_count == 0) slot.undelivered_lsn = InvalidXLogRecPtr;
    SpinLockRelease(&slot.mutex);
  }
}

}  // namespace baton::compute
