#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "common/ids.h"
#include "common/units.h"

namespace baton::compute {

/// A position in shared memory that one process advances and any process waits for. It takes no lock.
///
/// Waiters sleep on one futex in 32 groups. One system call wakes every group that has a satisfied
/// waiter, and no other. The choice of a group affects only the number of spurious wake-ups.
class LsnWaitQueue {
 public:
  LsnWaitQueue();

  [[nodiscard]] Lsn get_lsn() const { return Lsn(lsn_.load()); }

  /// Ignores a position at or below the current one. Makes no system call without a satisfied waiter.
  void advance(Lsn lsn);

  /// Sleeps at most once and returns whether `lsn` was reached. A signal or the wake-up of another
  /// member of `group` (any number) ends the sleep before `timeout`.
  bool wait(Lsn lsn, uint32_t group, Duration timeout);

 private:
  static constexpr uint32_t kGroupCount = 32;
  static constexpr uint64_t kNoWaiter = UINT64_MAX;

  std::atomic<uint64_t> lsn_ = 0;
  std::atomic<uint32_t> wake_count_ = 0;
  std::array<std::atomic<uint64_t>, kGroupCount> lowest_awaited_lsns_;
};

}  // namespace baton::compute
