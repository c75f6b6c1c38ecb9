#pragma once

namespace baton::compute {

/// Keeps later terms from repeating a transaction id that this term assigned, or a sequence value that a
/// committed transaction fetched or a client received. Call it from _PG_init.
void init_id_durability();

}  // namespace baton::compute
