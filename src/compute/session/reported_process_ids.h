#pragma once

namespace baton::compute::session {

/// Makes pg_replication_slots.active_pid and pg_stat_progress_create_index.current_locker_pid show the id of
/// the session that the backend serves. Call it from _PG_init.
void init_reported_process_ids();

}  // namespace baton::compute::session
