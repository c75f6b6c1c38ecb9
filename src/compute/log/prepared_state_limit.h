#pragma once

namespace baton::compute {

/// Makes PREPARE TRANSACTION fail before the state of all prepared transactions outgrows an ingest snapshot.
/// Call it from _PG_init.
void init_prepared_state_limit();

}  // namespace baton::compute
