#include "keeper/write_pacer.h"

#include <algorithm>

namespace baton::keeper {
namespace {

/// Two periods of the common limiters.
constexpr Duration kWindowDuration = 200ms;
constexpr Duration kMinStallDuration = 4ms;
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
  if (end_time - start_time >= kMinStallDuration && size_bytes <= kMaxStallWriteBytes)
    window_stall_duration_ += end_time - start_time;
  if (end_time < window_start_time_ + kWindowDuration) return;
  adjust_interval(end_time - window_start_time_);
  window_start_time_ = end_time;
  window_write_count_ = 0;
  window_stall_duration_ = {};
}

void WritePacer::adjust_interval(Duration window_duration) {
  const TimePoint now = window_start_time_ + window_duration;
  const bool is_pacing = interval_ > Duration::zero();
  const Duration mean_interval = window_duration / window_write_count_;
  // Pacing cannot lower the rate of a journal that already writes less often than kMaxInterval.
  const bool is_stalled =
      mean_interval < kMaxInterval && window_stall_duration_ > window_duration / (is_pacing ? 50 : 10);
  stalled_window_count_ = is_stalled ? stalled_window_count_ + 1 : 0;
  if (stalled_window_count_ >= kMinStalledWindowCount) {
    interval_ = std::min(mean_interval * 6 / 5, kMaxInterval);
    last_increase_time_ = now;
  } else if (!is_stalled && now >= last_increase_time_ + kProbeDelay) {
    interval_ = interval_ < kMinInterval ? Duration::zero() : interval_ * 19 / 20;
  }
}

}  // namespace baton::keeper
