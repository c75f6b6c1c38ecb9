#include "object_store/store_clock.h"

#include <absl/time/time.h>

#include <algorithm>
#include <atomic>

#include "common/units.h"

namespace baton::object_store {
namespace {

/// A Date header has whole seconds, and its response takes time to arrive.
constexpr int64_t kMaxDateAgeUs = 2'000'000;
constexpr int64_t kUnknownOffset = INT64_MIN;

/// The store's Unix time minus the monotonic time, which a change of the local wall clock does not affect.
std::atomic<int64_t> store_offset_us = kUnknownOffset;

int64_t get_monotonic_time_us() { return Clock::now().time_since_epoch() / 1us; }

int64_t estimate_store_time_us() {
  const int64_t offset_us = store_offset_us;
  return offset_us == kUnknownOffset ? get_unix_time_us() : get_monotonic_time_us() + offset_us;
}

}  // namespace

void record_store_time(const std::string& date_header) {
  absl::Time time;
  if (!absl::ParseTime(kHttpDateFormat, date_header, &time, nullptr)) return;
  // The bounds keep sums with a retention period from overflowing.
  if (time > absl::UnixEpoch() && time < absl::FromUnixSeconds(int64_t{1} << 40))
    store_offset_us = absl::ToUnixMicros(time) - get_monotonic_time_us();
}

int64_t get_latest_unix_time_us() { return std::max(get_unix_time_us(), estimate_store_time_us()); }

int64_t get_earliest_unix_time_us() {
  return std::min(get_unix_time_us(), estimate_store_time_us() + kMaxDateAgeUs);
}

}  // namespace baton::object_store
