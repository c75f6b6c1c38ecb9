#pragma once

namespace baton::compute {

/// Lets an ordinary role that creates a bundled extension use the objects that the extension's script grants
/// to nobody. Call it from _PG_init.
void init_extension_privileges();

}  // namespace baton::compute
