#include "compute/log/id_durability.h"

#include <algorithm>

#include "compute/log/backpressure.h"
#include "compute/log/reply_dependency.h"
#include "compute/shared_memory.h"
#include "wal/baton_records.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/transam.h"
#include "access/xact.h"
#include "access/xloginsert.h"
#include "catalog/pg_control.h"
#include "commands/sequence.h"
}

namespace baton::compute {
namespace {

// The next term skips up to the sum of these, and a replica must track the skipped ids at once.
constexpr uint64_t kReservationXidCount = 1024;
/// With this many ids left the next reservation is logged, so that later commits flush it in time.
constexpr uint64_t kReserveAheadXidCount = 512;

/// Protected by XidGenLock. Limits are FullTransactionId values.
struct ReservationState {
  uint64_t durable_limit;
  uint64_t logged_limit;
  XLogRecPtr logged_lsn;
};

ReservationState* reservation = nullptr;

void log_reservation(uint64_t next_xid) {
  FullTransactionId limit =
      FullTransactionIdFromU64(std::max(next_xid, reservation->logged_limit) + kReservationXidCount - 1);
  FullTransactionIdAdvance(&limit);
  wal::XidReservation record = {.limit = limit.value};
  XLogBeginInsert();
  XLogRegisterData(reinterpret_cast<char*>(&record), sizeof(record));
  reservation->logged_lsn = XLogInsert(RM_XLOG_ID, XLOG_NOOP);
  reservation->logged_limit = record.limit;
}

void reserve_next_xid() {
  check_log_quota();
  while (true) {
    const uint64_t next_xid = TransamVariables->nextXid.value;
    if (next_xid + kReserveAheadXidCount < reservation->durable_limit) return;
    if (reservation->durable_limit == reservation->logged_limit) log_reservation(next_xid);
    const XLogRecPtr logged_lsn = reservation->logged_lsn;
    if (!XLogNeedsFlush(logged_lsn)) reservation->durable_limit = reservation->logged_limit;
    if (next_xid < reservation->durable_limit) return;

    LWLockRelease(XidGenLock);
    XLogFlush(logged_lsn);
    LWLockAcquire(XidGenLock, LW_EXCLUSIVE);
  }
}

}  // namespace

void init_id_durability() {
  // PostgreSQL stops 3,000,000 ids before a wraparound.
  DefineCustomIntVariable(
      "baton.xid_stop_margin", "Transaction ids that may be used beyond the wraparound stop limit.", nullptr,
      &xid_stop_margin, 0, 0, 1'000'000, PGC_SUSET, GUC_NO_SHOW_ALL, nullptr, nullptr, nullptr);
  register_shared_state("baton xid reservation", &reservation);
  xid_assignment_hook = reserve_next_xid;
  // Clients keep sequence values beyond the transaction, as the id generators of object-relational mappers
  // do.
  sequence_fetch_hook = [](XLogRecPtr lsn) { add_reply_dependency(Lsn(lsn)); };
}

}  // namespace baton::compute
