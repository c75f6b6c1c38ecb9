#include "compute/logical/undelivered_changes.h"

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

#include "compute/postgres_api.h"

extern "C" {
#include "access/xact.h"
#include "replication/logical.h"
#include "replication/slot.h"
#include "storage/ipc.h"
#include "tcop/backend_startup.h"
#include "tcop/pquery.h"
}

namespace baton::compute {
namespace {

/// The slots whose pending_reader_count includes this process, each with its creation_count.
std::vector<std::pair<ReplicationSlot*, uint64_t>> pending_slots;

std::span<ReplicationSlot> get_slots() {
  if (max_replication_slots == 0) return {};
  return {ReplicationSlotCtl->replication_slots, static_cast<size_t>(max_replication_slots)};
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

}  // namespace

void consume_changes(uint64_t end_lsn) {
  ReplicationSlot& slot = *MyReplicationSlot;
  // A temporary slot ends with its term.
  if (slot.data.persistency != RS_PERSISTENT) return LogicalConfirmReceivedLocation(end_lsn);
  static bool has_callbacks = false;
  if (!std::exchange(has_callbacks, true)) {
    RegisterXactCallback(handle_transaction_event, nullptr);
    before_shmem_exit(handle_exit, 0);
  }

  const XLogRecPtr start_lsn = slot.data.confirmed_flush;
  SpinLockAcquire(&slot.mutex);
  const bool is_previous_result_delivered = slot.pending_reader_count == 0;
  SpinLockRelease(&slot.mutex);
  if (is_previous_result_delivered) LogicalConfirmReceivedLocation(start_lsn);
  const std::pair<ReplicationSlot*, uint64_t> identity(&slot, slot.creation_count);
  const bool is_new_reader = std::ranges::find(pending_slots, identity) == pending_slots.end();
  if (is_new_reader) pending_slots.push_back(identity);
  SpinLockAcquire(&slot.mutex);
  if (XLogRecPtrIsInvalid(slot.undelivered_lsn)) {
    slot.undelivered_lsn = start_lsn;
    slot.has_failed_reader = false;
  }
  if (is_new_reader) ++slot.pending_reader_count;
  slot.data.confirmed_flush = std::max(start_lsn, end_lsn);
  SpinLockRelease(&slot.mutex);
}

void finish_slot_reads() {
  if (!pending_slots.empty() && !IsTransactionOrTransactionBlock())
    release_pending_slots(/*has_failed=*/false);
}

void confirm_delivered_changes() {
  for (ReplicationSlot& slot : get_slots()) {
    SpinLockAcquire(&slot.mutex);
    if (slot.pending_reader_count == 0 && !slot.has_failed_reader) slot.undelivered_lsn = InvalidXLogRecPtr;
    SpinLockRelease(&slot.mutex);
  }
}

}  // namespace baton::compute
