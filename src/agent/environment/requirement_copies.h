#pragma once

#include <absl/container/flat_hash_map.h>

#include "agent/tenant_supervisor.h"

namespace baton::agent {

using SupervisorMap = absl::flat_hash_map<TimelineId, std::shared_ptr<TenantSupervisor>>;

/// Lets an agent check the requirements of suspended tenants, for which no primary sends notices. It saves
/// the known requirements in the data directory. A new supervisor gets those, or the ones of the tenant's
/// other agents. Only an unmet copy is compared with a page server's, since that request attaches the tenant.
/// Never returns.
Task<> maintain_requirement_copies(Context* context, const SupervisorMap* supervisors);

}  // namespace baton::agent
