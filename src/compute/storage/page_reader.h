#pragma once

#include <span>

#include "common/units.h"
#include "compute/storage/fork_id.h"
#include "compute/storage/readahead.h"

// One process's page reads. Demand reads, prefetches and readahead share one bounded queue of requests.

namespace baton::compute {

/// Beyond this, a new request replaces the oldest ones.
inline constexpr size_t kMaxQueuedBlocks = 2048;

/// Fills `buffers` with the current version of `blocks`, none of which is valid in shared buffers.
/// May raise an error; the abandoned requests then remain as prefetches.
void read_pages(const ForkId& fork, BlockRange blocks, void* const* buffers);

/// For a read whose caller has requested the following pages itself.
void skip_next_readahead();

struct LastRead {
  ForkId fork;
  uint32_t block = 0;
  /// Whether it needed a page server.
  bool is_remote = false;
};

/// Returns this process's latest read.
const LastRead& get_last_read();

/// Requests `blocks` without waiting for a page server or for a WAL flush. A range beyond PostgreSQL's
/// largest read is the chunk of a parallel scan, and only directs the readahead.
void prefetch_pages(const ForkId& fork, BlockRange blocks);

/// Like prefetch_pages, but sends the requests at once and skips the pages in shared buffers.
void prefetch_listed_pages(const ForkId& fork, std::span<const uint32_t> blocks);
/// Returns whether this transaction has recently prefetched the page, and not read it since.
bool is_page_announced(const ForkId& fork, uint32_t block);
/// Like prefetch_listed_pages, for pages that compress well.
void prefetch_compressed_pages(const ForkId& fork, BlockRange blocks);

/// Returns whether this process's prefetch of `block` has arrived by `deadline`. A failed prefetch raises no
/// error.
bool wait_for_prefetched_page(const ForkId& fork, uint32_t block, TimePoint deadline);

/// Tells the readahead that this process is about to read exactly `blocks`.
void announce_scan(const ForkId& fork, BlockRange blocks);

/// Releases the memory of prefetched pages.
void discard_prefetched_pages();

}  // namespace baton::compute
