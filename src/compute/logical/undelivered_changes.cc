#include "compute/logical/undelivered_changes.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <span>
#include <utility>
#include <vector>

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

/// A bit for each slot whose undelivered result was lost. The slot's mutex orders its changes.
std::atomic<uint64_t>* lost_slot_mask = nullptr;
object_access_hook_type previous_access_hook = nullptr;

std::span<ReplicationSlot> get_slots() {
  if (max_replication_slots == 0) return {};
  return {ReplicationSlotCtl->replication_slots, static_cast<size_t>(max_replication_slots)};
}

/// A tenant has at most 32 slots.
uint64_t get_slot_bit(const ReplicationSlot& slot) { return uint64_t{1} << (&slot - get_slots().data()); }

/// Both the gateway and the backend call this after their changes to `session`, so one of them sees both.
void mark_lost_results(const gateway::SessionSlot& session) {
  const uint64_t read_slot_mask = session.read_slot_mask;
  if (read_slot_mask == 0 || session.slot_read_request_number < session.lost_request_number) return;
  for (ReplicationSlot& slot : get_slots()) {
    if ((read_slot_mask & get_slot_bit(slot)) == 0) continue;
    SpinLockAcquire(&slot.mutex);
    slot.has_failed_reader = true;
    *lost_slot_mask |= get_slot_bit(slot);
    SpinLockRelease(&slot.mutex);
  }
}

/// Returns whether the slot has moved back. The caller holds its mutex, and no other process has acquired it.
bool rewind_slot(ReplicationSlot& slot) {
  const uint64_t bit = get_slot_bit(slot);
  if ((lost_slot_mask->fetch_and(~bit) & bit) == 0 || XLogRecPtrIsInvalid(slot.undelivered_lsn)) return false;
  return std::exchange(slot.data.confirmed_flush, slot.undelivered_lsn) != slot.undelivered_lsn;
}

void release_pending_slots(bool has_failed) {
  for (const auto& [slot, creation_count] : pending_slots) {
    SpinLockAcquire(&slot->mutex);
    // The slot may have been dropped and its entry reused.
    if (slot->creation_count == creation_count) {
      slot->pending_reader_count = std::max(slot->pending_reader_count - 1, 0);
      slot->has_failed_reader |= has_failed;
    }
    SpinLockRelease(&slot->mutex);
  }
  pending_slots.clear();
}

void handle_transaction_event(XactEvent event, void* /*argument*/) {
  if (event == XACT_EVENT_ABORT) return release_pending_slots(/*has_failed=*/true);
  // A background worker or a procedure can consume a slot indefinitely, and must not retain all its WAL.
  if (event == XACT_EVENT_COMMIT && (MyClientTransport == nullptr || ActivePortal != nullptr))
    release_pending_slots(/*has_failed=*/false);
}

void handle_exit(int /*code*/, Datum /*argument*/) { release_pending_slots(/*has_failed=*/true); }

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

/// Runs before a function acquires its slot, because decoding can already confirm the previous result.
void prepare_slot_read(ObjectAccessType access, Oid class_id, Oid object_id, int sub_id, void* argument) {
  if (previous_access_hook != nullptr) previous_access_hook(access, class_id, object_id, sub_id, argument);
  constexpr std::array<Oid, 4> kFunctionIds = {
      F_PG_LOGICAL_SLOT_GET_BINARY_CHANGES, F_PG_LOGICAL_SLOT_GET_CHANGES,
      F_PG_LOGICAL_SLOT_PEEK_BINARY_CHANGES, F_PG_LOGICAL_SLOT_PEEK_CHANGES};
  if (access != OAT_FUNCTION_EXECUTE || std::ranges::count(kFunctionIds, object_id) == 0) return;
  // A request that the client has sent without waiting for the previous result proves no delivery.
  const gateway::SessionSlot* session = gateway::claimed_session;
  const bool is_pipelined =
      session != nullptr && session->consumed_input_bytes <= session->pipelined_input_bytes;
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

void finish_slot_reads() {
  if (pending_slots.empty() || IsTransactionOrTransactionBlock()) return;
  release_pending_slots(/*has_failed=*/false);
  // The offset does not move before it is reached, so that a client with an endless pipeline also releases
  // WAL.
  gateway::SessionSlot& session = *gateway::claimed_session;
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
