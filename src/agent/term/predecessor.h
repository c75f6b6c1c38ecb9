#pragma once

#include "agent/process/compute.h"
#include "agent/term/disk_reservation.h"

// The successor's side of a clean stop. Invariant: a planned swap may depose a live primary only after that
// primary has confirmed its stop, or has waived it because the tenant has no unlogged relation. A timeout is
// neither.

namespace baton::agent {

/// Has the tenant's live writer stopped. Returns the replaces_term for the election, which is 0 if the writer
/// only seems to have ended, so that the keepers decide. `decision->drain` may become more urgent meanwhile.
/// With kUrgentDrain or a timeout of 0, the swap is not a planned one, and this cannot fail.
Task<StatusOr<Term>> stop_predecessor(Context* context, catalog::TenantPtr tenant,
                                      const consensus::SwapPolicy::Decision* decision,
                                      DiskReservation* disk_reservation);

/// As in proto::SwapResult.
StatusOr<bool> has_emptied_unlogged_relations(const Compute& compute);

}  // namespace baton::agent
