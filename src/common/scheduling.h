#pragma once

#include "common/units.h"

namespace baton {

/// Sets the calling thread's time slice; 0 selects the default. A thread that wakes up preempts one with a
/// longer slice, without a larger share of the CPU. It needs no privilege, and has no effect before
/// Linux 6.12.
void request_time_slice(Duration slice);

inline void request_short_time_slice() { request_time_slice(100us); }

}  // namespace baton
