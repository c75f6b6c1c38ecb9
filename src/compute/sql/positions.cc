// baton.get_term, baton.get_session_lsn and baton.wait_for_lsn.

#include "compute/client_admission.h"
#include "compute/log/reply_dependency.h"
#include "compute/replica/replay_progress.h"
#include "compute/spec.h"
#include "compute/sql/commit_visibility.h"

#include "compute/sql/arguments.h"

extern "C" {
#include "access/xact.h"
#include "access/xlogrecovery.h"
#include "tcop/utility.h"
#include "utils/pg_lsn.h"

PG_FUNCTION_INFO_V1(baton_get_term);
PG_FUNCTION_INFO_V1(baton_get_session_lsn);
PG_FUNCTION_INFO_V1(baton_wait_for_lsn);
}

namespace baton::compute {

extern "C" Datum baton_get_term(PG_FUNCTION_ARGS [[maybe_unused]]) {
  require_compute();
  PreventCommandDuringRecovery("baton.get_term()");
  PG_RETURN_INT64(get_spec().attach().writer().term());
}

extern "C" Datum baton_get_session_lsn(PG_FUNCTION_ARGS [[maybe_unused]]) {
  require_compute();
  // A replica shows a commit while it is still replaying the record.
  if (get_spec().is_replica()) PG_RETURN_LSN(GetCurrentReplayRecPtr(nullptr));
  // A proxy can acknowledge a commit before the flush position reaches it.
  const Lsn lsn = get_latest_commit_lsn();
  add_reply_dependency(lsn);
  PG_RETURN_LSN(lsn.value);
}

extern "C" Datum baton_wait_for_lsn(PG_FUNCTION_ARGS) {
  require_compute();
  const XLogRecPtr lsn = DatumGetLSN(get_required_argument(fcinfo, "lsn"));
  if (IsolationUsesXactSnapshot() && IsTransactionBlock()) {
    ereport(ERROR, errcode(ERRCODE_ACTIVE_SQL_TRANSACTION),
            errmsg("cannot execute baton.wait_for_lsn() in a REPEATABLE READ or SERIALIZABLE transaction"),
            errdetail("The transaction's snapshot was taken before the wait."),
            errhint("Call it before the transaction begins."));
  }
  if (get_spec().is_replica()) {
    wait_for_replay(Lsn(lsn), get_wait_timeout_ms(), ERROR);
    PG_RETURN_VOID();
  }
  if (const XLogRecPtr end_lsn = GetXLogInsertRecPtr(); lsn > end_lsn) {
    ereport(ERROR, errcode(ERRCODE_INVALID_PARAMETER_VALUE),
            errmsg("lsn %X/%X is beyond the end of this tenant's WAL at %X/%X", LSN_FORMAT_ARGS(lsn),
                   LSN_FORMAT_ARGS(end_lsn)));
  }
  wait_for_visible_commits();
  PG_RETURN_VOID();
}

}  // namespace baton::compute
