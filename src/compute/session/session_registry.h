#pragma once

#include "compute/session/stored_session.h"

// Gives each session a process id of its own, under which pg_stat_activity, pg_locks and
// pg_terminate_backend() know it, whichever backend serves it and also while none does.

namespace baton::compute::session {

/// Call it from _PG_init.
void init_session_registry();

uint64_t allocate_session_id();

/// Lists a moved session under the process id in `moved_entry`, if that is free, until register_session().
void reserve_session(StoredSession& session, std::string_view moved_entry, Oid role, Oid database);
/// Registers the attached session. It keeps the process id and the start time in `moved_entry`, unless
/// that is empty. Raises an error if the entry has an unknown version, or if its session was terminated or
/// has a later attachment.
void register_session(std::string_view moved_entry, const ClientTls& tls);
void unregister_session(const StoredSession& session);

void report_identity(ChangeVisitor visit_change, ReportMode mode);

/// Derives the client's address for the server log from MyProcPort->raddr.
void set_remote_host_and_port();
/// Shows this backend as the attached session.
void show_session_activity();
/// Saves the activity of the attached session, if there is one, and hides this backend.
void hide_backend_activity();

}  // namespace baton::compute::session
