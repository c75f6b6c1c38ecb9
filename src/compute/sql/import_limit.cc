#include "compute/sql/import_limit.h"

#include <cstring>

#include "common/import_subscription.h"

extern "C" {
#include "postgres.h"
// The other headers need postgres.h.
#include "access/xact.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "replication/origin.h"
#include "replication/worker_internal.h"
#include "storage/dsm_registry.h"
#include "storage/latch.h"
#include "storage/lock.h"
#include "utils/pg_lsn.h"
#include "utils/wait_event.h"

PG_FUNCTION_INFO_V1(baton_set_import_limit);
}

namespace baton::compute {
namespace {

constexpr int kPollIntervalMs = 10;

/// Values that an earlier holder of the lock has left are below every later limit, so they need no reset.
struct ImportLimit {
  pg_atomic_uint64 limit_lsn;
  /// The end of the last transaction that has waited. All earlier ones have committed.
  pg_atomic_uint64 waiting_lsn;
};

ImportLimit& get_import_limit() {
  const auto initialize_limit = [](void* memory) {
    pg_atomic_init_u64(&static_cast<ImportLimit*>(memory)->limit_lsn, InvalidXLogRecPtr);
    pg_atomic_init_u64(&static_cast<ImportLimit*>(memory)->waiting_lsn, InvalidXLogRecPtr);
  };
  bool is_found = false;
  return *static_cast<ImportLimit*>(
      GetNamedDSMSegment("baton import limit", sizeof(ImportLimit), initialize_limit, &is_found));
}

bool is_limit_enabled() {
  LOCKTAG tag;
  // The last field marks an advisory lock with two keys.
  SET_LOCKTAG_ADVISORY(tag, MyDatabaseId, kImportLockKey[0], kImportLockKey[1], 2);
  if (LockAcquire(&tag, ShareLock, /*sessionLock=*/false, /*dontWait=*/true) == LOCKACQUIRE_NOT_AVAIL)
    return true;
  LockRelease(&tag, ShareLock, /*sessionLock=*/false);
  return false;
}

void wait_for_limit(XactEvent event, void* /*argument*/) {
  if (event != XACT_EVENT_PRE_COMMIT || MySubscription == nullptr ||
      replorigin_session_origin_lsn == InvalidXLogRecPtr || !am_leader_apply_worker() ||
      std::strcmp(MySubscription->name, kImportSubscription) != 0)
    return;
  while (is_limit_enabled()) {
    ImportLimit& limit = get_import_limit();
    if (replorigin_session_origin_lsn <= pg_atomic_read_u64(&limit.limit_lsn)) return;
    pg_atomic_write_u64(&limit.waiting_lsn, replorigin_session_origin_lsn);
    WaitLatch(nullptr, WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, kPollIntervalMs, PG_WAIT_EXTENSION);
    CHECK_FOR_INTERRUPTS();
  }
}

}  // namespace

void init_import_limit() { RegisterXactCallback(wait_for_limit, nullptr); }

/// Returns waiting_lsn. No script declares this function, so only a superuser can call it.
extern "C" Datum baton_set_import_limit(PG_FUNCTION_ARGS) {
  ImportLimit& limit = get_import_limit();
  pg_atomic_write_u64(&limit.limit_lsn, PG_GETARG_LSN(0));
  PG_RETURN_LSN(pg_atomic_read_u64(&limit.waiting_lsn));
}

}  // namespace baton::compute
