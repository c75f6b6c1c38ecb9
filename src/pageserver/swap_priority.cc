#include "pageserver/swap_priority.h"

#include <algorithm>

namespace baton::pageserver {
namespace {

constexpr uint64_t kMinBacklogBytes = 256 * kKiB;

}  // namespace

void SwapList::record_notice(TimelineId timeline, TimePoint now) {
  const std::lock_guard lock(mutex_);
  absl::erase_if(expiry_times_, [&](const auto& entry) { return entry.second <= now; });
  expiry_times_[timeline] = now + kNoticeLifetime;
  last_expiry_time_ = std::max(last_expiry_time_, now + kNoticeLifetime);
}

bool SwapList::has_any_swap(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  return now < last_expiry_time_;
}

bool SwapList::has_swap(TimelineId timeline, TimePoint now) const {
  const std::lock_guard lock(mutex_);
  const auto entry = expiry_times_.find(timeline);
  return entry != expiry_times_.end() && now < entry->second;
}

void IngestPause::record_backlog(uint64_t backlog_bytes, TimePoint now) {
  lag_start_time_ =
      backlog_bytes >= kMinBacklogBytes ? std::optional(lag_start_time_.value_or(now)) : std::nullopt;
}

bool IngestPause::should_pause(bool has_waiting_readers, TimePoint now) {
  const TimePoint start_time = pause_start_time_.value_or(now);
  if (lag_start_time_ && now >= *lag_start_time_ + kMinLagDuration && now >= next_pause_time_ &&
      now < start_time + (has_waiting_readers ? kMaxDurationWithReaders : kMaxDuration) &&
      swaps_.has_any_swap(now) && !swaps_.has_swap(timeline_, now)) {
    pause_start_time_ = start_time;
    return true;
  }
  if (pause_start_time_) next_pause_time_ = now + (now - start_time);
  pause_start_time_.reset();
  return false;
}

}  // namespace baton::pageserver
