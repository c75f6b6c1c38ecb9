#include "agent/process/spare_compute.h"

namespace baton::agent {
namespace {

/// Also keeps the spare's start out of the first seconds of a term, when the primary is still cold.
constexpr Duration kSampleInterval = 3s;

}  // namespace

void SpareCompute::update(const Compute& primary, Lsn flush_lsn) {
  const TimePoint now = Clock::now();
  if (sample_time_ && now < *sample_time_ + kSampleInterval) return;
  const double wal_rate =
      sample_time_ ? static_cast<double>(flush_lsn - sample_lsn_) / to_seconds(now - *sample_time_) : 0;
  sample_time_ = now;
  sample_lsn_ = flush_lsn;

  // The lower threshold for an existing spare keeps a rate near the limit from starting one repeatedly.
  const double threshold = static_cast<double>(context_.spare_wal_bytes_per_second) / (compute_ ? 2 : 1);
  const bool is_busy = threshold > 0 && wal_rate >= threshold;
  if (compute_ && (!is_busy || !compute_->can_serve(*primary.get_tenant()))) {
    take()->kill(absl::CancelledError("the spare is no longer needed"));
  }
  if (!is_busy || compute_) return;
  auto reservation = context_.resources.reserve(
      find_shared_buffers_bytes(*primary.get_tenant()).value_or(primary.get_shared_buffers_bytes()));
  if (!reservation.ok()) return;
  compute_ = std::make_shared<Compute>(context_, primary.get_tenant(), *std::move(reservation), false);
  compute_->prestart_as_spare();
}

}  // namespace baton::agent
