#pragma once

#include "common/ids.h"

// Lets the proposer decide on a proto::WaiveCleanStopRequest.

namespace baton::compute {

void init_unlogged_creations();
/// The current transaction has created the init fork of a relation.
void record_unlogged_creation();
/// Returns the position before the commit record of the latest such transaction of this term; 0 without one.
Lsn get_unlogged_creation_lsn();

}  // namespace baton::compute
