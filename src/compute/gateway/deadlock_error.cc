#include "compute/gateway/deadlock_error.h"

#include <csignal>
#include <utility>

#include "compute/postgres_api.h"

extern "C" {
#include "storage/proc.h"
#include "tcop/tcopprot.h"
}

namespace baton::compute::gateway {
namespace {

volatile sig_atomic_t is_deadlock_victim = false;
emit_log_hook_type next_emit_log_hook = nullptr;

void replace_cancel_error(ErrorData* error) {
  if (is_deadlock_victim && error->sqlerrcode == ERRCODE_QUERY_CANCELED) {
    error->sqlerrcode = ERRCODE_T_R_DEADLOCK_DETECTED;
    error->message = pstrdup("deadlock detected");
    error->detail = pstrdup(
        "Every backend waits for a lock that a prepared transaction may hold, and a session that has moved "
        "to "
        "this compute needs a backend.");
    error->hint = pstrdup("Repeat the transaction, or raise max_connections.");
  }
  if (next_emit_log_hook != nullptr) next_emit_log_hook(error);
}

}  // namespace

void init_deadlock_error() { next_emit_log_hook = std::exchange(emit_log_hook, replace_cancel_error); }

void abort_own_lock_wait() {
  if (MyProc->waitStatus != PROC_WAIT_STATUS_WAITING) return;
  is_deadlock_victim = true;
  StatementCancelHandler(SIGINT);
}

void clear_deadlock_error() { is_deadlock_victim = false; }

}  // namespace baton::compute::gateway
