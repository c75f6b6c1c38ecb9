#pragma once

#include "controller/cluster.h"
#include "protocol/disaster_recovery.pb.h"

namespace baton::controller {

/// The longest prefix of a log that remains without a quorum of its keepers, or before damage.
struct SurvivingWal {
  [[nodiscard]] Lsn get_end_lsn() const { return committed_lsn + tail.size(); }

  std::vector<proto::TenantRecovery::Source> sources;
  /// A page server can branch here.
  Lsn committed_lsn;
  /// One keeper's WAL from committed_lsn on. It may hold acknowledged commits, since keepers learn of a
  /// commit after the client does.
  std::string tail;
  /// Where the keepers' histories diverge; 0 if they do not.
  Lsn fork_lsn;
  /// At or below committed_lsn. A branch needs no earlier WAL.
  proto::SealedPosition sealed_position;
  /// As in HistoryEnd. Only seal_log sets it.
  bool is_log_cold = false;
};

/// Asks the keepers, the page servers and object storage. Its only side effect is that the most advanced page
/// server of each shard becomes its owner and uploads what object storage lacks. Returns FailedPrecondition
/// if the keepers form a quorum, unless committed WAL is damaged in every copy or object storage has more of
/// it.
Task<StatusOr<SurvivingWal>> find_surviving_wal(Cluster* cluster, proto::TenantRecord tenant);

/// Seals the log, and returns the WAL that an election would have adopted.
Task<StatusOr<SurvivingWal>> seal_log(Cluster* cluster, proto::TenantRecord tenant);

/// Returns FailedPrecondition if the tenant's keepers form a quorum and the log is not sealed, unless its
/// committed WAL at `end_lsn` is damaged on all of them, or object storage has more of it.
Task<Status> check_recovery_is_needed(Cluster* cluster, proto::TenantRecord tenant, Lsn end_lsn);

}  // namespace baton::controller
