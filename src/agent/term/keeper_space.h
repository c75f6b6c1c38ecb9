#pragma once

#include "agent/context.h"
#include "consensus/quorum.h"

namespace baton::agent {

/// Returns the states of all keepers of `timeline` that answer within a second.
Task<consensus::QuorumView> read_keeper_view(node::Node* node, TimelineId timeline,
                                             proto::Configuration configuration);

/// Returns DataLoss if uploads are stalled, and no quorum of the keepers of `timeline` has space for a copy
/// of `unlogged_bytes`. While uploads work, they free the space during the copy.
Task<Status> check_keeper_space(Context* context, TimelineId timeline, uint64_t unlogged_bytes);

}  // namespace baton::agent
