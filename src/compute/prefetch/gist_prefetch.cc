// The queued index pages of a GiST scan, and the heap pages of its current and next leaves.

#include <algorithm>
#include <array>
#include <span>
#include <utility>

#include "compute/prefetch/prefetch.h"
#include "compute/prefetch/scan_hints.h"
#include "compute/storage/page_reader.h"
// clang-format off
#include "compute/prefetch/page_loading.h"
// clang-format on

extern "C" {
#include "access/gist_private.h"
#include "access/relscan.h"
#include "catalog/pg_am_d.h"
}

namespace baton::compute {
namespace {

struct GistProgress {
  size_t index_miss_count = 0;
  size_t heap_miss_count = 0;
  BlockNumber leaf = InvalidBlockNumber;
  size_t prefetched_row_count = 0;
};

using HeapBlocks = std::array<uint32_t, MaxIndexTuplesPerPage>;

/// Fills the start of `blocks` with the pages that leave the scan's queue first, and returns their number.
size_t list_queued_pages(const IndexScanDescData& scan, std::span<uint32_t> blocks) {
  // Those are near the root of the queue's heap.
  std::array<const pairingheap_node*, kMaxPrefetchDistance + 2> nodes = {
      static_cast<GISTScanOpaque>(scan.opaque)->queue->ph_root};
  size_t block_count = 0;
  for (size_t node_count = 1; node_count > 0 && block_count < blocks.size();) {
    const pairingheap_node* node = nodes[--node_count];
    if (node == nullptr) continue;
    blocks[block_count++] = reinterpret_cast<const GISTSearchItem*>(node)->blkno;
    nodes[node_count++] = node->next_sibling;
    nodes[node_count++] = node->first_child;
  }
  return block_count;
}

void prefetch_queued_pages(IndexScanDescData* scan, BlockNumber block) {
  // A nearest-neighbour scan reads few of the pages that it queues.
  if (scan->numberOfOrderBys > 0 || !RelationIsPermanent(scan->indexRelation)) return;
  auto& progress = get_scan_progress<GistProgress>(scan);
  if (block == GIST_ROOT_BLKNO) progress = {};
  const ForkId fork = make_fork_id(scan->indexRelation->rd_locator, MAIN_FORKNUM);
  if (is_page_buffered(fork, block)) return;
  const size_t distance = get_prefetch_distance(++progress.index_miss_count);
  if (is_page_announced(fork, block)) return;
  std::array<uint32_t, kMaxPrefetchDistance> blocks = {block};
  const size_t queued_count =
      list_queued_pages(*scan, std::span(blocks).subspan(1, std::max<size_t>(distance, 1) - 1));
  if (queued_count > 0) prefetch_listed_pages(fork, {blocks.data(), queued_count + 1});
}

/// Copies the heap block of each entry to `heap_blocks`, and returns their number. Returns 0 unless `block`
/// is a leaf in shared buffers.
size_t list_heap_blocks(Relation index, BlockNumber block, HeapBlocks& heap_blocks) {
  if (!is_page_buffered(make_fork_id(index->rd_locator, MAIN_FORKNUM), block)) return 0;
  const Buffer buffer = ReadBuffer(index, block);
  LockBuffer(buffer, GIST_SHARE);
  Page page = BufferGetPage(buffer);
  const bool is_leaf = !PageIsNew(page) && GistPageIsLeaf(page) && !GistPageIsDeleted(page);
  const size_t entry_count = is_leaf ? std::min<size_t>(PageGetMaxOffsetNumber(page), heap_blocks.size()) : 0;
  for (size_t entry = 0; entry < entry_count; ++entry) {
    const auto* tuple =
        reinterpret_cast<IndexTuple>(PageGetItem(page, PageGetItemId(page, FirstOffsetNumber + entry)));
    heap_blocks[entry] = ItemPointerGetBlockNumberNoCheck(&tuple->t_tid);
  }
  UnlockReleaseBuffer(buffer);
  return entry_count;
}

/// The conditions can be user's code, so this takes all entries of the next leaves for matches, and does so
/// only if most entries of the current leaf are.
void prefetch_rows_of_queued_leaves(const IndexScanDescData& scan, size_t distance) {
  const GISTScanOpaqueData& state = *static_cast<GISTScanOpaque>(scan.opaque);
  if (scan.numberOfOrderBys > 0 || scan.xs_want_itup || !RelationIsPermanent(scan.indexRelation)) return;
  HeapBlocks heap_blocks;
  const size_t entry_count = list_heap_blocks(scan.indexRelation, state.curBlkno, heap_blocks);
  if (entry_count == 0 || 2 * size_t{state.nPageData} < entry_count) return;
  std::array<uint32_t, kMaxPrefetchDistance> queued_pages;
  const std::span<uint32_t> window = std::span(queued_pages).first(distance / entry_count);
  const std::span<uint32_t> leaves = window.first(list_queued_pages(scan, window));
  load_pages(scan.indexRelation, leaves);
  for (const uint32_t leaf : leaves) {
    prefetch_listed_pages(make_fork_id(scan.heapRelation->rd_locator, MAIN_FORKNUM),
                          {heap_blocks.data(), list_heap_blocks(scan.indexRelation, leaf, heap_blocks)});
  }
}

void (*previous_heap_read_hook)(IndexScanDescData*) = nullptr;

void prefetch_leaf_rows(IndexScanDescData* scan) {
  if (previous_heap_read_hook != nullptr) previous_heap_read_hook(scan);
  if (scan->indexRelation->rd_rel->relam != GIST_AM_OID || !RelationIsPermanent(scan->heapRelation)) return;
  const GISTScanOpaqueData& state = *static_cast<GISTScanOpaque>(scan->opaque);
  auto& progress = get_scan_progress<GistProgress>(scan);
  const size_t distance = get_prefetch_distance(progress.heap_miss_count++);
  if (std::exchange(progress.leaf, state.curBlkno) == state.curBlkno &&
      state.curPageData < progress.prefetched_row_count)
    return;
  std::array<uint32_t, kMaxPrefetchDistance> blocks;
  size_t block_count = 0;
  for (; block_count < distance && state.curPageData + block_count < state.nPageData; ++block_count)
    blocks[block_count] = ItemPointerGetBlockNumber(&state.pageData[state.curPageData + block_count].heapPtr);
  progress.prefetched_row_count = state.curPageData + block_count;
  prefetch_listed_pages(make_fork_id(scan->heapRelation->rd_locator, MAIN_FORKNUM),
                        {blocks.data(), block_count});
  if (progress.prefetched_row_count == state.nPageData)
    prefetch_rows_of_queued_leaves(*scan, get_load_distance(progress.heap_miss_count / 2));
}

}  // namespace

void init_gist_prefetch() {
  gist_page_hook = prefetch_queued_pages;
  previous_heap_read_hook = std::exchange(index_heap_read_hook, prefetch_leaf_rows);
}

}  // namespace baton::compute
