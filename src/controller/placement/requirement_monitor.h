#pragma once

#include "controller/cluster.h"

namespace baton::controller {

/// Sets TenantTraffic::unsuitable_agent_ids for the tenants that require something from their machines.
Task<> find_unsuitable_agents(Cluster* cluster, NodeIds agent_ids, TrafficMap* traffic_map);

}  // namespace baton::controller
