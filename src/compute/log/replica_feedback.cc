#include "compute/log/replica_feedback.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/transam.h"
#include "storage/procarray.h"
}

namespace baton::compute {
namespace {

/// An older horizon would approach the range in which 32-bit comparisons wrap around.
constexpr uint64_t kMaxXminAge = 1U << 30;

TransactionId applied_xmin = InvalidTransactionId;

}  // namespace

void apply_replica_xmin(uint64_t full_xmin) {
  // An aligned 64-bit read needs no XidGenLock.
  const uint64_t next_xid = *static_cast<volatile uint64*>(&TransamVariables->nextXid.value);
  const bool is_usable = full_xmin != 0 && full_xmin <= next_xid && next_xid - full_xmin < kMaxXminAge;
  const TransactionId xmin = is_usable ? static_cast<TransactionId>(full_xmin) : InvalidTransactionId;
  if (xmin == applied_xmin || !LWLockConditionalAcquire(ProcArrayLock, LW_EXCLUSIVE)) return;
  ProcArraySetReplicationSlotXmin(xmin, InvalidTransactionId, /*already_locked=*/true);
  LWLockRelease(ProcArrayLock);
  applied_xmin = xmin;
}

}  // namespace baton::compute
