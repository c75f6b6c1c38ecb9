#include "compute/log/xmin_filter.h"

namespace baton::compute {

std::optional<uint64_t> XminFilter::select_xmin(uint64_t reported_xmin, TimePoint now) {
  if (!complete_time_) {
    complete_time_ = now + kGracePeriod;
    absence_start_time_.reset();
  }
  if (reported_xmin == 0) {
    if (!absence_start_time_) absence_start_time_ = now;
    if (now >= *absence_start_time_ + kGracePeriod) xmin_ = 0;
  } else {
    absence_start_time_.reset();
    if (now >= *complete_time_ || xmin_.value_or(0) == 0 || reported_xmin < xmin_) xmin_ = reported_xmin;
  }
  return xmin_;
}

}  // namespace baton::compute
