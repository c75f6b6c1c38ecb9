#include "compute/logical/undelivered_changes.h"

#include <algorithm>
#include <span>
#include <utility>

#include "compute/postgres_api.h"

extern "C" {
#include "access/xact.h"
#include "replication/logical.h"
#include "replication/slot.h"
}

namespace baton::compute {
namespace {

constexpr int kAbortedReaderPid = -1;

bool has_consumed_in_transaction = false;

std::span<ReplicationSlot> get_slots() {
  if (max_replication_slots == 0) return {};
  return {ReplicationSlotCtl->replication_slots, static_cast<size_t>(max_replication_slots)};
}

void handle_transaction_event(XactEvent event, void* /*argument*/) {
  if (event != XACT_EVENT_COMMIT && event != XACT_EVENT_PREPARE && event != XACT_EVENT_ABORT) return;
  if (!std::exchange(has_consumed_in_transaction, false)) return;
  for (ReplicationSlot& slot : get_slots()) {
    SpinLockAcquire(&slot.mutex);
    if (slot.reader_pid == MyProcPid) slot.reader_pid = event == XACT_EVENT_ABORT ? kAbortedReaderPid : 0;
    SpinLockRelease(&slot.mutex);
  }
}

}  // namespace

void consume_changes(uint64_t end_lsn) {
  ReplicationSlot& slot = *MyReplicationSlot;
  // A temporary slot ends with its term.
  if (slot.data.persistency != RS_PERSISTENT) return LogicalConfirmReceivedLocation(end_lsn);
  static bool has_callback = false;
  if (!std::exchange(has_callback, true)) RegisterXactCallback(handle_transaction_event, nullptr);

  const XLogRecPtr start_lsn = slot.data.confirmed_flush;
  LogicalConfirmReceivedLocation(start_lsn);
  has_consumed_in_transaction = true;
  SpinLockAcquire(&slot.mutex);
  slot.undelivered_lsn = start_lsn;
  slot.reader_pid = MyProcPid;
  slot.data.confirmed_flush = std::max(start_lsn, end_lsn);
  SpinLockRelease(&slot.mutex);
}

void confirm_delivered_changes() {
  for (ReplicationSlot& slot : get_slots()) {
    SpinLockAcquire(&slot.mutex);
    if (slot.reader_pid == 0) slot.undelivered_lsn = InvalidXLogRecPtr;
    SpinLockRelease(&slot.mutex);
  }
}

}  // namespace baton::compute
