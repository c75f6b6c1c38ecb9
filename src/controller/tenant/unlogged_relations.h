#pragma once

#include "controller/cluster.h"
#include "controller/operation/state_machine.h"

namespace baton::controller {

/// Stops a live primary of `tenant` cleanly if it has unlogged relations, so that the end of its history has
/// their rows. Until a few seconds after `observations` is destroyed, that primary stays stopped and any
/// later one is stopped too. One that cannot stop is treated as crashed, which is no error.
Task<Status> save_unlogged_relations(Cluster* cluster, proto::TenantRecord tenant,
                                     Observations* observations);

}  // namespace baton::controller
