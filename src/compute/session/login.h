#pragma once

#include <span>

#include "compute/session/session_state.h"

namespace baton::compute::session {

/// Does for a new session what PostgreSQL does after authentication: applies the settings of the client,
/// the role and the database, loads their libraries and fires login triggers. Every setting must have
/// the server's default. Can raise an error.
void run_login(std::span<const Entry> startup_parameters);

}  // namespace baton::compute::session
