#pragma once

#include "controller/cluster.h"
#include "controller/operation/state_machine.h"

namespace baton::controller {

/// Stops a live primary of `tenant` cleanly if it has unlogged relations, so that the end of its history has
/// their rows. Until a few seconds after `observations` is destroyed, that primary stays stopped and any
/// later one is stopped too. One that cannot stop is treated as crashed, which is no error.
Task<Status> save_unlogged_relations(Cluster* cluster, proto::TenantRecord tenant,
                                     Observations* observations);

/// The same for a timeline that has left the catalog, where no further primary starts. Its log must not be
/// sealed earlier, because the commit step may have followed the expiry of the previous stop.
Task<> save_unlogged_relations_before_sealing(Cluster* cluster, proto::TenantRecord tenant);

}  // namespace baton::controller
