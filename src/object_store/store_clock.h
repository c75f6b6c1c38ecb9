#pragma once

#include <cstdint>
#include <string>

/// The object store's clock is a second source of time, for steps that one wrong clock must not bring
/// forward. The process follows the Date header of the latest response. Without one, both bounds are the
/// local time. Thread-safe.
namespace baton::object_store {

inline constexpr const char* kHttpDateFormat = "%a, %d %b %Y %H:%M:%S GMT";

/// Ignores an invalid `date_header`.
void record_store_time(const std::string& date_header);

/// Returns the later Unix time of the two clocks. Use it for the start of a retention period.
int64_t get_latest_unix_time_us();
/// Returns the earlier one, to within 2 s. Use it to decide that a retention period has ended.
int64_t get_earliest_unix_time_us();

}  // namespace baton::object_store
