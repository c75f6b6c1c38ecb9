#pragma once

// The victim's side of Scheduler::resolve_deadlock.

namespace baton::compute::gateway {

/// Call it once in a pooled backend.
void init_deadlock_error();
/// Fails the current statement with 40P01 if it waits for a lock. Safe in a signal handler.
void abort_own_lock_wait();
/// Call it between commands, so that a later cancel keeps its own error.
void clear_deadlock_error();

}  // namespace baton::compute::gateway
