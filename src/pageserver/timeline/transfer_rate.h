#pragma once

#include "common/background_rate.h"

namespace baton::pageserver {

/// The rate of a shard's layer uploads and downloads while it keeps up: twice its ingest rate, plus the
/// background rate that its keepers derive from all their writers' commit latencies.
class TransferRate {
 public:
  /// `background_rate_bytes` is 0 if no writer needs protection.
  void record_read(uint64_t wal_bytes, uint64_t background_rate_bytes, TimePoint now) {
    background_rate_bytes_ = background_rate_bytes;
    expiry_time_ = now + kVerdictLifetime;
    window_bytes_ += wal_bytes;
    if (now < window_start_time_ + kIngestWindow) return;
    ingest_rate_bytes_ = window_bytes_ * 1000 / to_milliseconds(now - window_start_time_);
    window_bytes_ = 0;
    window_start_time_ = now;
  }

  /// Returns bytes per second, or 0 for no limit. The node's other paced transfers share the background rate.
  [[nodiscard]] uint64_t get_limit_bytes(TimePoint now, size_t other_transfer_count = 0) const {
    if (background_rate_bytes_ == 0 || now >= expiry_time_) return 0;
    return background_rate_bytes_ / (other_transfer_count + 1) + 2 * ingest_rate_bytes_;
  }

 private:
  static constexpr Duration kIngestWindow = 1s;

  uint64_t background_rate_bytes_ = 0;
  TimePoint expiry_time_;
  uint64_t ingest_rate_bytes_ = 0;
  uint64_t window_bytes_ = 0;
  TimePoint window_start_time_;
};

}  // namespace baton::pageserver
