#pragma once

// Lets the ordinary role that has created PostGIS restore its dump, which repeats grants that the role
// already has. PostgreSQL refuses them as circular.

namespace baton::compute {

/// Call it from _PG_init.
void init_extension_dumps();

}  // namespace baton::compute
