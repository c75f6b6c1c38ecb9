#pragma once

#include "common/ids.h"

// Tracks proto::Append.unlogged_creation_lsn; keeper/serving/unlogged_guard.h explains its use.

namespace baton::compute {

void init_unlogged_creations();
/// The current transaction has created the init fork of a relation.
void record_unlogged_creation();
Lsn get_unlogged_creation_lsn();

}  // namespace baton::compute
