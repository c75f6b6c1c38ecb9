#pragma once

#include <atomic>
#include <cstdint>

// Two hash tables of WAL positions in shared memory. A stamp only rises, so a collision only delays a reply,
// and a page keeps its stamp when it is evicted.

namespace baton::compute {

void init_commit_stamps();

/// At or above the commit record of the transaction or subtransaction `xid`, unless that record was flushed
/// before it became visible.
std::atomic<uint64_t>& get_transaction_stamp(uint32_t xid);

/// At or above every unflushed commit that a process had observed when it changed the page in the pinned
/// shared `buffer`.
std::atomic<uint64_t>& get_page_stamp(int buffer);

inline void raise_lsn(std::atomic<uint64_t>& target, uint64_t lsn) {
  uint64_t current_lsn = target;
  while (current_lsn < lsn && !target.compare_exchange_weak(current_lsn, lsn)) {
  }
}

}  // namespace baton::compute
