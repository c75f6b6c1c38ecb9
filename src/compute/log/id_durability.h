#pragma once

#include "common/ids.h"

namespace baton::compute {

/// Keeps later terms from repeating a transaction id that this term assigned, or a sequence value that a
/// committed transaction fetched or a client received. Call it from _PG_init.
void init_id_durability();

/// Returns the end of the WAL that covers every sequence value that this process has fetched.
Lsn get_sequence_lsn();

}  // namespace baton::compute
