#pragma once

// The file cache's background worker: it fills the cache, writes it back and releases disk space.

namespace baton::compute {

/// Call it from _PG_init.
void init_cache_worker();
/// Does nothing if the worker runs.
void start_cache_worker();

}  // namespace baton::compute
