#pragma once

#include "common/units.h"

// A process that checks for no interrupt cannot be terminated safely, but it can wait in a signal handler.
// It does so only without a lightweight lock and outside a critical section, so the shared buffers are in a
// state that crash recovery could produce.

namespace baton::compute {

/// Call it from _PG_init. A paused process continues once `is_stopped`, which must be async-signal-safe,
/// returns false.
void init_process_pause(bool (*is_stopped)());

/// Pauses each process that has a database, except the agent's sessions. Returns false if one has neither
/// paused nor ended within `timeout`. It runs in a control session.
bool pause_processes(Duration timeout);

}  // namespace baton::compute
