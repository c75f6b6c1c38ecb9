#include "compute/log/replica_feedback.h"

#include <atomic>

#include "compute/log/xmin_filter.h"
#include "compute/shared_memory.h"
#include "compute/spec.h"

#include "compute/worker_sleep.h"

extern "C" {
#include "access/recently_dead.h"
#include "access/transam.h"
#include "catalog/pg_control.h"
#include "replication/external_state.h"
#include "storage/bufmgr.h"
#include "utils/rel.h"
}

namespace baton::compute {
namespace {

/// An older horizon would approach the range in which 32-bit comparisons wrap around.
constexpr uint64_t kMaxXminAge = 1U << 30;

/// A backend inherits the value of keep_all_row_versions.
TransactionId applied_xmin = InvalidTransactionId;
XminFilter xmin_filter;
/// Whether the horizon no longer is that of keep_all_row_versions.
std::atomic<bool>* has_feedback = nullptr;
shmem_startup_hook_type previous_startup_hook = nullptr;

/// Runs in the postmaster, after the start gate and before any process exists that could prune.
void keep_all_row_versions() {
  if (previous_startup_hook != nullptr) previous_startup_hook();
  if (!get_spec().has_replicas()) return;
  bool is_found = false;
  const auto* control =
      static_cast<ControlFileData*>(ShmemInitStruct("Control File", sizeof(ControlFileData), &is_found));
  applied_xmin = control->checkPointCopy.oldestXid;
  ProcArraySetExternalXmin(applied_xmin);
}

/// With the horizon of keep_all_row_versions, a tuple counts as recently dead although an earlier term may
/// have removed its TOAST values.
void wait_for_feedback(Relation relation) {
  if (*has_feedback || applied_xmin == InvalidTransactionId || !OidIsValid(relation->rd_rel->reltoastrelid) ||
      RelationUsesLocalBuffers(relation) || RelationGetNumberOfBlocks(relation) == 0)
    return;
  while (!*has_feedback) sleep_in_worker(10ms);
}

}  // namespace

void init_replica_feedback() {
  previous_startup_hook = std::exchange(shmem_startup_hook, keep_all_row_versions);
  register_shared_state("baton replica feedback", &has_feedback);
  recently_dead_read_hook = wait_for_feedback;
}

void suspend_replica_feedback() { xmin_filter.handle_quorum_loss(); }

void apply_replica_xmin(uint64_t reported_xmin) {
  // An aligned 64-bit read needs no XidGenLock. The value is 0 until the startup process has set it.
  const uint64_t next_xid = *static_cast<volatile uint64*>(&TransamVariables->nextXid.value);
  if (next_xid == 0) return;
  const std::optional<uint64_t> selected_xmin = xmin_filter.select_xmin(reported_xmin, Clock::now());
  if (!selected_xmin) return;
  const uint64_t full_xmin = *selected_xmin;
  const bool is_usable = full_xmin != 0 && full_xmin <= next_xid && next_xid - full_xmin < kMaxXminAge;
  const TransactionId xmin = is_usable ? static_cast<TransactionId>(full_xmin) : InvalidTransactionId;
  if (xmin != applied_xmin) {
    if (!LWLockConditionalAcquire(ProcArrayLock, LW_EXCLUSIVE)) return;
    ProcArraySetExternalXmin(xmin);
    LWLockRelease(ProcArrayLock);
    applied_xmin = xmin;
  }
  *has_feedback = true;
}

}  // namespace baton::compute
