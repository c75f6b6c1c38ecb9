#pragma once

#include <span>

#include "common/ids.h"
#include "compute/storage/fork_id.h"
#include "compute/storage/size_cache.h"

// The sizes of forks on page servers. Every change is in the WAL before it is recorded here, at an `lsn` at
// or beyond the end of its record, so the cache can evict any entry. The record_* functions never fail.

namespace baton::compute {

/// Asks a page server on a cache miss, and so may raise an error.
ForkSize get_fork_size(const ForkId& fork);

inline constexpr size_t kMaxSizeBatchCount = 256;
/// Caches the sizes of at most kMaxSizeBatchCount forks in one round trip. May raise an error.
void prefetch_fork_sizes(std::span<const ForkId> forks);

/// Creating the main fork also records that the relation has no other fork.
void record_creation(const ForkId& fork, Lsn lsn);
/// The fork has grown to `block_count`.
void record_extension(const ForkId& fork, uint32_t block_count, Lsn lsn);
/// The fork has at least `block_count` blocks, and possibly more.
void record_minimum_size(const ForkId& fork, uint32_t block_count, Lsn lsn);
void record_truncation(const ForkId& fork, uint32_t block_count, Lsn lsn);
void record_drop(const ForkId& fork, Lsn lsn);

}  // namespace baton::compute
