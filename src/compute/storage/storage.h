#pragma once

namespace baton::compute {

/// Defines the storage settings and installs the storage manager and its hooks. Called from _PG_init, after
/// load_spec.
void init_storage();

}  // namespace baton::compute
