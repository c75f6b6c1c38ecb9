#pragma once

#include <cstdint>

// A commit waits for all earlier WAL. A transaction that writes much WAL therefore keeps at most one window
// of it unflushed, and the proposer sizes that window (BatchPacer).

namespace baton::compute {

/// Call it from _PG_init, after init_backpressure.
void init_bulk_window();

/// Returns whether the current transaction has written much WAL.
bool is_bulk_transaction();

// Only the proposer calls these.

void set_bulk_window(uint64_t size_bytes);
/// Returns whether a transaction with little WAL has committed since the last call.
bool take_small_transaction_flag();

}  // namespace baton::compute
