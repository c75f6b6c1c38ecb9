// The heap pages that VACUUM's first pass will not skip.

#include "compute/prefetch/prefetch.h"
#include "compute/storage/page_reader.h"
// clang-format off
#include "compute/prefetch/page_loading.h"
// clang-format on

extern "C" {
#include "access/visibilitymap.h"
}

namespace baton::compute {
namespace {

/// SKIP_PAGES_THRESHOLD of PostgreSQL's vacuumlazy.c.
constexpr BlockNumber kMinSkippedBlockCount = 32;

BlockNumber prefetch_unskipped_pages(Relation table, BlockNumber first_block, BlockNumber end_block,
                                     bool is_aggressive) {
  if (!RelationIsPermanent(table) || maintenance_io_concurrency == 0) return end_block;
  const uint8 skip_flag = is_aggressive ? VISIBILITYMAP_ALL_FROZEN : VISIBILITYMAP_ALL_VISIBLE;
  std::array<uint32_t, kMaxPrefetchDistance + kMinSkippedBlockCount> blocks = {first_block};
  size_t block_count = 1;
  Buffer map_buffer = InvalidBuffer;
  BlockNumber block = first_block + 1;
  for (; block < end_block && block_count < kMaxPrefetchDistance; ++block) {
    if ((visibilitymap_get_status(table, block, &map_buffer) & skip_flag) != 0) continue;
    const BlockNumber gap_start = blocks[block_count - 1] + 1;
    for (BlockNumber next = block - gap_start < kMinSkippedBlockCount ? gap_start : block; next <= block;
         ++next)
      blocks[block_count++] = next;
  }
  if (map_buffer != InvalidBuffer) ReleaseBuffer(map_buffer);
  prefetch_listed_pages(make_fork_id(table->rd_locator, MAIN_FORKNUM), {blocks.data(), block_count});
  return block;
}

}  // namespace

void init_vacuum_prefetch() { vacuum_scan_hook = prefetch_unskipped_pages; }

}  // namespace baton::compute
