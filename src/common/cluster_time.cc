#include "common/cluster_time.h"

#include <algorithm>
#include <mutex>

namespace baton {
namespace {

/// Synchronized clocks differ by less.
constexpr int64_t kToleranceUs = 100'000;
constexpr int64_t kTransactionToleranceUs = 5'000'000;
/// The timeout of a probe in node/clock_monitor.cc.
constexpr int64_t kMaxReadingErrorUs = 1'000'000;

std::mutex median_mutex;
std::optional<ClockOffset> median_offset;

int64_t to_monotonic_us(TimePoint time) { return time.time_since_epoch() / 1us; }

}  // namespace

int64_t read_local_clock_offset_us() { return get_unix_time_us() - to_monotonic_us(Clock::now()); }

bool has_local_clock_stepped(int64_t local_offset_us) {
  return std::abs(read_local_clock_offset_us() - local_offset_us) > kTransactionToleranceUs;
}

ClockOffset ClockOffset::from_reading(int64_t time_us, TimePoint start_time, TimePoint end_time) {
  if (time_us == 0) return make_unbounded();
  return {.min_us = time_us - to_monotonic_us(end_time), .max_us = time_us - to_monotonic_us(start_time)};
}

int64_t ClockOffset::correct_time_us(int64_t local_time_us) const {
  const int64_t monotonic_us = to_monotonic_us(Clock::now());
  const int64_t time_us = std::clamp(local_time_us, monotonic_us + min_us, monotonic_us + max_us);
  return std::abs(time_us - local_time_us) <= kToleranceUs ? local_time_us : time_us;
}

int64_t ClockOffset::select_transaction_time_us(int64_t local_time_us) const {
  const int64_t monotonic_us = to_monotonic_us(Clock::now());
  const int64_t local_offset_us = local_time_us - monotonic_us;
  const bool is_within_tolerance = local_offset_us >= min_us - kTransactionToleranceUs &&
                                   local_offset_us <= max_us + kTransactionToleranceUs;
  return is_within_tolerance ? local_time_us : monotonic_us + min_us;
}

bool ClockOffset::differs_from(const ClockOffset& other) const {
  const int64_t gap_us = std::max(min_us, other.min_us) - std::min(max_us, other.max_us);
  return gap_us > kToleranceUs || std::max({std::abs(min_us - other.min_us), std::abs(max_us - other.max_us),
                                            std::abs(local_us - other.local_us)}) > kMaxReadingErrorUs;
}

void NodeClock::update(std::optional<ClockOffset> reading, int64_t probe_local_offset_us) {
  if (reading || std::abs(read_local_clock_offset_us() - local_offset_us) > kToleranceUs)
    *this = {.offset = reading, .local_offset_us = probe_local_offset_us};
}

void set_node_clocks(std::vector<ClockOffset> offsets) {
  std::optional<ClockOffset> median;
  if (!offsets.empty()) {
    std::ranges::sort(offsets, {}, &ClockOffset::min_us);
    median.emplace().min_us = offsets[(offsets.size() - 1) / 2].min_us;
    std::ranges::sort(offsets, {}, &ClockOffset::max_us);
    median->max_us = offsets[offsets.size() / 2].max_us;
    median->local_us = read_local_clock_offset_us();
  }
  const std::lock_guard lock(median_mutex);
  median_offset = median;
}

std::optional<ClockOffset> find_cluster_clock_offset() {
  const std::lock_guard lock(median_mutex);
  return median_offset;
}

int64_t get_cluster_time_us() {
  const std::lock_guard lock(median_mutex);
  return median_offset ? median_offset->correct_time_us(get_unix_time_us()) : get_unix_time_us();
}

}  // namespace baton
