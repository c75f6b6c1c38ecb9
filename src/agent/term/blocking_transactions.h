#pragma once

#include "agent/process/compute.h"

namespace baton::agent {

/// Runs `task`, and meanwhile rolls back each prepared transaction for which the backend `backend_pid` waits.
/// `database` is one that the agent can connect to.
Task<Status> run_with_blocker_rollback(std::shared_ptr<const Compute> compute, std::string database,
                                       pid_t backend_pid, Task<Status> task);

}  // namespace baton::agent
