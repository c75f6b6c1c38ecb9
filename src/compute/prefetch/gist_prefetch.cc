// The queued index pages of a GiST scan, and the heap pages of its current leaf.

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

void prefetch_queued_pages(IndexScanDescData* scan, BlockNumber block) {
  // A nearest-neighbour scan reads few of the pages that it queues.
  if (scan->numberOfOrderBys > 0 || !RelationIsPermanent(scan->indexRelation)) return;
  auto& progress = get_scan_progress<GistProgress>(scan);
  if (block == GIST_ROOT_BLKNO) progress = {};
  const ForkId fork = make_fork_id(scan->indexRelation->rd_locator, MAIN_FORKNUM);
  if (is_page_buffered(fork, block)) return;
  const size_t distance = get_prefetch_distance(++progress.index_miss_count);
  if (is_page_announced(fork, block)) return;
  // The nodes near the root of the queue's heap leave it first.
  std::array<const pairingheap_node*, kMaxPrefetchDistance + 2> nodes = {
      static_cast<GISTScanOpaque>(scan->opaque)->queue->ph_root};
  std::array<uint32_t, kMaxPrefetchDistance> blocks = {block};
  size_t block_count = 1;
  for (size_t node_count = 1; node_count > 0 && block_count < distance;) {
    const pairingheap_node* node = nodes[--node_count];
    if (node == nullptr) continue;
    blocks[block_count++] = reinterpret_cast<const GISTSearchItem*>(node)->blkno;
    nodes[node_count++] = node->next_sibling;
    nodes[node_count++] = node->first_child;
  }
  if (block_count > 1) prefetch_listed_pages(fork, {blocks.data(), block_count});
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
}

}  // namespace

void init_gist_prefetch() {
  gist_page_hook = prefetch_queued_pages;
  previous_heap_read_hook = std::exchange(index_heap_read_hook, prefetch_leaf_rows);
}

}  // namespace baton::compute
