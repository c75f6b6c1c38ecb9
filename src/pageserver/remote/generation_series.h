#pragma once

#include <cstdint>

/// A manifest that replaces a missing one starts a new series of generations. The missing one can still
/// return, so the objects of earlier series are no orphans.
namespace baton::pageserver {

inline constexpr uint64_t kGenerationsPerSeries = 1 << 20;

/// Returns the first generation of the series that contains `generation`.
constexpr uint64_t get_series_start(uint64_t generation) {
  return generation / kGenerationsPerSeries * kGenerationsPerSeries;
}

constexpr uint64_t get_next_series_start(uint64_t generation) {
  return get_series_start(generation) + kGenerationsPerSeries;
}

}  // namespace baton::pageserver
