#pragma once

#include "node/node.h"

namespace baton::node {

/// Periodically reads the clocks of all nodes for common/cluster_time.h. Call it from Service::start. A
/// controller's NodeMonitor does this with its health probes.
void start_clock_monitor(Node& node);

}  // namespace baton::node
