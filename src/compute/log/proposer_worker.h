#pragma once

namespace baton::compute {

/// Registers the background worker that replicates a primary's WAL. Call it from _PG_init.
/// Whenever that worker exits, the whole compute terminates.
void register_proposer_worker();

}  // namespace baton::compute
