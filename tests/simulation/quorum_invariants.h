#pragma once

#include "simulation/world.h"

namespace baton::simulation {

/// Inspects the running keepers, and reports a violation if the active ones could now elect a log that
/// lacks a commit, or acknowledge a replaced term. This finds a bug in the first unsafe state, without
/// waiting for a schedule in which exactly that quorum is used.
void check_quorums(World& world);

}  // namespace baton::simulation
