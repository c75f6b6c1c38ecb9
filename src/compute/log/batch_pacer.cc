#include "compute/log/batch_pacer.h"

#include <algorithm>

namespace baton::compute {
namespace {

/// Bounds the message rate of a busy tenant. A longer interval delays commits and saves little.
constexpr Duration kBatchInterval = 100us;
constexpr int kSmoothingFactor = 16;
constexpr Duration kSmallTransactionTimeout = 1s;
/// The queueing delay that bulk writers may cause while no small transaction commits.
constexpr Duration kUncontendedDelay = 20ms;

}  // namespace

void BatchPacer::record_batch(Lsn end_lsn, TimePoint now) {
  end_lsn_ = end_lsn;
  batch_time_ = now;
  if (!sample_)
    sample_ = Sample{.end_lsn = end_lsn, .send_time = now, .unflushed_bytes = end_lsn - commit_lsn_};
}

void BatchPacer::record_commit(Lsn commit_lsn, TimePoint now) {
  commit_lsn_ = commit_lsn;
  if (!sample_ || commit_lsn < sample_->end_lsn) return;
  if (sample_->unflushed_bytes < kMinBulkWindowBytes / 2) {
    const Duration latency = now - sample_->send_time;
    if (base_latency_ == Duration::zero()) base_latency_ = latency;
    // A stall counts for little.
    base_latency_ += (std::min(latency, 2 * base_latency_) - base_latency_) / kSmoothingFactor;
  }
  adapt_bulk_window(*sample_, now);
  sample_.reset();
}

void BatchPacer::adapt_bulk_window(const Sample& sample, TimePoint now) {
  const bool is_contended = now < small_transaction_time_ + kSmallTransactionTimeout;
  const Duration target_latency =
      is_contended ? base_latency_ * 3 / 2 : 2 * base_latency_ + kUncontendedDelay;
  if (now - sample.send_time > target_latency) {
    bulk_window_bytes_ -= bulk_window_bytes_ / 4;
  } else if (sample.unflushed_bytes >= bulk_window_bytes_ / 4) {
    bulk_window_bytes_ += is_contended ? bulk_window_bytes_ / 16 : bulk_window_bytes_;
  }
  bulk_window_bytes_ = std::clamp(bulk_window_bytes_, kMinBulkWindowBytes, kMaxBulkWindowBytes);
}

TimePoint BatchPacer::get_next_batch_time() const {
  if (commit_lsn_ >= end_lsn_) return TimePoint::min();
  return batch_time_ + kBatchInterval;
}

}  // namespace baton::compute
