#pragma once

#include "controller/cluster.h"
#include "protocol/disaster_recovery.pb.h"

namespace baton::controller {

/// The longest prefix of a log that remains without a quorum of its keepers.
struct SurvivingWal {
  std::vector<proto::TenantRecovery::Source> sources;
  /// A page server can branch here.
  Lsn committed_lsn;
  /// One keeper's WAL from committed_lsn on. It may hold acknowledged commits, since keepers learn of a
  /// commit after the client does.
  std::string tail;
  /// Where the keepers' histories diverge; 0 if they do not.
  Lsn fork_lsn;
};

/// Asks the keepers, the page servers and object storage. Its only side effect is that page servers upload
/// what no other source has. Fails if check_recovery_is_needed does.
Task<StatusOr<SurvivingWal>> find_surviving_wal(Cluster* cluster, proto::TenantRecord tenant);

/// Seals the log on a quorum, and returns WAL that has every commit that was or will be acknowledged.
/// Sealing is irreversible, so the catalog must already have deleted or replaced the timeline.
Task<StatusOr<SurvivingWal>> seal_log(Cluster* cluster, proto::TenantRecord tenant);

/// Seals the log like seal_log, but also succeeds if keepers have deleted it.
Task<Status> fence_writers(Cluster* cluster, proto::TenantRecord tenant);

/// Returns FailedPrecondition if the tenant's keepers form a quorum that can continue its log.
Task<Status> check_recovery_is_needed(Cluster* cluster, proto::TenantRecord tenant);

}  // namespace baton::controller
