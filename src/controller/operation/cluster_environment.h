#pragma once

#include "controller/cluster.h"
#include "controller/operation/executor.h"

namespace baton::controller {

/// Returns the environment that performs each Effect with the functions of controller/tenant and
/// controller/recovery.
std::unique_ptr<OperationEnvironment> make_cluster_environment(Cluster& cluster);

}  // namespace baton::controller
