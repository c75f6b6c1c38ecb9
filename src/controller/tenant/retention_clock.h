#pragma once

#include <algorithm>

#include "common/cluster_time.h"
#include "object_store/store_clock.h"

/// This controller, the majority of the nodes and the object store each have a clock. A period has passed
/// only when all of them say so.
namespace baton::controller {

/// For the start of a period.
inline int64_t get_latest_time_us() {
  return std::max(get_cluster_time_us(), object_store::get_latest_unix_time_us());
}

/// For the decision that a period has ended.
inline int64_t get_earliest_time_us() {
  return std::min(get_cluster_time_us(), object_store::get_earliest_unix_time_us());
}

}  // namespace baton::controller
