#pragma once

#include <cstdint>

#include "compute/storage/fork_id.h"

// Fills the unused part of the file cache with the neighbours of pages that keep missing it. A new compute
// thereby regains its working set in large requests, without a list from its predecessor.

namespace baton::compute {

/// Call it from _PG_init.
void init_cache_fill();

/// Reports a read of a main fork from a page server that no prefetch anticipated.
void record_cache_miss(const ForkId& fork, uint32_t block);

/// Loads a few queued extents, and returns how many pages it requested. Only the cache's worker calls it.
uint32_t fill_queued_extents();

}  // namespace baton::compute
