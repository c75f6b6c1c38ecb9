#pragma once

#include "common/units.h"

// A primary that serves no client, because it is starting or stopped cleanly, depends on its agent for its
// next step. It therefore keeps its term only while the agent sends bytes on the socket of the start gate.

namespace baton {

inline constexpr char kLeaseRenewalByte = 0;
/// The keepers have published the term as READY.
inline constexpr char kTermReadyByte = 1;

inline constexpr Duration kLeaseRenewalInterval = 250ms;
/// Leaves time for the keepers' silence timeout and a swap within the promised 10 s.
inline constexpr Duration kAgentLeaseDuration = 4s;

}  // namespace baton
