#pragma once

#include "common/ids.h"

// A pooled backend makes its commits visible before a quorum of keepers has them. Its output therefore
// carries the WAL position that must be committed before a client may see it. See README.md in this
// directory.
//
// The getters neither block nor take a lock, and return 0 on a replica.

namespace baton::compute {

/// Call it from _PG_init of a primary, after init_quorum_flush.
void init_reply_dependency();

/// Starts a request of a pooled backend. It need not inherit a dependency from the session's earlier
/// requests, because the proxy releases a session's replies in order.
void reset_reply_dependency();
/// Keeps later output from a client until the WAL below `lsn`, the end of a record, is committed.
void add_reply_dependency(Lsn lsn);
/// Waits for every visible commit, and makes the rest of the request wait for each one that it observes.
void require_durable_observations();

/// Returns the position that the output of this backend depends on, or 0 if that position is already on a
/// quorum. Call it for each outgoing chunk, after the chunk's last byte has been produced and pq_send_hook
/// has run.
Lsn get_reply_dependency_lsn();

/// Returns the end of the last commit record of the current request, or 0 without one.
Lsn get_own_commit_lsn();

/// Returns a position at or above the end of every commit record whose transaction is visible. The proposer
/// flushes it without a further call. Any process may call this.
Lsn get_latest_commit_lsn();

/// Returns the position below which a quorum has this term's WAL. Any process may call this.
Lsn get_quorum_flush_lsn();

}  // namespace baton::compute
