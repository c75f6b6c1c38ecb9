#pragma once

#include <cstdint>

// PostgreSQL keeps functions, casts and operators in caches that no invalidation reaches, such as the
// FmgrInfos of the type cache and the comparisons of foreign keys. Only a new backend is sure to lack them.

namespace baton::compute::session {

void install_definition_hooks();

/// Returns whether this backend may have cached a definition that has since changed, and that the dedicated
/// backend of the session `session_id` would not have. Call it between attachments.
bool has_outdated_definitions(uint64_t session_id);

}  // namespace baton::compute::session
