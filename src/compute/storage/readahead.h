#pragma once

#include <array>
#include <cstdint>

#include "compute/storage/fork_id.h"

namespace baton::compute {

struct BlockRange {
  uint32_t first = 0;
  uint32_t count = 0;

  friend constexpr bool operator==(const BlockRange&, const BlockRange&) = default;
};

/// Detects ascending scans among one process's reads. Sequential scans, vacuum and index builds do not
/// announce their reads, because they rely on the kernel's readahead.
class ReadaheadPlanner {
 public:
  /// Records a read and returns the blocks to request ahead of it, often none. The distance grows with the
  /// length of the scan, up to `max_distance` blocks.
  /// If the reader has prefetched `read` itself, a gap ends the scan: it probably samples the fork.
  BlockRange plan_readahead(const ForkId& fork, BlockRange read, uint32_t max_distance,
                            bool is_prefetched = false);
  /// Starts a scan that will read exactly `blocks`: it needs no detection, and its readahead ends with them.
  void announce_scan(const ForkId& fork, BlockRange blocks);

 private:
  struct Scan {
    ForkId fork;
    uint64_t next_block = 0;
    uint64_t requested_end = 0;
    uint64_t read_block_count = 0;
    uint64_t last_use = 0;
    uint64_t end_block = UINT32_MAX;
  };

  std::array<Scan, 8> scans_;
  uint64_t read_count_ = 0;
};

}  // namespace baton::compute
