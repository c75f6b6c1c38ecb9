#pragma once

#include <atomic>
#include <cstdint>

namespace baton {

/// Sets `target` to `value` if that is greater.
inline void raise_atomic(std::atomic<uint64_t>& target, uint64_t value) {
  uint64_t current_value = target;
  while (current_value < value && !target.compare_exchange_weak(current_value, value)) {
  }
}

}  // namespace baton
