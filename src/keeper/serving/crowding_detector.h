#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "common/ids.h"
#include "common/units.h"

namespace baton::keeper {

/// Tells whether so many logs are being written that their writers should defer acknowledgements.
class CrowdingDetector {
 public:
  static constexpr size_t kMinLogCount = 8;

  void record_wal(TimelineId timeline, TimePoint now) {
    if (now >= window_end_time_) {
      window_end_time_ = now + kWindowDuration;
      timelines_.clear();
    }
    if (timelines_.size() == kMinLogCount || std::ranges::find(timelines_, timeline) != timelines_.end())
      return;
    timelines_.push_back(timeline);
    if (timelines_.size() == kMinLogCount) expiry_time_ = window_end_time_ + kWindowDuration;
  }

  [[nodiscard]] bool is_crowded(TimePoint now) const { return now < expiry_time_; }

 private:
  static constexpr Duration kWindowDuration = 1s;

  /// The first distinct logs of the current window.
  absl::InlinedVector<TimelineId, kMinLogCount> timelines_;
  TimePoint window_end_time_;
  TimePoint expiry_time_;
};

}  // namespace baton::keeper
