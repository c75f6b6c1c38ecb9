#pragma once

namespace baton {

/// The setting of a tenant that was restored from a backup which may lack its last commits. Its value is the
/// time up to which it has all of them. While it is set, no lost transaction gets a false outcome.
inline constexpr const char* kDataLostAfterParameter = "baton.data_lost_after";

}  // namespace baton
