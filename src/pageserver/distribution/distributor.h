#pragma once

#include "pageserver/distribution/wal_feed.h"
#include "rpc/router.h"

namespace baton::pageserver {

/// All feeds of one page server. It serves its own shards and those of other page servers from them.
/// Thread-safe; lives until the process exits.
class Distributor {
 public:
  /// A read by one of this node's shards.
  struct LocalRead {
    proto::ReadShardWalRequest request;
    catalog::TenantPtr tenant;
    /// A page read waits for the result.
    bool is_urgent = false;
    /// Updated while the read waits.
    std::atomic<bool>* has_keeper_access = nullptr;
    /// If not null, a clone of the shard's ingester, from which a feed can start.
    std::unique_ptr<wal::Ingester> ingester;
  };

  Distributor(Context& context, const std::vector<Executor>& executors, const rpc::Credential& credential);
  ~Distributor();

  /// Returns nullopt if the read needs a new feed and has no ingester. Fails as WalFeed::get_error.
  Task<StatusOr<std::optional<ShardChunk>>> read_locally(LocalRead* read);
  void add_handler(rpc::Router& router);

 private:
  class EventLoop;

  EventLoop& get_event_loop(uint64_t timeline) { return *event_loops_[timeline % event_loops_.size()]; }

  std::vector<std::unique_ptr<EventLoop>> event_loops_;
};

/// Reads from the Distributor of the page server at `address`.
Task<StatusOr<ShardChunk>> read_from_distributor(rpc::Client* client, std::string address,
                                                 proto::ReadShardWalRequest request);

}  // namespace baton::pageserver
