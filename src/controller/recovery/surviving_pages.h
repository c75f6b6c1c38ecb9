#pragma once

#include "controller/cluster.h"
#include "protocol/disaster_recovery.pb.h"
#include "protocol/pageserver.pb.h"

namespace baton::controller {

/// What the page servers have of a tenant without a keeper quorum. All of it is committed.
struct SurvivingPages {
  struct Shard {
    /// The page server that has ingested the most.
    std::string pageserver_id;
    Lsn ingested_lsn;
    Lsn uploaded_lsn;
  };

  /// Every shard has ingested the WAL up to it.
  [[nodiscard]] Lsn get_ingested_lsn() const;
  /// The position that every shard has uploaded.
  [[nodiscard]] proto::SealedPosition get_sealed_position() const;

  std::vector<Shard> shards;
  std::vector<proto::TenantRecovery::Source> sources;
  /// For each position up to which a page server has read with a known term: the term of the byte before it.
  std::map<Lsn, Term> read_terms;
};

/// Makes `pageserver_id` the owner of `shard` in a new epoch, unless it is. The previous owner becomes a
/// follower.
void set_owner(proto::ShardPlacement& shard, const std::string& pageserver_id);

/// Asks every page server of each shard. Fails unless one of each shard answers, and every live one.
Task<StatusOr<SurvivingPages>> find_surviving_pages(Cluster* cluster, proto::TenantRecord tenant);

/// Returns the redo position of the latest checkpoint that shard 0 has, once it has ingested up to `lsn`.
Task<StatusOr<Lsn>> read_checkpoint_lsn(Cluster* cluster, proto::TenantRecord tenant, SurvivingPages pages,
                                        Lsn lsn);

/// Makes the page servers of `pages` the owners, has them upload what they have ingested, and updates
/// `pages`.
Task<Status> upload_surviving_pages(Cluster* cluster, proto::TenantRecord tenant, SurvivingPages* pages);

}  // namespace baton::controller
