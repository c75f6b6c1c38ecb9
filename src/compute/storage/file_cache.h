#pragma once

#include <cstddef>
#include <cstdint>

#include "common/ids.h"
#include "compute/storage/fork_id.h"

// A cache of pages in one local file of baton.file_cache_size, between shared buffers and the page servers.
// Every page write must replace or invalidate the entry, after it has raised the last-written LSN. No
// function raises an error: a failed read or write and a wrong checksum are misses. All are no-ops while the
// size is 0, and with the automatic size -1 until random reads show that shared buffers are too small.

namespace baton::compute {

/// Call it from _PG_init, after the settings are defined.
void init_file_cache();

bool is_page_cached(const ForkId& fork, uint32_t block);
/// Returns whether the page is cached. Overwrites `page` also on some misses.
bool read_cached_page(const ForkId& fork, uint32_t block, void* page);

/// Stores a page that was current at `lsn`, unless it has been written since.
void cache_page(const ForkId& fork, uint32_t block, const void* page, Lsn lsn);
void invalidate_cached_page(const ForkId& fork, uint32_t block);
/// Invalidates all forks of the relation, in constant time.
void invalidate_cached_relation(const ForkId& fork);

}  // namespace baton::compute
