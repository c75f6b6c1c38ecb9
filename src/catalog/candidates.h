#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "protocol/catalog.pb.h"

namespace baton::catalog {

/// Returns the agents in the order in which they replace a primary. Those that run a replica come last, so
/// that one machine's loss does not take both.
inline std::vector<std::string> rank_candidates(const proto::TenantRecord& tenant) {
  std::vector<std::string> agent_ids(tenant.agents().begin(), tenant.agents().end());
  std::ranges::stable_partition(
      agent_ids, [&](const std::string& id) { return std::ranges::count(tenant.replica_agents(), id) == 0; });
  return agent_ids;
}

}  // namespace baton::catalog
