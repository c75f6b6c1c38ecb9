#pragma once

#include <optional>

#include "common/ids.h"
#include "common/units.h"

namespace baton::compute {

/// Decides when the proposer sends a batch, and derives from the flush latency how much unflushed WAL a bulk
/// writer may have. It affects only latency and cost. Performs no I/O and reads no clock.
class BatchPacer {
 public:
  static constexpr uint64_t kMinBulkWindowBytes = 128 * kKiB;
  static constexpr uint64_t kMaxBulkWindowBytes = 16 * kMiB;

  void record_batch(Lsn end_lsn, TimePoint now);
  void record_commit(Lsn commit_lsn, TimePoint now);
  /// Call it when a transaction with little WAL has committed. Bulk writers then keep the queue short.
  void record_small_transaction(TimePoint now) { small_transaction_time_ = now; }

  /// A batch leaves at once unless an earlier one is in flight.
  [[nodiscard]] TimePoint get_next_batch_time() const;
  [[nodiscard]] uint64_t get_bulk_window_bytes() const { return bulk_window_bytes_; }

 private:
  /// The one batch whose latency is being measured.
  struct Sample {
    Lsn end_lsn;
    TimePoint send_time;
    uint64_t unflushed_bytes = 0;
  };

  void adapt_bulk_window(const Sample& sample, TimePoint now);

  Lsn end_lsn_;
  Lsn commit_lsn_;
  TimePoint batch_time_;
  std::optional<Sample> sample_;
  /// The smoothed latency of batches with little WAL ahead of them; 0 before the first one.
  Duration base_latency_{};
  TimePoint small_transaction_time_ = TimePoint::min();
  uint64_t bulk_window_bytes_ = kMinBulkWindowBytes;
};

}  // namespace baton::compute
