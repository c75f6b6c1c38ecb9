#pragma once

namespace baton {

/// The subscription by which a tenant follows the source of its import until the cutover.
inline constexpr const char* kImportSubscription = "baton_import";

}  // namespace baton
