#pragma once

#include "cluster_status/node_reports.h"

namespace baton::cluster_status {

/// Adds the traffic, `replica_lag_bytes`, `health` and `problems` (the most severe first) to `tenant`, which
/// already has the state and the placement. docs/operations.md defines the values of `health`.
void describe_health(const proto::TenantRecord& record, const NodeReports& reports, Json& tenant);

}  // namespace baton::cluster_status
