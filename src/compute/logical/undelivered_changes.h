#pragma once

#include <cstdint>

// pg_logical_slot_get_changes advances its slot before the client has the result. The stored slot therefore
// stays one call behind, so that the next term repeats a result that may have been lost.

namespace baton::compute {

/// Advances MyReplicationSlot to `end_lsn` in memory, and confirms the result of the previous call.
void consume_changes(uint64_t end_lsn);

/// For a clean stop, whose drain has delivered the results of all committed transactions.
void confirm_delivered_changes();

}  // namespace baton::compute
