#pragma once

// The publisher's side of a subscriber's table synchronization slots.
//
// A stock subscriber drops such a slot before it commits the table's new state, and needs the slot again if
// the reply is lost. Its request therefore only marks the slot, durably. The drop follows when the subscriber
// sends its next message, or else after baton.sync_slot_timeout.

namespace baton::compute {

void define_sync_slot_settings();

/// Removes the mark of MyReplicationSlot, whose client begins to stream.
void start_streaming();
/// Executes DROP_REPLICATION_SLOT.
void request_slot_drop(const char* name, bool fails_if_active);
/// Drops the slot that this process has marked, if any. The client has received the reply.
void complete_slot_drop();
/// Runs in the checkpointer.
void drop_expired_slots();

}  // namespace baton::compute
