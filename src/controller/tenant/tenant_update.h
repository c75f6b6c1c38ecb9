#pragma once

#include "controller/cluster.h"
#include "controller/operation/state_machine.h"

/// The effects of `tenant set`.
namespace baton::controller {

Task<Status> plan_update(Cluster* cluster, const Records* records, Observations* observations);

/// Returns once the stored record is in effect, or InvalidArgument if a compute cannot start with its
/// settings.
Task<Status> wait_for_update(Cluster* cluster, const Records* records);

}  // namespace baton::controller
