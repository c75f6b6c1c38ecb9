#pragma once

#include "controller/cluster.h"

/// Determines TenantRecord.inherited_verifiers. src/roles/README.md has the rules.
namespace baton::controller {

/// Gives the new timeline of `branch` the current passwords of the active or retained `source`.
Task<Status> inherit_verifiers(Cluster* cluster, proto::TenantRecord source, bool starts_at_end,
                               proto::TenantRecord* branch);

/// For the new timeline `successor`, which is about to replace that of `tenant`. The result is pending.
Task<StatusOr<proto::InheritedVerifiers>> read_provisional_verifiers(Cluster* cluster,
                                                                     proto::TenantRecord tenant,
                                                                     proto::TenantRecord successor);

/// If a tenant's verifiers are pending on the timeline of `replaced`, seals that timeline and stores the
/// verifiers of its end. Must succeed before its log or its objects are deleted.
Task<Status> store_final_verifiers(Cluster* cluster, proto::TenantRecord replaced);

}  // namespace baton::controller
