#include "compute/storage/readahead.h"

#include <algorithm>

namespace baton::compute {
namespace {

/// A scan does not read the blocks that are in shared buffers.
constexpr uint64_t kMaxGapBlocks = 8;
constexpr uint64_t kMinScanBlocks = 4;
constexpr uint64_t kMaxRefillBlocks = 32;

}  // namespace

BlockRange ReadaheadPlanner::plan_readahead(const ForkId& fork, BlockRange read, uint32_t max_distance,
                                            bool is_prefetched) {
  auto* scan = std::ranges::find_if(scans_, [&](const Scan& candidate) {
    const uint64_t max_block = is_prefetched
                                   ? candidate.next_block + 1
                                   : std::max(candidate.next_block + kMaxGapBlocks, candidate.requested_end);
    return candidate.fork == fork && read.first >= candidate.next_block && read.first < candidate.end_block &&
           read.first <= max_block;
  });
  const bool is_continuation = scan != scans_.end();
  if (!is_continuation) {
    scan = std::ranges::min_element(scans_, {}, &Scan::last_use);
    *scan = {.fork = fork};
  }
  scan->last_use = ++read_count_;
  scan->next_block = uint64_t{read.first} + read.count;
  scan->read_block_count += read.count;
  if (!is_continuation || scan->read_block_count < kMinScanBlocks) return {};

  // Refilling by a quarter of the distance or a full request keeps requests large.
  const uint64_t distance = std::min<uint64_t>(2 * scan->read_block_count, max_distance);
  const uint64_t first = std::max(scan->requested_end, scan->next_block);
  const uint64_t end = std::min<uint64_t>(scan->next_block + distance, scan->end_block);
  if (end <= first || (end < scan->end_block && (end - first) * 4 < std::min(distance, 4 * kMaxRefillBlocks)))
    return {};
  scan->requested_end = end;
  return {static_cast<uint32_t>(first), static_cast<uint32_t>(end - first)};
}

void ReadaheadPlanner::announce_scan(const ForkId& fork, BlockRange blocks) {
  *std::ranges::min_element(scans_, {}, &Scan::last_use) = {
      .fork = fork,
      .next_block = blocks.first,
      .read_block_count = blocks.count,
      .last_use = ++read_count_,
      .end_block = uint64_t{blocks.first} + blocks.count};
}

}  // namespace baton::compute
