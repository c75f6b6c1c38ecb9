#include "compute/logical/undelivered_changes.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <span>
#include <utility>
#include <vector>

#include "common/lost_transaction.h"
#include "compute/gateway/backend_io.h"
#include "compute/shared_memory.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/xact.h"
#include "catalog/objectaccess.h"
#include "replication/logical.h"
#include "replication/slot.h"
#include "storage/ipc.h"
#include "tcop/backend_startup.h"
#include "tcop/pquery.h"
#include "utils/fmgroids.h"
}

namespace baton::compute {
namespace {

/// The slots whose pending_reader_count includes this process, each with its creation_count.
std::vector<std::pair<ReplicationSlot*, uint64_t>> pending_slots;

constexpr Duration kDeliveryTimeout = 2s;

/// A bit for each slot whose undelivered result was lost. The slot's mutex orders its changes. A set bit
/// counts as a pending reader, so that a call that is already decoding does not confirm that result.
std::atomic<uint64_t>* lost_slot_mask = nullptr;
object_access_hook_type previous_access_hook = nullptr;

std::span<ReplicationSlot> get_slots() {
  if (max_replication_slots == 0) return {};
  return {ReplicationSlotCtl->replication_slots, static_cast<size_t>(max_replication_slots)};
}

size_t get_slot_index(const ReplicationSlot& slot) { return &slot - get_slots().data(); }

/// A tenant has at most 32 slots.
uint64_t get_slot_bit(const ReplicationSlot& slot) { return uint64_t{1} << get_slot_index(slot); }

/// The caller holds the slot's mutex.
void remove_pending_reader(ReplicationSlot& slot) {
  slot.pending_reader_count = std::max(slot.pending_reader_count - 1, 0);
}

/// Both the gateway and the backend call this after their changes to `session`, so one of them sees both.
void mark_lost_results(const gateway::SessionSlot& session) {
  const uint64_t read_slot_mask = session.read_slot_mask;
  if (read_slot_mask == 0 || session.slot_read_request_number < session.lost_request_number) return;
  for (ReplicationSlot& slot : get_slots()) {
    const uint64_t bit = get_slot_bit(slot);
    if ((read_slot_mask & bit) == 0) continue;
    SpinLockAcquire(&slot.mutex);
    slot.has_failed_reader = true;
    if ((lost_slot_mask->fetch_or(bit) & bit) == 0) ++slot.pending_reader_count;
    SpinLockRelease(&slot.mutex);
  }
}

/// Returns whether the slot has moved back. The caller holds its mutex, and no other process has acquired it.
bool rewind_slot(ReplicationSlot& slot) {
  const uint64_t bit = get_slot_bit(slot);
  if ((lost_slot_mask->fetch_and(~bit) & bit) == 0) return false;
  remove_pending_reader(slot);
  if (XLogRecPtrIsInvalid(slot.undelivered_lsn)) return false;
  return std::exchange(slot.data.confirmed_flush, slot.undelivered_lsn) != slot.undelivered_lsn;
}

/// Calls `update` with each slot of `pending_slots`, under its mutex.
void update_pending_slots(absl::FunctionRef<void(ReplicationSlot&)> update) {
  for (const auto& [slot, creation_count] : pending_slots) {
    SpinLockAcquire(&slot->mutex);
    // The slot may have been dropped and its entry reused.
    if (slot->creation_count == creation_count) update(*slot);
    SpinLockRelease(&slot->mutex);
  }
}

void mark_failed_reads() {
  update_pending_slots([](ReplicationSlot& slot) { slot.has_failed_reader = true; });
}

void release_pending_slots() {
  update_pending_slots(remove_pending_reader);
  pending_slots.clear();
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

void handle_transaction_event(XactEvent event, void* /*argument*/) {
  if (event != XACT_EVENT_ABORT && event != XACT_EVENT_COMMIT) return;
  if (event == XACT_EVENT_ABORT) mark_failed_reads();
  // A background worker or a procedure can consume a slot indefinitely, and must not retain all its WAL.
  if (MyClientTransport == nullptr || ActivePortal != nullptr) release_pending_slots();
}

void handle_exit(int /*code*/, Datum /*argument*/) {
  mark_failed_reads();
  release_pending_slots();
}

void add_pending_slot(ReplicationSlot& slot) {
  static bool has_callbacks = false;
  if (!std::exchange(has_callbacks, true)) {
    RegisterXactCallback(handle_transaction_event, nullptr);
    before_shmem_exit(handle_exit, 0);
  }
  const std::pair<ReplicationSlot*, uint64_t> identity(&slot, slot.creation_count);
  if (std::ranges::count(pending_slots, identity) > 0) return;
  pending_slots.push_back(identity);
  SpinLockAcquire(&slot.mutex);
  ++slot.pending_reader_count;
  SpinLockRelease(&slot.mutex);
}

/// Runs before a function uses the position of a slot, because decoding can already confirm the previous
/// result.
void prepare_slot_read(ObjectAccessType access, Oid class_id, Oid object_id, int sub_id, void* argument) {
  if (previous_access_hook != nullptr) previous_access_hook(access, class_id, object_id, sub_id, argument);
  constexpr std::array<Oid, 4> kFunctionIds = {
      F_PG_LOGICAL_SLOT_GET_BINARY_CHANGES, F_PG_LOGICAL_SLOT_GET_CHANGES,
      F_PG_LOGICAL_SLOT_PEEK_BINARY_CHANGES, F_PG_LOGICAL_SLOT_PEEK_CHANGES};
  constexpr std::array<Oid, 5> kPositionFunctionIds = {
      F_PG_COPY_LOGICAL_REPLICATION_SLOT_NAME_NAME, F_PG_COPY_LOGICAL_REPLICATION_SLOT_NAME_NAME_BOOL,
      F_PG_COPY_LOGICAL_REPLICATION_SLOT_NAME_NAME_BOOL_NAME, F_PG_GET_REPLICATION_SLOTS,
      F_PG_REPLICATION_SLOT_ADVANCE};
  if (access != OAT_FUNCTION_EXECUTE) return;
  const bool is_decoding = std::ranges::count(kFunctionIds, object_id) > 0;
  if (!is_decoding && std::ranges::count(kPositionFunctionIds, object_id) == 0) return;
  // A request that the client has sent without waiting for the previous result proves no delivery.
  const gateway::SessionSlot* session = gateway::claimed_session;
  const bool is_pipelined =
      is_decoding && session != nullptr && session->consumed_input_bytes <= session->pipelined_input_bytes;
  for (ReplicationSlot& slot : get_slots()) {
    SpinLockAcquire(&slot.mutex);
    if (slot.active_pid == 0) rewind_slot(slot);
    SpinLockRelease(&slot.mutex);
    if (is_pipelined && (session->read_slot_mask & get_slot_bit(slot)) != 0) add_pending_slot(slot);
  }
}

}  // namespace

void init_undelivered_changes() {
  register_shared_state("baton lost slot results", &lost_slot_mask);
  previous_access_hook = std::exchange(object_access_hook, prepare_slot_read);
}

void consume_changes(uint64_t end_lsn) {
  ReplicationSlot& slot = *MyReplicationSlot;
  // A temporary slot ends with its term.
  if (slot.data.persistency != RS_PERSISTENT) return LogicalConfirmReceivedLocation(end_lsn);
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
  SpinLockAcquire(&slot.mutex);
  if (XLogRecPtrIsInvalid(slot.undelivered_lsn)) {
    slot.undelivered_lsn = start_lsn;
    slot.has_failed_reader = false;
  }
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
    const bool has_timed_out = Clock::now() >= deadline;
    SpinLockAcquire(&slot.mutex);
    rewind_slot(slot);
    const bool is_pending = slot.pending_reader_count > 0 && !XLogRecPtrIsInvalid(slot.undelivered_lsn);
    if (is_pending && has_timed_out) slot.data.confirmed_flush = slot.undelivered_lsn;
    SpinLockRelease(&slot.mutex);
    if (!is_pending || has_timed_out) return;
  }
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
  for (ReplicationSlot& slot : get_slots()) {
    SpinLockAcquire(&slot.mutex);
    if (slot.pending_reader_count == 0 && !slot.has_failed_reader) slot.undelivered_lsn = InvalidXLogRecPtr;
    SpinLockRelease(&slot.mutex);
  }
}

}  // namespace baton::compute
