#pragma once

#include <string_view>

struct Port;

namespace baton::compute {

/// Call it from _PG_init.
void init_control_sessions();

/// Call it for a connection of kAgentRole, before its first catalog access.
///
/// With a `control_password`, this serves the commands of compute_control.proto and never returns. Such a
/// session has no database and takes no heavyweight lock, so no SQL of the tenant can block it. Without one,
/// the connection continues as an SQL session that ignores the tenant's login restrictions.
void admit_agent(Port* port, std::string_view control_password);

/// Tells the agent that a long command is advancing.
void report_command_progress();

}  // namespace baton::compute
