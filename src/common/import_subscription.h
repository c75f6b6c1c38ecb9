#pragma once

#include <array>
#include <cstdint>

namespace baton {

/// The subscription by which a tenant follows the source of its import until the cutover.
inline constexpr const char* kImportSubscription = "baton_import";
/// The advisory lock that makes it stop at a position (compute/sql/import_limit.h).
inline constexpr std::array<int32_t, 2> kImportLockKey = {0x6261746f, 0x696d706f};

}  // namespace baton
