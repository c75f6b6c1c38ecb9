#pragma once

#include <cstdint>

// The sessions that pg_terminate_backend has ended. A proxy that has missed a termination tries to open the
// session again, on this compute or on a later one. A session is identified by its `pid` and `start_time`.

namespace baton::compute::session {

/// Call it from _PG_init. The postmaster then loads the terminations of earlier primaries.
void init_terminated_sessions();

void add_terminated_session(int pid, int64_t start_time);
bool is_session_terminated(int pid, int64_t start_time);
/// On a primary, logs the termination of `pid` for later primaries. The caller flushes the WAL.
void save_terminated_session(int pid);

}  // namespace baton::compute::session
