#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>
#include <string>

#include "common/ids.h"
#include "common/units.h"

namespace baton::controller {

/// The mean rates of a tenant's primaries during the load window.
struct TenantTraffic {
  double wal_bytes_per_second = 0;
  double transactions_per_second = 0;
  /// Empty while no primary runs.
  std::string primary_agent_id;
  /// For how long that agent has run it.
  Duration primary_duration{};
  /// The agents whose machines lack a locale, an extension or a file that the tenant requires.
  std::set<std::string> unsuitable_agent_ids;
  /// The full agents that run fewer replicas than the tenant's record assigns to them.
  std::set<std::string> refusing_agent_ids;
};

using TrafficMap = absl::flat_hash_map<TimelineId, TenantTraffic>;

}  // namespace baton::controller
