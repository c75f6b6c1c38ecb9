#pragma once

#include "agent/process/compute.h"

namespace baton::agent {

/// Runs until `compute` ends. A proposer that competes with hundreds of its own backends for a CPU can miss
/// the keepers' silence timeout, and a swap would not help. For a few seconds of such starvation, this sends
/// heartbeats in its place, as repetitions of the term's VoteRequest.
Task<> cover_proposer_starvation(Context* context, std::shared_ptr<const Compute> compute,
                                 proto::AttachRequest attach);

}  // namespace baton::agent
