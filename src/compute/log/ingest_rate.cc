#include "compute/log/ingest_rate.h"

#include <algorithm>

namespace baton::compute {
namespace {

constexpr Duration kLongWindow = 1500ms;
constexpr Duration kShortWindow = 90ms;
/// Exceeds the time from a commit to a healthy page server's report of it.
constexpr Duration kMaxFeedbackDelay = 400ms;

}  // namespace

void IngestRateEstimator::add_sample(std::deque<Sample>& samples, Sample sample, Duration window) {
  samples.push_back(sample);
  while (samples.size() > 1 && samples[1].time <= sample.time - window) samples.pop_front();
}

uint64_t IngestRateEstimator::measure_rate(Duration window) const {
  const Sample& last = ingest_samples_.back();
  size_t index = ingest_samples_.size() - 1;
  while (index > 0 && ingest_samples_[index].time > last.time - window) --index;
  const Sample& first = ingest_samples_[index];
  return static_cast<uint64_t>((last.lsn - first.lsn) /
                               to_seconds(std::max(last.time - first.time, kShortWindow)));
}

uint64_t IngestRateEstimator::get_recent_bytes() const {
  if (recent_samples_.empty()) return 0;
  const Lsn last_lsn = recent_samples_.back().lsn;
  return last_lsn - std::min(recent_samples_.front().lsn, last_lsn);
}

void IngestRateEstimator::record_positions(Lsn commit_lsn, Lsn ingested_lsn, TimePoint now) {
  add_sample(commit_samples_, {now, commit_lsn}, kMaxFeedbackDelay);
  add_sample(recent_samples_, {now, ingested_lsn}, kMaxFeedbackDelay);
  const bool is_behind = ingested_lsn < commit_samples_.front().lsn;
  if (!is_behind && commit_samples_.front().lsn + kMiB > commit_lsn) {
    // Time without work says nothing about the server.
    ingest_samples_.clear();
  } else if (!ingest_samples_.empty() && ingested_lsn <= ingest_samples_.back().lsn) {
    // The position falls when the fastest server is lost.
    if (ingested_lsn < ingest_samples_.back().lsn) ingest_samples_ = {{now, ingested_lsn}};
    return;
  }
  add_sample(ingest_samples_, {now, ingested_lsn}, kLongWindow);
  bytes_per_second_ = measure_rate(kLongWindow);
  if (!is_behind)
    bytes_per_second_ = std::max({bytes_per_second_, measure_rate(kShortWindow), kAssumedBytesPerSecond});
}

}  // namespace baton::compute
