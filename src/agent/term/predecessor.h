#pragma once

#include "agent/process/compute.h"

// The successor's side of a clean stop. Invariant: a planned swap may depose a live primary only after that
// primary has confirmed its stop, or a page server has confirmed that the tenant has no unlogged relation. A
// timeout is neither. The keepers refuse the election if one has been created since.

namespace baton::agent {

/// As in proto::VoteRequest.
struct ElectionCondition {
  /// 0 if the writer only seems to have ended, so that the keepers decide.
  Term replaces_term;
  Lsn no_unlogged_relations_lsn;
};

/// Has the tenant's live writer stopped. `decision->drain` may become more urgent meanwhile.
/// With kUrgentDrain or a timeout of 0, the swap is not a planned one, and this cannot fail.
Task<StatusOr<ElectionCondition>> stop_predecessor(Context* context, catalog::TenantPtr tenant,
                                                   const consensus::SwapPolicy::Decision* decision);

/// As in proto::SwapResult.
StatusOr<bool> has_emptied_unlogged_relations(const Compute& compute);

}  // namespace baton::agent
