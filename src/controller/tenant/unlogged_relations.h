#pragma once

#include "controller/cluster.h"

namespace baton::controller {

/// Stops a live primary of `tenant` cleanly if it has unlogged relations, so that the end of its history has
/// their rows. The primary resumes unless its timeline leaves the catalog within a few seconds. One that
/// cannot stop is treated as crashed, which is no error.
Task<Status> save_unlogged_relations(Cluster* cluster, proto::TenantRecord tenant);

}  // namespace baton::controller
