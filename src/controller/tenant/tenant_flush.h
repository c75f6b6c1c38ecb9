#pragma once

#include "controller/cluster.h"
#include "protocol/controller.pb.h"

namespace baton::controller {

/// Returns once everything that was committed before the call is in object storage, as WAL and as pages.
Task<StatusOr<proto::Empty>> flush_tenant(Cluster* cluster, proto::FlushTenantRequest request);

/// Has each shard's owner upload what it has ingested. Owners that do not answer are skipped. Returns
/// Unavailable if writers have meanwhile left an owner with more than `max_backlog_bytes` of WAL to upload.
Task<Status> upload_ingested_pages(Cluster* cluster, proto::TenantRecord tenant, Duration timeout,
                                   uint64_t max_backlog_bytes);

struct ShardCheck {
  bool has_found_rollback = false;
  /// Not set if the owner did not answer.
  std::optional<Lsn> owner_ingested_lsn;
};

/// Has the live page servers of a shard compare its stored manifest with their own, and waits while one of
/// them repairs a rollback of the bucket. Servers that do not answer are skipped.
Task<StatusOr<ShardCheck>> wait_for_rollback_repair(Cluster* cluster, proto::TenantRecord tenant,
                                                    int shard_index);

/// Precedes a restore or a split, which copy the stored manifests of `tenant`. Fails only if a node reports a
/// rollback of the keepers, or one of the bucket that is still being repaired. Success proves nothing.
Task<Status> prepare_manifests_for_copy(Cluster* cluster, proto::TenantRecord tenant);

/// One upload up to `lsn` suffices. All keepers are asked so that each learns at once that it may trim.
Task<Status> upload_log(Cluster* cluster, proto::TenantRecord tenant, Lsn lsn);

}  // namespace baton::controller
