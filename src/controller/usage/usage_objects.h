#pragma once

#include <functional>

#include "controller/usage/usage_records.h"
#include "object_store/object_store.h"

/// The objects of docs/formats/usage.md. All functions block.
namespace baton::controller {

/// The longest period for which summarize_missing_days provides summaries.
inline constexpr int64_t kMaxSummarizedDayCount = 32;

/// Merges `hours` into their objects, and rebuilds the summary of each closed day among them. Returns
/// FailedPrecondition after a concurrent write.
Status store_hours(object_store::ObjectStore& store, const UsageHours& hours, int64_t current_hour);

/// For the days that were closed while no controller ran.
Status summarize_missing_days(object_store::ObjectStore& store, int64_t current_hour);

/// Returns no tenant if the hour has no object.
StatusOr<proto::HourlyUsage> read_hour(object_store::ObjectStore& store, int64_t hour);

enum class UsageResolution {
  kHourly,
  /// A record may replace the tenant's preceding ones with the same name and project, by including them.
  kTotal
};

/// Visits the union of the objects and `recent_hours` from `first_hour` on, in the order of time, until
/// `visit_hour` returns false.
Status visit_usage(object_store::ObjectStore& store, const UsageHours& recent_hours, int64_t first_hour,
                   UsageResolution resolution,
                   const std::function<bool(int64_t hour, const proto::HourlyUsage&)>& visit_hour);

}  // namespace baton::controller
