#pragma once

namespace baton::compute::session {

/// Defines baton.max_idle_memory. Call it from _PG_init.
void init_backend_size();

/// Returns whether this backend holds more than its share of baton.max_idle_memory between two transactions.
/// PostgreSQL never shrinks its caches of catalogs and functions, so only a new process frees them.
bool is_backend_oversized();

}  // namespace baton::compute::session
