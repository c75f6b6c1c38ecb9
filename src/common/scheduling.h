#pragma once

namespace baton {

/// Lets the calling thread preempt CPU-bound threads when it wakes up, without raising its share of the CPU.
/// It needs no privilege, and has no effect before Linux 6.12.
void request_short_time_slice();

}  // namespace baton
