#pragma once

#include <cstdint>

namespace baton::compute {

/// Lets an ordinary role that creates a bundled extension use the objects that the extension's script grants
/// to nobody. Call it from _PG_init.
void init_extension_privileges();

/// Returns whether `extension_id`, which may be invalid, is such an extension.
bool grants_privileges_to_creator(uint32_t extension_id);

}  // namespace baton::compute
