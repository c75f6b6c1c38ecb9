#pragma once

#include "compute/session/session_state.h"

// A listening session stays on its backend. At a planned swap it listens again on the successor, and
// receives every notification that has been sent there before it arrived.
//
// An epoch lasts from the start of a term, or from a handover, to the next handover. A session moves only if
// it listened in the epoch that its predecessor's clean stop names, because no notification follows that one.

namespace baton::compute::session {

/// Call it from _PG_init.
void init_listen_channels();

/// Raises an error if the session may have missed a notification.
void restore_listen_channels(std::string_view entry);

void collect_listen_channels(ChangeVisitor visit_change);

/// Makes every process wait before it commits a notification, unless it has already begun to.
void block_notifications();
void unblock_notifications();
/// Once this is false after block_notifications, the notification queue is final.
bool is_notification_committing();
/// While notifications are blocked, makes this backend read the queue when it next handles interrupts. The
/// signal of the last sender may not have arrived.
void request_last_notifications();

/// Ends the current epoch. Notifications must be blocked.
void record_listener_handover();
/// Returns the epoch that ended while notifications have been blocked, or 0.
uint64_t get_handed_over_listener_epoch();
/// Call it in the postmaster with that value of the previous primary.
void set_inherited_listener_epoch(uint64_t epoch);

}  // namespace baton::compute::session
