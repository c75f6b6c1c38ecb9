#pragma once

#include "controller/cluster.h"
#include "controller/operation/state_machine.h"

/// The effects of a creation, a branch and an undeletion.
namespace baton::controller {

/// Checks the request, selects its source and places the tenant.
Task<Status> plan_creation(Cluster* cluster, const Records* records, Observations* observations);
Task<Status> create_first_timeline(Cluster* cluster, const Records* records, Observations* observations);
Task<Status> read_source_verifiers(Cluster* cluster, const Records* records, Observations* observations);

/// Creates the empty log on a quorum. A keeper that misses this later joins like one that lost its disk.
Task<Status> create_log(Cluster* cluster, proto::TenantRecord tenant);

/// Returns a record with a new timeline, new passwords, no nodes, and the default or `source`'s options.
proto::TenantRecord make_initial_record(const std::string& name, const OptionalTenant& source);

}  // namespace baton::controller
