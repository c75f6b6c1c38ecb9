#pragma once

#include <cstdint>

#include "common/ids.h"
#include "compute/storage/fork_id.h"

// A cache of pages in local files of total size baton.file_cache_size, between shared buffers and the page
// servers. A page enters it when it is evicted from shared buffers. Every other change of a page outside
// shared buffers, including every write, must invalidate it. No function raises an error: a failed read or
// write and a wrong checksum are misses.

namespace baton::compute {

/// Call it from _PG_init, after the settings are defined.
void init_file_cache();

/// Returns whether the page is cached, and then starts to read it from the disk.
bool prefetch_cached_page(const ForkId& fork, uint32_t block);
/// Returns whether the page is cached. Overwrites `page` also on some misses.
bool read_cached_page(const ForkId& fork, uint32_t block, void* page);

/// Reports a read from a page server that no prefetch anticipated. With the automatic size, only such reads
/// and hits let new pages in, so a compute that does not reread its pages never writes the file.
void record_random_read();

void invalidate_cached_page(const ForkId& fork, uint32_t block);
/// The same for a write of a page whose last change is logged at `lsn`. Keeps a copy that lacks only hints.
void invalidate_outdated_page(const ForkId& fork, uint32_t block, Lsn lsn);
/// Invalidates all forks of the relation, in constant time.
void invalidate_cached_relation(const ForkId& fork);

}  // namespace baton::compute
