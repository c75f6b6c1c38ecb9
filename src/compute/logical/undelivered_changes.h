#pragma once

#include <cstdint>

// pg_logical_slot_get_changes and pg_replication_slot_advance move a slot before their transaction commits,
// and before the client has the result. Invariant: a move is stored only after both have happened. The slot
// moves back if the transaction fails or the reply is lost, and the next term starts at the stored position.

namespace baton::compute {

namespace gateway {
struct SessionSlot;
}

/// Call it from _PG_init.
void init_undelivered_changes();

/// Advances MyReplicationSlot to `end_lsn` in memory, and confirms the earlier results unless a request or
/// transaction that has read one of them is still running, or its proxy has not released the reply.
void consume_changes(uint64_t end_lsn, bool returns_changes);

/// Called when the reply to a client's request is complete.
void finish_slot_reads();

/// Called by the gateway when the client may never get the replies from `request_number` on.
void handle_lost_replies(gateway::SessionSlot& session, uint64_t request_number);

/// Called by the gateway when the proxy has acknowledged a reply with kSlotResultKey.
void handle_delivered_reply(gateway::SessionSlot& session);

/// Called by the gateway when no further acknowledgement can arrive on the session's link, after any call of
/// handle_lost_replies.
void cancel_acknowledgements(gateway::SessionSlot& session);

/// Moves MyReplicationSlot back before a result that was lost or is still pending after a timeout, because a
/// stream cannot return to it later.
void rewind_streamed_slot();

/// Call it whenever a slot is saved. It moves the new slot of pg_copy_logical_replication_slot back before a
/// pending result of its source. PostgreSQL saves that slot with its position before it makes it persistent.
void rewind_slot_copy();

/// For a clean stop, whose drain has delivered the results of all finished requests.
void confirm_delivered_changes();

}  // namespace baton::compute
