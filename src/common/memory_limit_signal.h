#pragma once

#include <csignal>

namespace baton {

/// The agent sends this signal before the SIGTERM that enforces a memory limit, so that the backend can name
/// the cause.
inline int get_memory_limit_signal() { return SIGRTMIN + 4; }

}  // namespace baton
