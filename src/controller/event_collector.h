#pragma once

#include "controller/cluster.h"

namespace baton::controller {

/// Copies the events of agents and other controllers to this node every second, so that they outlive the
/// node that recorded them. Runs until the process exits.
Task<> collect_events(Cluster* cluster);

}  // namespace baton::controller
