#pragma once

#include <array>
#include <map>

#include "common/background_rate.h"
#include "common/ids.h"
#include "protocol/keeper.pb.h"

namespace baton::keeper {

/// Passes the writers' verdicts to a BackgroundRate, and tells who has to yield to them.
class CongestionTracker {
 public:
  explicit CongestionTracker(BackgroundRate& rate) : rate_(rate) {}

  void record_append(const proto::Append& append, TimePoint now);
  /// A peer has copied WAL for its catch-up.
  void record_fetch(TimePoint now) { record_consumer(TimelineId(), now); }
  /// Call it at least once per kCongestionWindow.
  void update_rate(TimePoint now);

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

  void record_consumer(TimelineId timeline, TimePoint now);

  BackgroundRate& rate_;
  /// The consumers that share the rate: each log whose bulk writers yield, and as timeline 0 all catch-up.
  std::map<TimelineId, TimePoint> consumer_expiry_times_;
  TimePoint next_reset_time_;
  /// Two distinct logs, the latest first.
  std::array<Writer, 2> latest_writers_{};
  TimePoint verdict_expiry_time_;
};

}  // namespace baton::keeper
