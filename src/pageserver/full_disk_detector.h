#pragma once

#include <algorithm>
#include <mutex>

#include "common/status.h"
#include "common/units.h"

namespace baton::pageserver {

/// Reports a disk on which memtables cannot be sealed although the cache evicts, so that the controller moves
/// the node's shards. Thread-safe. Performs no I/O and reads no clock.
class FullDiskDetector {
 public:
  static constexpr Duration kEvidenceDuration = 10s;

  /// A seal of `memtable_bytes` has failed for lack of space.
  void record_failure(uint64_t memtable_bytes, TimePoint now) {
    const std::lock_guard lock(mutex_);
    if (!is_full_ && now > last_failure_time_ + kMaxFailureInterval) first_failure_time_ = now;
    is_full_ |= now >= first_failure_time_ + kEvidenceDuration;
    last_failure_time_ = now;
    required_bytes_ = std::max(required_bytes_, memtable_bytes);
  }

  /// The verdict outlasts the failures until the space exists: a follower does not need to seal.
  void record_available_bytes(uint64_t available_bytes, TimePoint now) {
    const std::lock_guard lock(mutex_);
    if (available_bytes < required_bytes_ || now < last_failure_time_ + kMaxFailureInterval) return;
    is_full_ = false;
    required_bytes_ = 0;
  }

  [[nodiscard]] Status check_health() const {
    const std::lock_guard lock(mutex_);
    if (!is_full_) return OkStatus();
    return make_error(StatusCode::kResourceExhausted, "its disk is full: a memtable needs up to {} bytes",
                      required_bytes_);
  }

 private:
  /// Exceeds the delay between two attempts to seal.
  static constexpr Duration kMaxFailureInterval = 5s;

  mutable std::mutex mutex_;
  bool is_full_ = false;
  /// Of the current series of failures.
  TimePoint first_failure_time_;
  TimePoint last_failure_time_;
  uint64_t required_bytes_ = 0;
};

}  // namespace baton::pageserver
