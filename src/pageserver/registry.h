#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <mutex>
#include <shared_mutex>
#include <vector>

#include "log_client/log_watcher.h"
#include "node/node.h"
#include "pageserver/ended_timelines.h"
#include "pageserver/timeline/timeline.h"

namespace baton::pageserver {

/// Decides which shards are attached: those that the catalog assigns to this node while their log is
/// active, and any that a request names. A detached shard costs a table entry and a keeper watch. The
/// registry belongs to the node's main event loop, except where a method says otherwise.
///
/// A shard keeps its memtables until its timeline is ARCHIVED, and its files until it is PURGED. The disk
/// cache may evict those that object storage has. Until then they can repair a rollback of the bucket.
class Registry {
 public:
  Registry(Context& context, node::Node& node);

  /// Reads the local state files, and starts following the catalog.
  Status start();

  /// Returns null unless the shard is attached. Thread-safe.
  TimelinePtr find_timeline(const ShardKey& key);
  /// Attaches the shard if necessary. Runs on any event loop.
  Task<StatusOr<TimelinePtr>> get_timeline(ShardKey key);
  /// Asks etcd if the cached record is missing or fails `is_expected`. Without etcd, asks other nodes for a
  /// missing record. Runs on any event loop.
  Task<StatusOr<catalog::TenantPtr>> get_tenant(TimelineId timeline,
                                                std::function<bool(const proto::TenantRecord&)> is_expected);
  /// Attaches a shard of a SEALED or ARCHIVED timeline with the record that the controller has sent.
  TimelinePtr attach_ended_shard(const ShardKey& key, const catalog::TenantPtr& tenant);
  void check_timeline_state(TimelineId timeline) { ended_timelines_.request_read(timeline); }

  /// Whether an assigned shard is far behind its log.
  [[nodiscard]] bool is_recovering() const;
  /// Returns the attached shards. Thread-safe.
  std::vector<TimelinePtr> list_timelines();
  /// Adds the lags of the attached shards.
  void collect_metrics(metrics::Snapshot& snapshot) const;

 private:
  /// A shard that is attached, assigned to this node or present on its disk.
  struct Slot {
    TimelinePtr timeline;
    IdleState idle;
    /// After a failed attach.
    TimePoint retry_time;
    /// A shard of an ARCHIVED timeline is not detached before this time.
    TimePoint detach_time;
    bool should_check_manifest = false;
    bool is_writer_active = false;
  };

  Status load_local_states();
  /// As node::adopt_later_catalog. Concurrent calls share requests.
  Task<> fetch_peer_catalog();
  Task<StatusOr<TimelinePtr>> attach_on_demand(ShardKey key);
  void attach(const ShardKey& key, Slot& slot, catalog::TenantPtr tenant);
  void handle_stop(const ShardKey& key, IdleState idle);
  /// Applies the catalog record and the keepers' state of one timeline.
  void reconcile(TimelineId timeline);
  /// Returns false if the slot is no longer needed.
  bool reconcile_slot(const ShardKey& key, Slot& slot, const catalog::TenantPtr& tenant);
  bool reconcile_ended_slot(const ShardKey& key, Slot& slot);
  static void request_manifest_check(Slot& slot);
  Task<> run_maintenance();

  Context& context_;
  node::Node& node_;
  log_client::LogWatcher watcher_;
  EndedTimelines ended_timelines_{node_, [this](TimelineId timeline) { reconcile(timeline); }};
  /// One per ingest event loop.
  std::vector<std::unique_ptr<rpc::Client>> clients_;
  size_t next_client_index_ = 0;
  absl::btree_map<ShardKey, Slot> slots_;
  bool is_fetching_catalog_ = false;
  AsyncCondition catalog_fetched_{node_.executor};

  std::shared_mutex mutex_;
  absl::flat_hash_map<ShardKey, TimelinePtr> attached_timelines_;
};

}  // namespace baton::pageserver
