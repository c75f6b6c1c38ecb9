#pragma once

#include <vector>

#include "object_store/object_store.h"
#include "protocol/usage.pb.h"

/// The objects of docs/formats/usage.md. An hour is counted from the Unix epoch.
namespace baton::controller {

inline int64_t get_hour(int64_t time_us) { return time_us * 1us / 1h; }

/// Invariant: the result depends neither on the order of merges nor on their repetition. Controllers can
/// therefore copy and store the same records, and nothing is counted twice.
void merge_usage(const proto::HourlyUsage& source, proto::HourlyUsage& target);

void add_compute_usage(const proto::ComputeUsage& usage, proto::ComputeUsage& total);
proto::ComputeUsage sum_compute_usage(const proto::TenantUsage& usage);

/// Merges `usage` into the hour's object. Returns FailedPrecondition after a concurrent write.
Status store_usage(object_store::ObjectStore& store, int64_t hour, const proto::HourlyUsage& usage);

/// Returns no tenant if the hour has no object.
StatusOr<proto::HourlyUsage> read_usage(object_store::ObjectStore& store, int64_t hour);

/// Returns the hours from `first_hour` on that have an object.
StatusOr<std::vector<int64_t>> list_usage_hours(object_store::ObjectStore& store, int64_t first_hour);

}  // namespace baton::controller
