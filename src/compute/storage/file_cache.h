#pragma once

#include <cstdint>
#include <optional>

#include "common/ids.h"
#include "compute/storage/fork_id.h"

// A cache of pages in local files of total size baton.file_cache_size, between shared buffers and the page
// servers. A page enters it when it is evicted from shared buffers, or by cache_fill.h. Every other change of
// a page outside shared buffers, including every write, must invalidate it. No function raises an error: a
// failed read or write and a wrong checksum are misses.

namespace baton::compute {

/// Call it from _PG_init, after the settings are defined.
void init_file_cache();

/// Returns the maximum number of pages.
uint32_t get_cache_capacity();
/// Returns whether a new page would displace no other.
bool can_cache_grow();
/// Shrinks the cache by a step if it exceeds its share of the disk, and returns whether it did.
bool release_disk_space();
/// Returns a changed stripe that should be written back now, and marks it as clean.
std::optional<uint32_t> take_due_stripe();

/// Stores a page server's version of a page, if the page is in no cache and its last-written LSN is still at
/// most the request's `not_modified_since`. Returns whether it did.
bool store_fetched_page(const ForkId& fork, uint32_t block, char* bytes, Lsn not_modified_since);

bool is_page_cached(const ForkId& fork, uint32_t block);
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
