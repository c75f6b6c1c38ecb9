#pragma once

#include <map>
#include <set>
#include <vector>

#include "common/ids.h"
#include "protocol/pageserver.pb.h"

/// Decides whether a SEALED timeline may become ARCHIVED. Performs no I/O.
///
/// Invariant: it may only if every assigned node has reported its end or is retired, and a read of the bucket
/// that followed those reports covers the greatest end in every shard. An error or a timeout proves nothing.
namespace baton::controller {

struct ShardReport {
  std::string node_id;
  StatusOr<proto::ShardCoverage> coverage;
};

struct ArchiveEvidence {
  /// The commit position of each keeper that has answered; 0 if it has no log.
  std::map<std::string, Lsn> keeper_lsns;
  /// By shard index. Each request began after the preceding one of that shard had ended.
  std::vector<std::vector<ShardReport>> shard_reports;
  std::set<std::string> retired_ids;
};

struct ArchiveAssessment {
  [[nodiscard]] bool is_archived() const { return is_covered && silent_ids.empty(); }

  /// The greatest position that is known to be committed.
  Lsn end_lsn;
  /// Whether the bucket was read for every shard. Only then is `pages_position` set.
  bool has_read_bucket = true;
  proto::SealedPosition pages_position;
  /// Whether the bucket has every shard up to end_lsn.
  bool is_covered = false;
  /// The assigned nodes that have not reported an end and are not retired.
  std::set<std::string> silent_ids;
  /// As Deletion.settled_nodes.
  std::set<std::string> settled_ids;
  /// By shard index: a follower that has more than the bucket, which it uploads only as the owner.
  std::map<int, std::string> new_owner_ids;
};

/// Returns the keepers and page servers of `tenant`.
std::set<std::string> list_storage_nodes(const proto::TenantRecord& tenant);

/// tenant.history_end().lsn() is the end of the sealed log, or 0 if no quorum has sealed it.
ArchiveAssessment assess_archive(const proto::TenantRecord& tenant, const ArchiveEvidence& evidence);

}  // namespace baton::controller
