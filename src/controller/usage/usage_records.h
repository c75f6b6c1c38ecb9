#pragma once

#include <map>

#include "common/units.h"
#include "protocol/usage.pb.h"

/// The records of docs/formats/usage.md. An hour is counted from the Unix epoch.
namespace baton::controller {

using UsageHours = std::map<int64_t, proto::HourlyUsage>;

inline int64_t get_hour(int64_t time_us) { return time_us * 1us / 1h; }

/// A closed hour changes only if an agent or the bucket was unreachable for hours.
inline bool is_hour_closed(int64_t hour, int64_t current_hour) { return hour <= current_hour - 3; }

/// Invariant: the result depends neither on the order of merges nor on their repetition. Controllers can
/// therefore copy and store the same records, and nothing is counted twice.
void merge_usage(const proto::HourlyUsage& source, proto::HourlyUsage& target);
void merge_sample(const proto::SizeSample& source, proto::SizeSample& target);

void add_compute_usage(const proto::ComputeUsage& usage, proto::ComputeUsage& total);
proto::ComputeUsage sum_compute_usage(const proto::TenantUsage& usage);

}  // namespace baton::controller
