#include "compute/session/reported_process_ids.h"

#include "compute/log/builtin_calls.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/htup_details.h"
#include "executor/spi.h"
#include "executor/tuptable.h"
#include "nodes/execnodes.h"
#include "storage/proc.h"
#include "storage/procarray.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/session_hooks.h"
#include "utils/tuplestore.h"
}

namespace baton::compute::session {
namespace {

/// Returns `backend_pid` if it is 0, or if its process has exited or serves no session.
int find_session_pid(int backend_pid) {
  LWLockAcquire(ProcArrayLock, LW_SHARED);
  const PGPROC* process = BackendPidGetProcWithLock(backend_pid);
  const int pid = process == nullptr ? backend_pid : GetSessionPid(process);
  LWLockRelease(ProcArrayLock);
  return pid;
}

/// Replaces the materialized result of `call` by one with session ids in the integer or bigint `column_name`.
void translate_column(FunctionCallInfo call, const char* column_name) {
  auto* result = reinterpret_cast<ReturnSetInfo*>(call->resultinfo);
  const int column_index = SPI_fnumber(result->setDesc, column_name) - 1;
  MemoryContext caller_context = MemoryContextSwitchTo(result->econtext->ecxt_per_query_memory);
  Tuplestorestate* translated_rows = tuplestore_begin_heap(
      (result->allowedModes & SFRM_Materialize_Random) != 0, /*interXact=*/false, work_mem);
  MemoryContextSwitchTo(caller_context);
  TupleTableSlot* row = MakeSingleTupleTableSlot(result->setDesc, &TTSOpsMinimalTuple);
  while (tuplestore_gettupleslot(result->setResult, /*forward=*/true, /*copy=*/false, row)) {
    slot_getallattrs(row);
    // Both types are passed by value, and have the same Datum for a process id.
    Datum& pid = row->tts_values[column_index];
    if (!row->tts_isnull[column_index]) pid = Int32GetDatum(find_session_pid(DatumGetInt32(pid)));
    tuplestore_putvalues(translated_rows, result->setDesc, row->tts_values, row->tts_isnull);
  }
  ExecDropSingleTupleTableSlot(row);
  tuplestore_end(std::exchange(result->setResult, translated_rows));
}

void translate_locker_pid(FunctionCallInfo call) {
  const char* command = TextDatumGetCString(call->args[0].value);
  if (pg_strcasecmp(command, "CREATE INDEX") == 0) translate_column(call, "param6");
}

}  // namespace

void init_reported_process_ids() {
  watch_builtin_calls(
      {F_PG_GET_REPLICATION_SLOTS}, [](FunctionCallInfo call) { translate_column(call, "active_pid"); },
      CallbackTime::kAfterCall);
  watch_builtin_calls({F_PG_STAT_GET_PROGRESS_INFO}, translate_locker_pid, CallbackTime::kAfterCall);
}

}  // namespace baton::compute::session
