#pragma once

#include "pageserver/distribution/distributor.h"
#include "pageserver/timeline/timeline.h"

namespace baton::pageserver {

/// Returns the page servers that `node_id` asks for the WAL of `shard`, in order of preference. The two
/// page servers of a shard never depend on the same one first.
std::vector<std::string> list_distributors(const proto::TenantRecord& tenant, ShardId shard,
                                           const std::string& node_id);

/// Reads one shard's share of the WAL from a distributor, or else from a feed of this node. It belongs to
/// the timeline's event loop. One read runs at a time.
class ShareReader {
 public:
  explicit ShareReader(Timeline& timeline) : timeline_(timeline) {}

  /// Waits up to `wait` for WAL after the timeline's ingester. Fails as WalFeed::get_error. The result has no
  /// WAL if the ingester is reset meanwhile.
  Task<StatusOr<ShardChunk>> read_chunk(Duration wait);

 private:
  struct Backoff {
    TimePoint retry_time;
    Duration delay{};
  };

  /// Returns nullopt if no distributor serves the request.
  Task<std::optional<ShardChunk>> read_remotely(proto::ReadShardWalRequest request);
  Task<StatusOr<ShardChunk>> read_locally(proto::ReadShardWalRequest request);

  Timeline& timeline_;
  proto::CommittedPosition read_position_;
  Lsn commit_lsn_;
  /// The distributors that have had no WAL since the last local read or WAL. They may be cut off from the
  /// writer, so the next read skips them.
  size_t skipped_distributor_count_ = 0;
  /// By node id.
  absl::flat_hash_map<std::string, Backoff> backoffs_;
};

}  // namespace baton::pageserver
