#pragma once

#include "controller/placement/inventory.h"

namespace baton::controller {

/// A tenant gets this many nodes of each role, or all that are registered if there are fewer.
inline constexpr size_t kKeeperCount = 3;
inline constexpr size_t kPageServerCount = 2;
inline constexpr size_t kCandidateAgentCount = 3;

inline constexpr uint32_t kMaxShardCount = 256;

/// Selects the keepers, page servers and candidate agents of a new tenant, and counts them in
/// `inventory`. Nodes that are down are used only where too few are live.
Status place_tenant(Inventory& inventory, uint32_t shard_count, proto::TenantRecord& tenant);

/// Returns the best live agent for a further replica of `tenant`, or null.
const NodeUsage* select_replica_agent(const Inventory& inventory, const proto::TenantRecord& tenant);

/// Adds or removes replicas until `tenant` has `replica_count`.
Status place_replicas(const Inventory& inventory, uint32_t replica_count, proto::TenantRecord& tenant);

}  // namespace baton::controller
