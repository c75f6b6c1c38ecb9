#pragma once

#include <cstdint>

namespace baton::compute {

/// Returns the bytes per second that the keepers allow background work; 0 is no limit.
using BackgroundRateHook = uint64_t (*)();

/// The rendezvous variable through which other modules find the BackgroundRateHook. It is null on a replica.
inline constexpr const char* kBackgroundRateHookName = "baton background rate";

}  // namespace baton::compute
