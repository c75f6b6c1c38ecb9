#pragma once

#include "controller/cluster.h"

namespace baton::controller {

/// Creates the manifests of the shards of tenant.pending_shard_count().
Task<Status> split_manifests(Cluster* cluster, proto::TenantRecord tenant);

/// Returns whether the shards that a split has replaced are due for retire_shards.
bool has_obsolete_shards(const proto::TenantRecord& tenant);
Task<Status> retire_shards(Cluster* cluster, std::string name);

}  // namespace baton::controller
