#pragma once

// A clean stop gives the next term what a clean shutdown of PostgreSQL keeps beyond the WAL: exact sequence
// values, cumulative statistics, pg_stat_statements and unlogged relations. It ends with a WAL record, which
// page servers pass to the next term's compute unless a later record revokes it. No transaction runs between
// the two records, so the state is current whenever the next term gets it.

namespace baton::compute {

/// Call it from _PG_init on a primary. It also restores the state of the previous term's clean stop.
void init_clean_stop();

/// Call it when a client connects to the postmaster. Waits while the compute is stopped.
void register_direct_client();

/// The gateway reports whether it has handed its sessions over. Without that, a stop does nothing.
void set_sessions_handed_over(bool is_handed_over);
/// Withdraws that report, unless a stop has begun. Returns whether the gateway may admit sessions again.
bool try_withdraw_handover();

// These run in a control session, one at a time.

/// Terminates every process that could run a transaction, except the agent's sessions, and commits the
/// state. The gateway hands its sessions over beforehand. If a process does not end in time, the compute is
/// not stopped, unless `may_pause_processes` is set and it can be paused (process_pause.h).
void stop_cleanly(bool may_pause_processes = false);
/// Does nothing while a client is connected or an autovacuum worker runs.
void stop_cleanly_if_idle();
/// Commits the revocation and admits transactions again. Also call it after a stop has failed.
void resume_after_stop();
/// Returns whether a process has checked for no interrupt since the last stop began.
bool has_uninterruptible_process();
bool is_stopped_cleanly();

}  // namespace baton::compute
