#pragma once

#include <cstdint>

// pg_logical_slot_get_changes advances its slot before the client has the result. The stored slot therefore
// stays at least one call behind, so that the next term repeats a result that may have been lost.
// Within a term, the slot returns to that position if a session ends without having delivered its result.

namespace baton::compute {

namespace gateway {
struct SessionSlot;
}

/// Call it from _PG_init.
void init_undelivered_changes();

/// Advances MyReplicationSlot to `end_lsn` in memory, and confirms the earlier results unless a request or
/// transaction that has read one of them is still running, or its proxy has not released the reply.
void consume_changes(uint64_t end_lsn);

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

/// For a clean stop, whose drain has delivered the results of all finished requests.
void confirm_delivered_changes();

}  // namespace baton::compute
