#pragma once

#include "common/ids.h"
#include "common/units.h"

namespace baton::compute {

/// Call it from _PG_init, on a primary too.
void define_replay_settings();
/// Returns the effective value of baton.max_replay_lag.
Duration get_max_replay_lag();

/// Tracks replay on a replica. Call it from _PG_init.
void init_replay_progress();

/// Returns a position such that every record that ends at or before it has been replayed, or 0 before
/// replay begins. Unlike PostgreSQL's replay position it can lie inside a partly received record.
Lsn get_replayed_lsn();

/// Waits until get_replayed_lsn reaches `lsn`, and handles interrupts meanwhile. After `timeout_ms`
/// (0 for never) it raises 57P03 at `error_level`.
void wait_for_replay(Lsn lsn, int timeout_ms, int error_level);

}  // namespace baton::compute
