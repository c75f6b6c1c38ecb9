#include "compute/gateway/deadlock_error.h"

#include <csignal>
#include <utility>

#include "compute/postgres_api.h"

extern "C" {
#include "storage/proc.h"
#include "tcop/late_cancel.h"
}

namespace baton::compute::gateway {
namespace {

volatile sig_atomic_t is_deadlock_victim = false;
/// The transaction that last got 40P01, and whether that was during the current command.
LocalTransactionId victim_transaction_id = InvalidLocalTransactionId;
bool has_command_failed = false;
process_interrupts_hook_type previous_interrupt_hook = nullptr;

bool is_waiting_for_lock() { return MyProc->waitStatus == PROC_WAIT_STATUS_WAITING; }

void raise_deadlock_error() {
  if (std::exchange(is_deadlock_victim, false) && is_waiting_for_lock() && !StatementHasTakenEffect) {
    // A victim that retries at a savepoint or in an exception handler keeps its backend. As after a recovery
    // conflict in a subtransaction, only the end of its session frees that.
    const bool has_retried = has_command_failed || victim_transaction_id == MyProc->vxid.lxid;
    has_command_failed = true;
    victim_transaction_id = MyProc->vxid.lxid;
    LockErrorCleanup();
    ereport(
        has_retried ? FATAL : ERROR, errcode(ERRCODE_T_R_DEADLOCK_DETECTED), errmsg("deadlock detected"),
        errdetail("Every backend waits for a lock that a prepared transaction may hold, and a session that "
                  "has moved to this compute needs a backend."),
        errhint("Repeat the whole transaction, or raise max_connections."));
  }
  if (previous_interrupt_hook != nullptr) previous_interrupt_hook();
}

}  // namespace

void init_deadlock_error() {
  previous_interrupt_hook = std::exchange(process_interrupts_hook, raise_deadlock_error);
}

void abort_own_lock_wait() {
  if (!is_waiting_for_lock()) return;
  is_deadlock_victim = InterruptPending = true;
  SetLatch(MyLatch);
}

void clear_deadlock_error() { is_deadlock_victim = has_command_failed = false; }

}  // namespace baton::compute::gateway
