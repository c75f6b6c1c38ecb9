#pragma once

// A restore to a time stops at the first transaction record with a later one. So these records have the time
// of most nodes if the local wall clock is far from it.

namespace baton::compute {

/// Call it from _PG_init, together with the registration of the proposer, which calls update_clock_offset.
void init_transaction_time();

/// Publishes the clock offset of this process's spec to all backends.
void update_clock_offset();

}  // namespace baton::compute
