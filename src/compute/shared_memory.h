#pragma once

#include <cstddef>
#include <functional>
#include <new>
#include <span>

namespace baton::compute {

/// Reserves `get_size_bytes()` of shared memory and passes it to `initialize`. Call it from _PG_init.
/// Both functions run once, in the postmaster, when MaxBackends is known.
void register_shared_memory(const char* name, std::function<size_t()> get_size_bytes,
                            std::function<void(std::span<char>)> initialize);

/// Makes `*state` point to a value-initialized object in shared memory before any child process starts.
template <class State>
void register_shared_state(const char* name, State** state) {
  register_shared_memory(
      name, [] { return sizeof(State); },
      [state](std::span<char> memory) { *state = new (memory.data()) State(); });
}

}  // namespace baton::compute
