#pragma once

#include "controller/cluster.h"
#include "protocol/controller.pb.h"

/// A split stores pending_shard_count, creates the manifests of the new shards, lists those shards in the
/// record, and later deletes the obsolete ones. Any controller can repeat any of these steps.
namespace baton::controller {

/// Returns once the record lists the new shards.
Task<StatusOr<proto::Empty>> split_tenant(Cluster* cluster, proto::SplitTenantRequest request);

/// Returns whether resume_split has a step to take now.
bool has_unfinished_split(const Cluster& cluster, const proto::TenantRecord& tenant);
Task<Status> resume_split(Cluster* cluster, proto::TenantRecord tenant);

}  // namespace baton::controller
