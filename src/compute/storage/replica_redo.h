#pragma once

#include <cstdint>

#include "common/ids.h"
#include "compute/storage/fork_id.h"

// A replica replays a record only on the pages that are in its shared buffers, and notes the record's LSN for
// the others. Multi-block index records are the exception: they are replayed completely, so that readers see
// their pages change in PostgreSQL's own order without ever waiting for replay.

namespace baton::compute {

void install_replica_redo_hooks();

/// Returns the end of the record in replay. Only for the startup process.
Lsn get_replaying_lsn();

/// Call before a page write raises the last-written LSN to `page_lsn`.
void record_replica_write(const ForkId& fork, uint32_t block, Lsn page_lsn);

/// `lsn` is a last-written LSN beyond the replay position. If it stems from another page of a multi-block
/// record, by hash collision, returns the replay position: the page must not appear ahead of its redo.
Lsn refine_last_written_lsn(const ForkId& fork, uint32_t block, Lsn lsn);

}  // namespace baton::compute
