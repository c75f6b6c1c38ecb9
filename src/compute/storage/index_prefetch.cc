#include "compute/storage/index_prefetch.h"

#include <algorithm>
#include <array>
#include <span>

#include "compute/storage/page_reader.h"
// clang-format off
#include "compute/storage/postgres_storage_api.h"
// clang-format on

extern "C" {
#include "access/nbtree.h"
#include "access/relscan.h"
#include "access/visibilitymap.h"
#include "storage/prefetch_hooks.h"
}

namespace baton::compute {
namespace {

constexpr size_t kMaxDistanceBlocks = 128;
constexpr size_t kMinBuffersPerLoadedBlock = 8;
/// Limits the wait for pages that the scan may never need.
constexpr Duration kSharedLoadTimeout = 1s;
/// HEAPBLOCKS_PER_PAGE of PostgreSQL's visibilitymap.c.
constexpr BlockNumber kHeapBlocksPerMapPage =
    (BLCKSZ - MAXALIGN(SizeOfPageHeaderData)) * BITS_PER_BYTE / BITS_PER_HEAPBLOCK;

/// Only a hint: `scan` is never dereferenced, and may name a later scan at the same address.
struct ScanProgress {
  const IndexScanDescData* scan = nullptr;
  BlockNumber leaf = InvalidBlockNumber;
  BlockNumber next_leaf = InvalidBlockNumber;
  /// Positions count the leaf's matching entries in scan order.
  int position = 0;
  int prefetched_position = 0;
  uint32_t miss_count = 0;
  uint64_t last_use = 0;
};

std::array<ScanProgress, 8> scans;

/// Records a miss at `position`. A rescan, as in a nested loop, starts to count again.
ScanProgress& record_miss(const IndexScanDescData* scan, const BTScanPosData& leaf, int position) {
  static uint64_t use_count = 0;
  auto* progress = std::ranges::find(scans, scan, &ScanProgress::scan);
  if (progress == scans.end()) progress = std::ranges::min_element(scans, {}, &ScanProgress::last_use);
  const bool is_same_leaf = leaf.currPage == progress->leaf;
  const bool is_adjacent_leaf = ScanDirectionIsForward(leaf.dir) ? leaf.currPage == progress->next_leaf
                                                                 : leaf.nextPage == progress->leaf;
  if (progress->scan != scan || !(is_same_leaf ? position > progress->position : is_adjacent_leaf))
    *progress = {.scan = scan};
  if (!is_same_leaf) progress->prefetched_position = 0;
  progress->leaf = leaf.currPage;
  progress->next_leaf = leaf.nextPage;
  progress->position = position;
  progress->last_use = ++use_count;
  ++progress->miss_count;
  return *progress;
}

/// Returns false instead of reading a page of the visibility map that is not in shared buffers.
bool is_known_all_visible(Relation table, BlockNumber block, Buffer* map_buffer) {
  const ForkId map_fork = make_fork_id(table->rd_locator, VISIBILITYMAP_FORKNUM);
  return !run_if_not_buffered(map_fork, block / kHeapBlocksPerMapPage, [] {}) &&
         VM_ALL_VISIBLE(table, block, map_buffer);
}

void prefetch_heap_pages(IndexScanDescData* scan) {
  if (scan->indexRelation->rd_rel->relam != BTREE_AM_OID || !RelationIsPermanent(scan->heapRelation)) return;
  const BTScanPosData& leaf = static_cast<BTScanOpaque>(scan->opaque)->currPos;
  if (!BTScanPosIsValid(leaf) || leaf.firstItem == leaf.lastItem) return;
  const bool is_forward = ScanDirectionIsForward(leaf.dir);
  const auto get_block = [&](int position) {
    return ItemPointerGetBlockNumber(
        &leaf.items[is_forward ? leaf.firstItem + position : leaf.lastItem - position].heapTid);
  };
  int position = is_forward ? leaf.itemIndex - leaf.firstItem : leaf.lastItem - leaf.itemIndex;
  const ForkId fork = make_fork_id(scan->heapRelation->rd_locator, MAIN_FORKNUM);
  // PostgreSQL also reports a page for which this backend has only awaited another's read.
  if (get_last_read().fork != fork || get_last_read().block != get_block(position)) return;
  ScanProgress& progress = record_miss(scan, leaf, position);
  if (position < progress.prefetched_position) return;

  size_t passed_block_count = 0;
  for (int index = 0; index < position; ++index)
    passed_block_count += get_block(index) != get_block(index + 1);
  // Other backends have read some of the leaf's pages, and may be running the same scan. A scan that the file
  // cache serves must not wait for pages that it may not need.
  const bool is_shared = passed_block_count >= progress.miss_count && get_last_read().is_remote;

  // The distance grows with the scan, so a scan that LIMIT ends requests at most three times its pages.
  const auto distance = std::min<size_t>(
      {2 * std::max(size_t{progress.miss_count - 1}, passed_block_count),
       4 * static_cast<size_t>(effective_io_concurrency),
       is_shared ? NBuffers / kMinBuffersPerLoadedBlock : kMaxDistanceBlocks, kMaxDistanceBlocks});
  std::array<uint32_t, kMaxDistanceBlocks> blocks;
  size_t block_count = 0;
  Buffer map_buffer = InvalidBuffer;
  while (block_count < distance && position < leaf.lastItem - leaf.firstItem) {
    const BlockNumber block = get_block(++position);
    if (block == get_block(position - 1)) continue;
    if (!scan->xs_want_itup || !is_known_all_visible(scan->heapRelation, block, &map_buffer))
      blocks[block_count++] = block;
  }
  if (map_buffer != InvalidBuffer) ReleaseBuffer(map_buffer);
  progress.prefetched_position = position;
  prefetch_listed_pages(fork, {blocks.data(), block_count});
  if (!is_shared) return;
  // A prefetched page is private until it is read, so each backend that reached it first would request it
  // again.
  const TimePoint deadline = Clock::now() + kSharedLoadTimeout;
  for (const uint32_t block : std::span(blocks.data(), block_count)) {
    if (!run_if_not_buffered(fork, block, [] {})) continue;
    if (!wait_for_prefetched_page(fork, block, deadline)) {
      if (Clock::now() >= deadline) return;
      continue;
    }
    if (run_if_not_buffered(fork, block, skip_next_readahead))
      ReleaseBuffer(ReadBuffer(scan->heapRelation, block));
  }
}

}  // namespace

void init_index_prefetch() { index_heap_read_hook = prefetch_heap_pages; }

}  // namespace baton::compute
