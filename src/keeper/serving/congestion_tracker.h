#pragma once

#include <array>

#include "common/background_rate.h"
#include "common/ids.h"
#include "protocol/keeper.pb.h"

namespace baton::keeper {

/// Passes the writers' verdicts to a BackgroundRate, and tells who has to yield to them.
class CongestionTracker {
 public:
  explicit CongestionTracker(BackgroundRate& rate) : rate_(rate) {}

  void record_append(const proto::Append& append, TimePoint now) {
    if (!append.has_is_congested()) return;
    const TimelineId timeline(append.timeline());
    verdict_expiry_time_ = now + kVerdictLifetime;
    // A bulk writer sends the most appends, and would outvote the tenants that it delays.
    if (append.has_bulk_writer() && has_active_neighbor(timeline, now)) return;
    rate_.record_verdict(append.is_congested());
    if (append.has_bulk_writer()) return;
    if (latest_writers_[0].timeline != timeline) latest_writers_[1] = latest_writers_[0];
    latest_writers_[0] = {timeline, verdict_expiry_time_};
  }

  /// Returns whether a log other than `timeline` commits frequently, and without a bulk writer.
  [[nodiscard]] bool has_active_neighbor(TimelineId timeline, TimePoint now) const {
    return now < latest_writers_[latest_writers_[0].timeline == timeline ? 1 : 0].expiry_time;
  }

  /// Returns the background rate for other nodes, or 0 for no limit while no log commits frequently.
  [[nodiscard]] uint64_t get_rate_limit_bytes(TimePoint now) const {
    return now < verdict_expiry_time_ ? rate_.get_rate_bytes() : 0;
  }

 private:
  struct Writer {
    TimelineId timeline;
    TimePoint expiry_time;
  };

  BackgroundRate& rate_;
  /// Two distinct logs, the latest first.
  std::array<Writer, 2> latest_writers_{};
  TimePoint verdict_expiry_time_;
};

}  // namespace baton::keeper
