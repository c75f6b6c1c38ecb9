#pragma once

#include <cstdint>

// pg_logical_slot_get_changes advances its slot before the client has the result. The stored slot therefore
// stays at least one call behind, so that the next term repeats a result that may have been lost.

namespace baton::compute {

/// Advances MyReplicationSlot to `end_lsn` in memory, and confirms the earlier results unless a request or
/// transaction that has read one of them is still running.
void consume_changes(uint64_t end_lsn);

/// Called when the reply to a client's request is complete.
void finish_slot_reads();

/// For a clean stop, whose drain has delivered the results of all finished requests.
void confirm_delivered_changes();

}  // namespace baton::compute
