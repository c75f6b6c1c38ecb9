#pragma once

#include <cstdint>

namespace baton {

/// The setting of a tenant that may lack its last commits after `backup restore` or `tenant recover`. Its
/// value is the time or LSN up to which it has all of them. While it is set, no lost transaction gets a false
/// outcome.
inline constexpr const char* kDataLostAfterParameter = "baton.data_lost_after";

/// See wal::skip_xid_epochs. A site recovery skips kLostXidCycleCount cycles, to a random range of the next
/// one.
inline constexpr uint64_t kXidRangesPerCycle = 1024;
inline constexpr uint64_t kLostXidCycleCount = 2;

}  // namespace baton
