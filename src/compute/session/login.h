#pragma once

#include <span>
#include <vector>

#include "compute/session/session_state.h"
#include "protocol/link.pb.h"

namespace baton::compute::session {

std::vector<Entry> view_entries(const google::protobuf::RepeatedPtrField<proto::link::Entry>& entries);

/// Returns what the proxy needs to authenticate a client and open its session, except `dependency_lsn`. Call
/// it outside a transaction. Can raise an error.
proto::link::Login read_login(const proto::link::GetLogin& request);

/// Waits for a command that drops, renames or copies the database, and delays any further one until
/// unlock_database_for_login(). Returns false if that command terminates this backend, which has no session
/// yet.
[[nodiscard]] bool lock_database_for_login();
/// Call it once the session is registered, so that such a command finds it.
void unlock_database_for_login();

/// Raises an error unless `role_oid` is this backend's role and may connect to its database, which must have
/// `database_name` unless that is null. Call it outside a transaction, before open_session(), which checks
/// the connection limits.
void check_login(uint32_t role_oid, const char* database_name);

/// Raises an error if a cutover has closed the database. It could not end a session that only a proxy had at
/// that time. Call it outside a transaction, after the moved session is registered.
void check_database_is_not_closed();

/// Gives SYSTEM_USER the value that the proxy's authentication implies. Call it once, outside a transaction.
void set_system_user();

/// Does for a new session what PostgreSQL does after authentication: checks the connection limits, applies
/// the settings of the client, the role and the database, loads their libraries and fires login triggers.
/// Every setting must have the server's default. Can raise an error.
void run_login(std::span<const Entry> startup_parameters);

}  // namespace baton::compute::session
