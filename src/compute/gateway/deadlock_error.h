#pragma once

// The victim's side of Scheduler::resolve_deadlock.

namespace baton::compute::gateway {

/// Call it once in a pooled backend.
void init_deadlock_error();
/// Fails the current statement with 40P01 if it waits for a lock. The second time in one transaction or
/// command, that error is fatal. Safe in a signal handler.
void abort_own_lock_wait();
/// Call it between commands.
void clear_deadlock_error();

}  // namespace baton::compute::gateway
