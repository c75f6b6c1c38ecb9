#include "keeper/journal/write_pacer.h"

#include <algorithm>

namespace baton::keeper {
namespace {

/// Two periods of the common limiters.
constexpr Duration kWindowDuration = 200ms;
constexpr Duration kMinStallDuration = 4ms;
/// Only these start the pacing or exceed its last interval. Shorter ones also occur on a disk that is just
/// busy.
constexpr Duration kMinLongStallDuration = 15ms;
/// A larger write can take kMinStallDuration for its transfer alone.
constexpr uint64_t kMaxStallWriteBytes = 512 * kKiB;
/// Bursts of other processes stall one or two windows, and pacing would not prevent that.
constexpr int kMinStalledWindowCount = 3;
/// After this time without an increase, the interval shrinks until the disk stalls again.
constexpr Duration kProbeDelay = 10s;
constexpr Duration kMinInterval = 100us;

}  // namespace

void WritePacer::record_write(TimePoint start_time, TimePoint end_time, uint64_t size_bytes) {
  last_start_time_ = start_time;
  ++window_write_count_;
  if (const Duration duration = end_time - start_time; size_bytes <= kMaxStallWriteBytes) {
    if (duration >= kMinStallDuration) window_stall_duration_ += duration;
    if (duration >= kMinLongStallDuration) window_long_stall_duration_ += duration;
  }
  if (end_time < window_start_time_ + kWindowDuration) return;
  adjust_interval(end_time - window_start_time_);
  window_start_time_ = end_time;
  window_write_count_ = 0;
  window_stall_duration_ = window_long_stall_duration_ = {};
}

void WritePacer::adjust_interval(Duration window_duration) {
  const TimePoint now = window_start_time_ + window_duration;
  const Duration mean_interval = window_duration / window_write_count_;
  const bool has_long_stalls = window_long_stall_duration_ > window_duration / 10;
  const bool has_probe_failed = interval_ > Duration::zero() && interval_ < safe_interval_ &&
                                window_stall_duration_ > window_duration / 50;
  // Pacing cannot lower the rate of a journal that already writes less often than kMaxInterval.
  const bool is_stalled = mean_interval < kMaxInterval && (has_long_stalls || has_probe_failed);
  stalled_window_count_ = is_stalled ? stalled_window_count_ + 1 : 0;
  if (stalled_window_count_ >= kMinStalledWindowCount) {
    if (has_long_stalls) safe_interval_ = std::min(mean_interval * 6 / 5, kMaxInterval);
    interval_ = safe_interval_;
    last_increase_time_ = now;
  } else if (!is_stalled && now >= last_increase_time_ + kProbeDelay) {
    interval_ = interval_ < kMinInterval ? Duration::zero() : interval_ * 19 / 20;
  }
}

}  // namespace baton::keeper
