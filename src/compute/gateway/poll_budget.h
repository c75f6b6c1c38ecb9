#pragma once

#include <algorithm>
#include <utility>

#include "common/units.h"

namespace baton::compute::gateway {

/// Lets a backend poll for as long as it has worked, so that one that is less than half utilized soon
/// sleeps. Reads no clock.
class PollBudget {
 public:
  static constexpr Duration kMaxBalance = 1ms;

  /// Returns when the polling must end. A sleep since stop_polling() counts as work.
  TimePoint start_polling(TimePoint now) {
    balance_ = std::min(balance_ + (now - std::exchange(change_time_, now)), kMaxBalance);
    return now + balance_;
  }
  void stop_polling(TimePoint now) { balance_ -= std::min(balance_, now - std::exchange(change_time_, now)); }

 private:
  Duration balance_{};
  TimePoint change_time_;
};

}  // namespace baton::compute::gateway
