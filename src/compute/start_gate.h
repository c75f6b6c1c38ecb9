#pragma once

namespace baton::compute {

/// Lets an agent start a postmaster before it has a term. If the spec is a placeholder, the postmaster
/// initializes PostgreSQL's shared memory, which takes most of its start-up time, writes one byte to
/// the socket that is its standard input, and waits for one byte. By then the agent has installed the
/// start-up archive and the real spec.
///
/// Call it before any other shmem_startup_hook is installed. Until those hooks run, only `is_replica`
/// of the spec is final.
void init_start_gate();

/// Returns the gate's socket, which then carries common/agent_lease.h, or -1 if the postmaster had no gate.
int get_agent_descriptor();

}  // namespace baton::compute
