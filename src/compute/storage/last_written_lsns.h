#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>

#include "common/atomic.h"
#include "common/ids.h"
#include "compute/storage/fork_id.h"

namespace baton::compute {

/// An upper bound on the LSN of the last change to each page that is not in shared buffers, and to each fork
/// size. Keys share slots by hash, so a collision only overestimates. Lock-free; zeroed memory is a valid
/// initial state, in which every bound is 0.
class LastWrittenLsns {
 public:
  [[nodiscard]] Lsn get_page_lsn(const ForkId& fork, uint32_t block) const {
    return Lsn(std::max(page_slots_[get_page_index(fork, block)].load(),
                        relation_slots_[get_relation_index(fork)].load()));
  }
  [[nodiscard]] Lsn get_size_lsn(const ForkId& fork) const { return get_page_lsn(fork, kSizeBlock); }

  void raise_page_lsn(const ForkId& fork, uint32_t block, Lsn lsn) {
    raise_atomic(page_slots_[get_page_index(fork, block)], lsn.value);
  }
  void raise_size_lsn(const ForkId& fork, Lsn lsn) { raise_page_lsn(fork, kSizeBlock, lsn); }

  /// Raises the bounds of all pages and sizes of the relation, after a creation, truncation or drop. An
  /// extension then needs no update per page: the new pages also read as zeros at any LSN since `lsn`.
  void raise_relation_lsn(const ForkId& fork, Lsn lsn) {
    raise_atomic(relation_slots_[get_relation_index(fork)], lsn.value);
  }

 private:
  /// At 50,000 page writes per second, 0.1% of the slots are less than 5 ms old.
  static constexpr size_t kPageSlotCount = 1 << 18;
  static constexpr size_t kRelationSlotCount = 4096;
  static constexpr uint32_t kSizeBlock = UINT32_MAX;

  /// Nearby blocks never share a slot, so the writes of a scan do not invalidate its own readahead.
  static size_t get_page_index(const ForkId& fork, uint32_t block) {
    return (fork.compute_hash() + block) % kPageSlotCount;
  }
  static size_t get_relation_index(const ForkId& fork) {
    return fork.get_main_fork().compute_hash() % kRelationSlotCount;
  }

  std::array<std::atomic<uint64_t>, kPageSlotCount> page_slots_;
  std::array<std::atomic<uint64_t>, kRelationSlotCount> relation_slots_;
};

}  // namespace baton::compute
