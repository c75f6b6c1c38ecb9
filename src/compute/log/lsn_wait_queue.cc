#include "compute/log/lsn_wait_queue.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>

namespace baton::compute {

LsnWaitQueue::LsnWaitQueue() {
  for (auto& lowest_lsn : lowest_awaited_lsns_) lowest_lsn = kNoWaiter;
}

void LsnWaitQueue::advance(Lsn lsn) {
  if (lsn <= get_lsn()) return;
  lsn_ = lsn.value;
  uint32_t group_mask = 0;
  for (uint32_t group = 0; group < kGroupCount; ++group) {
    if (lowest_awaited_lsns_[group] > lsn.value) continue;
    lowest_awaited_lsns_[group] = kNoWaiter;
    group_mask |= 1U << group;
  }
  if (group_mask == 0) return;
  ++wake_count_;
  syscall(SYS_futex, &wake_count_, FUTEX_WAKE_BITSET, INT_MAX, nullptr, nullptr, group_mask);
}

bool LsnWaitQueue::wait(Lsn lsn, uint32_t group, Duration timeout) {
  if (get_lsn() >= lsn) return true;
  group %= kGroupCount;
  // The count is read first. If advance erases the registration below, it increments the count later.
  const uint32_t wake_count = wake_count_;
  std::atomic<uint64_t>& lowest_lsn = lowest_awaited_lsns_[group];
  uint64_t registered_lsn = lowest_lsn;
  while (lsn.value < registered_lsn && !lowest_lsn.compare_exchange_weak(registered_lsn, lsn.value)) {
  }
  if (get_lsn() >= lsn) return true;

  const Duration deadline = (Clock::now() + timeout).time_since_epoch();
  const timespec absolute_timeout = {.tv_sec = deadline / 1s, .tv_nsec = deadline % 1s / 1ns};
  syscall(SYS_futex, &wake_count_, FUTEX_WAIT_BITSET, wake_count, &absolute_timeout, nullptr, 1U << group);
  return get_lsn() >= lsn;
}

}  // namespace baton::compute
