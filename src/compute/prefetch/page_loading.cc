#include <algorithm>

#include "compute/storage/file_cache.h"
#include "compute/storage/page_reader.h"
// clang-format off
#include "compute/prefetch/page_loading.h"
// clang-format on

namespace baton::compute {
namespace {

constexpr size_t kMinBuffersPerLoadedBlock = 8;
constexpr Duration kLoadTimeout = 1s;

}  // namespace

size_t get_prefetch_distance(size_t step_count) {
  return std::min({2 * step_count, 4 * static_cast<size_t>(effective_io_concurrency), kMaxPrefetchDistance});
}

size_t get_load_distance(size_t step_count) {
  return std::min(get_prefetch_distance(step_count), NBuffers / kMinBuffersPerLoadedBlock);
}

void load_pages(Relation relation, std::span<const uint32_t> blocks) {
  const ForkId fork = make_fork_id(relation->rd_locator, MAIN_FORKNUM);
  prefetch_listed_pages(fork, blocks);
  const TimePoint deadline = Clock::now() + kLoadTimeout;
  for (const uint32_t block : blocks) {
    if (is_page_buffered(fork, block)) continue;
    if (!is_page_cached(fork, block) && !wait_for_prefetched_page(fork, block, deadline)) {
      if (Clock::now() >= deadline) return;
      continue;
    }
    if (run_if_not_buffered(fork, block, skip_next_readahead)) ReleaseBuffer(ReadBuffer(relation, block));
  }
}

}  // namespace baton::compute
