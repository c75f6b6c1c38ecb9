// The heap pages of the next entries in a B-tree scan's leaf.

#include <algorithm>
#include <array>
#include <span>

#include "compute/prefetch/prefetch.h"
#include "compute/prefetch/scan_hints.h"
#include "compute/storage/page_reader.h"
// clang-format off
#include "compute/prefetch/page_loading.h"
// clang-format on

extern "C" {
#include "access/nbtree.h"
#include "access/relscan.h"
#include "access/visibilitymap.h"
}

namespace baton::compute {
namespace {

/// HEAPBLOCKS_PER_PAGE of PostgreSQL's visibilitymap.c.
constexpr BlockNumber kHeapBlocksPerMapPage =
    (BLCKSZ - MAXALIGN(SizeOfPageHeaderData)) * BITS_PER_BYTE / BITS_PER_HEAPBLOCK;

struct ScanProgress {
  BlockNumber leaf = InvalidBlockNumber;
  BlockNumber next_leaf = InvalidBlockNumber;
  /// Positions count the leaf's matching entries in scan order.
  int position = 0;
  int prefetched_position = 0;
  uint32_t miss_count = 0;
};

/// Records a miss at `position`. A rescan, as in a nested loop, starts to count again.
ScanProgress& record_miss(const IndexScanDescData* scan, const BTScanPosData& leaf, int position) {
  auto& progress = get_scan_progress<ScanProgress>(scan);
  const bool is_same_leaf = leaf.currPage == progress.leaf;
  const bool is_adjacent_leaf =
      ScanDirectionIsForward(leaf.dir) ? leaf.currPage == progress.next_leaf : leaf.nextPage == progress.leaf;
  if (!(is_same_leaf ? position > progress.position : is_adjacent_leaf)) progress = {};
  if (!is_same_leaf) progress.prefetched_position = 0;
  progress.leaf = leaf.currPage;
  progress.next_leaf = leaf.nextPage;
  progress.position = position;
  ++progress.miss_count;
  return progress;
}

/// Returns false instead of reading a page of the visibility map that is not in shared buffers.
bool is_known_all_visible(Relation table, BlockNumber block, Buffer* map_buffer) {
  const ForkId map_fork = make_fork_id(table->rd_locator, VISIBILITYMAP_FORKNUM);
  return is_page_buffered(map_fork, block / kHeapBlocksPerMapPage) &&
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

  const size_t step_count = std::max(size_t{progress.miss_count - 1}, passed_block_count);
  const size_t distance = is_shared ? get_load_distance(step_count) : get_prefetch_distance(step_count);
  std::array<uint32_t, kMaxPrefetchDistance> blocks;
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
  // A prefetched page is private until it is read, so each backend that reached it first would request it
  // again.
  is_shared ? load_pages(scan->heapRelation, {blocks.data(), block_count})
            : prefetch_listed_pages(fork, {blocks.data(), block_count});
}

}  // namespace

void init_heap_prefetch() { index_heap_read_hook = prefetch_heap_pages; }

}  // namespace baton::compute
