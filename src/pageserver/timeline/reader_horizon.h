#pragma once

#include <algorithm>
#include <deque>

#include "common/ids.h"
#include "common/units.h"

namespace baton::pageserver {

/// Delays the position below which no replica reads. A replica that is starting from the previous checkpoint
/// has not reported to the keepers yet.
class ReaderHorizon {
 public:
  explicit ReaderHorizon(Duration grace_period) : grace_period_(grace_period) {}

  /// Returns the lowest position observed over the grace period, or 0 if the observations span less time.
  Lsn record_oldest_reader(Lsn lsn, TimePoint now) {
    const TimePoint grace_start = now - grace_period_;
    observations_.emplace_back(lsn, now);
    while (observations_.size() > 1 && observations_[1].second <= grace_start) observations_.pop_front();
    return observations_.front().second <= grace_start ? std::ranges::min(observations_).first : Lsn();
  }

 private:
  Duration grace_period_;
  std::deque<std::pair<Lsn, TimePoint>> observations_;
};

}  // namespace baton::pageserver
