#pragma once

namespace baton::compute {

/// Has each WAL sender send its remaining changes, await its client's confirmation and exit, as at a shutdown
/// of PostgreSQL. Returns after a second at the latest.
void stop_wal_senders();

/// Sends SIGTERM to all WAL senders. A second one ends those that are blocked in reporting the first to a
/// client that does not read.
void terminate_wal_senders();

}  // namespace baton::compute
