#include "keeper/serving/congestion_tracker.h"

namespace baton::keeper {
namespace {

/// A long load returns to the minimum rate this often, so that the writers see their undisturbed latency
/// again.
constexpr Duration kResetInterval = 10s;

}  // namespace

void CongestionTracker::record_append(const proto::Append& append, TimePoint now) {
  const TimelineId timeline(append.timeline());
  // A bulk writer sends the most appends, and its verdicts would outvote the tenants that it delays.
  if (append.has_bulk_writer() && has_active_neighbor(timeline, now)) return record_consumer(timeline, now);
  if (!append.has_is_congested()) return;
  verdict_expiry_time_ = now + kVerdictLifetime;
  rate_.record_verdict(append.is_congested());
  if (append.has_bulk_writer()) return;
  if (latest_writers_[0].timeline != timeline) latest_writers_[1] = latest_writers_[0];
  latest_writers_[0] = {timeline, verdict_expiry_time_};
}

void CongestionTracker::record_consumer(TimelineId timeline, TimePoint now) {
  // A rate that grew while nobody used it says nothing about the spare capacity.
  if (consumer_expiry_times_.empty() || now >= next_reset_time_) {
    next_reset_time_ = now + kResetInterval;
    if (now < verdict_expiry_time_) rate_.reset_rate();
  }
  consumer_expiry_times_[timeline] = now + kVerdictLifetime;
}

void CongestionTracker::update_rate(TimePoint now) {
  std::erase_if(consumer_expiry_times_, [&](const auto& entry) { return now >= entry.second; });
  rate_.set_consumer_count(consumer_expiry_times_.size());
  rate_.update_rate(now);
}

}  // namespace baton::keeper
