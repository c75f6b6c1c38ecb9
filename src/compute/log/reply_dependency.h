#pragma once

#include "common/ids.h"

// A pooled backend makes its commits visible before a quorum of keepers has them. Its output therefore
// carries the WAL position that must be committed before a client may see it. See README.md in this
// directory.
//
// No function here blocks or takes a lock. On a replica, each one returns 0.

namespace baton::compute {

/// Returns the position that the output of this backend depends on, or 0 if that position is already on a
/// quorum. Call it for each outgoing chunk, after the chunk's last byte has been produced.
Lsn get_reply_dependency_lsn();

/// Returns the end of the last commit or PREPARE record of the current request, or 0 without one.
Lsn get_own_commit_lsn();

/// Returns a position at or above the end of every commit record whose transaction is visible. The proposer
/// flushes it without a further call. Any process may call this.
Lsn get_latest_commit_lsn();

/// Returns the position below which a quorum has this term's WAL. Any process may call this.
Lsn get_quorum_flush_lsn();

}  // namespace baton::compute
