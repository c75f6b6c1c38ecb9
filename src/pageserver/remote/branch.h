#pragma once

#include <optional>

#include "catalog/catalog_cache.h"
#include "pageserver/context.h"
#include "pageserver/remote/manifest.h"
#include "protocol/disaster_recovery.pb.h"
#include "rpc/client.h"

namespace baton::pageserver {

struct BranchPoint {
  /// The branch starts at the last record end at or below it. It fails if that needs WAL that is neither
  /// committed nor in `tail_wal`.
  Lsn lsn;
  /// If set, the branch starts after the last transaction that had ended by this Unix time.
  std::optional<int64_t> time_us;
  /// Forced recovery: the source's WAL from `tail_lsn` on, which its keepers do not serve.
  Lsn tail_lsn{UINT64_MAX};
  std::string_view tail_wal;
  /// Forced recovery: no WAL below it is read. Its lsn is 0 otherwise.
  proto::SealedPosition sealed_position;
  /// The branch has existed, and must start exactly at `lsn`, which may be below the source's retention.
  bool is_repetition = false;
};

/// Creates those of `keys` that do not exist as a copy-on-write branch of `source`, and returns the start LSN
/// of each. A shard inherits the source's uploaded runs up to a sealed position and gets one run of its own,
/// from the WAL between there and `point`. WAL also replaces runs that lack a layer. The source's page
/// servers take no part. `keys` have one timeline and shard count, and a point with a time allows only one.
/// `client` belongs to the caller's event loop.
Task<StatusOr<std::vector<StatusOr<Lsn>>>> create_branch_shards(Context* context, rpc::Client* client,
                                                                std::vector<ShardKey> keys,
                                                                catalog::TenantPtr source, BranchPoint point);

struct BranchView {
  ViewPtr view;
  /// The position at which a branch would start, and its first primary's state.
  Lsn lsn;
  std::shared_ptr<const wal::StartupState> state;
};

/// Like create_branch_shards for a point without a time, but only in memory and for the keys that satisfy
/// `is_needed`. Nothing keeps the source from deleting the view's layers.
Task<StatusOr<BranchView>> build_branch_view(Context* context, rpc::Client* client, ShardKey key,
                                             catalog::TenantPtr source, BranchPoint point,
                                             bool (*is_needed)(const PageKey&));

/// Creates shard `key` from the shard that holds its pages and has a count `split_factor` times smaller,
/// unless it exists. Blocks.
Status create_split_shard(ObjectStore& objects, const ShardKey& key, uint32_t split_factor = 2,
                          uint64_t generation = 0);

}  // namespace baton::pageserver
