#pragma once

#include <cstddef>

// The kernel can queue dozens of woken backends on one CPU while others are idle. As long as that happens,
// each backend that waits inside transactions binds itself to one CPU. A long request ends the binding, so
// that it can use any idle CPU.

namespace baton::compute::gateway {

/// Call it in a pooled backend after each wake-up. `waiting_count` is the number of this compute's backends
/// that have been woken and are not yet running, or 0 outside a transaction.
void update_cpu_binding(size_t backend_index, int waiting_count);

/// Call it at the start of each request.
void count_request_for_binding();

}  // namespace baton::compute::gateway
