#pragma once

struct RelationData;

// A foreign-data wrapper commits its remote transactions during the local commit. Invariant: once a remote
// commit may have happened, the local one either succeeds or fails with 08007.

namespace baton::compute {

/// Call it from _PG_init.
void init_remote_commits();

/// Call it for each foreign table that the current transaction uses.
void record_foreign_table_use(RelationData* table);

/// Such a write needs no local transaction id.
bool has_written_foreign_table();

/// Call it after the commit's own writes and before the callbacks for XACT_EVENT_PRE_COMMIT. It raises the
/// last errors that mean that the transaction had no effect.
void begin_remote_commits();

}  // namespace baton::compute
