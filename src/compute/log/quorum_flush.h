#pragma once

#include "common/ids.h"

// The hand-off between processes that flush WAL and the proposer, which sends it to the keepers.
// See README.md in this directory.

namespace baton::compute {

/// Makes every WAL flush wait for the proposer. Call it from _PG_init.
void init_quorum_flush();

/// Returns the position below which a quorum has the WAL.
Lsn get_published_commit_lsn();
/// Makes the proposer flush the WAL below `lsn`, the end of a record. Waits only for earlier insertions.
void request_flush(Lsn lsn);
/// Makes get_published_commit_lsn reach `lsn` as soon as a quorum has that WAL. Otherwise it may lag
/// (AckPolicy).
void request_flush_ack(Lsn lsn);
/// Waits for a position that was passed to request_flush. Unlike XLogFlush, it can be canceled.
void wait_for_flush(Lsn lsn);

/// Returns whether the keepers serve so many tenants that avoiding a message is worth a delay. False on a
/// replica.
bool are_keepers_crowded();

/// Returns the descriptor that is signaled by wake_proposer.
int get_proposer_wake_descriptor();
/// Safe in a signal handler.
void wake_proposer();
/// Call it before a request to a page server, which can answer only up to the commit position that the
/// keepers know.
void report_page_request();

// Only the proposer calls the following functions.

/// While set, the next process that needs unsent WAL flushed wakes the proposer. After setting it, the
/// proposer checks for inserted WAL once more before it sleeps.
void set_proposer_sleeping(bool is_sleeping);
/// Returns whether report_page_request was called since the last clear_page_request.
bool has_page_request();
/// Returns what has_page_request would have. The next report_page_request wakes the proposer.
bool clear_page_request();
/// Reports that the proposer has taken the WAL below `end_lsn` as a new batch.
void publish_batch(Lsn end_lsn);
/// Returns the greatest position that request_flush_ack has passed on to the proposer.
Lsn get_awaited_flush_lsn();
/// Reports that no acknowledgement of WAL below `lsn` is deferred.
void publish_requested_ack_lsn(Lsn lsn);
void set_keepers_crowded(bool is_crowded);
/// Reports that a quorum has the WAL below `lsn`: frees its buffers and wakes its waiters.
void publish_commit_lsn(Lsn lsn);

}  // namespace baton::compute
