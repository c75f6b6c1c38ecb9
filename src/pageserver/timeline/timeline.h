#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "catalog/catalog_cache.h"
#include "pageserver/context.h"
#include "pageserver/remote/manifest_owner.h"
#include "pageserver/store/compaction.h"
#include "pageserver/store/compaction_policy.h"
#include "pageserver/timeline/heat_map.h"
#include "pageserver/timeline/layer_set.h"
#include "pageserver/timeline/read_gate.h"
#include "pageserver/timeline/transfer_rate.h"
#include "rpc/client.h"
#include "wal/ingest/ingester.h"

namespace baton::pageserver {

/// A shard that is further behind its log counts as recovering.
inline constexpr uint64_t kMaxCaughtUpLagBytes = 64 * kMiB;

enum class Role {
  /// Uploads, compacts and deletes.
  kOwner,
  /// Ingests and keeps the owner's files on its disk.
  kFollower,
  /// Is not assigned to the shard, and ingests only while it receives requests.
  kUnassigned,
};

Role get_role(const proto::TenantRecord& tenant, ShardId shard, const std::string& node_id);
int64_t get_retention_us(const proto::TenantRecord& tenant);
std::filesystem::path get_local_state_path(const Context& context, const ShardKey& key);

/// What the registry remembers of a shard that is not attached.
struct IdleState {
  /// WAL beyond this position requires attaching.
  Lsn ingested_lsn;
  /// The Unix time at which the owner has work without new WAL.
  int64_t next_maintenance_us = INT64_MAX;
};

/// The sync task's state. Other tasks only read it, except where a field names another writer.
struct SyncState {
  ManifestOwner owner;
  bool is_running = false;
  /// The result of the last step.
  Status error;
  /// Whether the manifest has been read since attaching. Timeline::refresh_manifest also writes it.
  bool is_manifest_current = false;
  /// Set by the registry: the next read of the manifest follows up on a rollback that another shard has
  /// found.
  bool is_checking_manifest = false;
  /// The stored manifest is older than the one in Timeline::layers.
  bool is_rolled_back = false;
  std::atomic<bool> is_object_storage_failing = false;
};

struct CompactionResult {
  RunStep step;
  PageKey start_key;
  RunList inputs;
  uint64_t generation = 0;
};

/// The state of the compaction task and its jobs.
struct CompactionState {
  /// Uploaded steps, which the sync task removes when it commits or discards them. Their inputs are still
  /// busy.
  std::deque<CompactionResult> results;
  BusyRuns busy_runs;
  size_t job_count = 0;
  bool is_building_base = false;
  /// A job waits for the sync task to acquire the manifest.
  bool is_waiting = false;
  std::atomic<bool> is_cancelled = false;
  /// As in BaseTriggers. Serving threads add to it.
  std::atomic<uint64_t> excess_read_count = 0;
};

/// One attached shard of a timeline: the state that its tasks (tasks.h) share. `key`, `executor`,
/// `gate`, `heat` and the atomics may be used on any thread; everything else belongs to the event loop
/// `executor`.
struct Timeline : std::enable_shared_from_this<Timeline> {
  enum class Phase {
    kRunning,
    /// The tasks are ending, and the local state stays.
    kDetached,
    /// The tasks are ending, and the local state is removed.
    kDiscarded,
  };

  /// `handle_stop` runs on the timeline's event loop when it leaves kRunning.
  Timeline(Context& shared_context, ShardKey shard_key, rpc::Client& loop_client, catalog::TenantPtr record,
           std::function<void(IdleState)> handle_stop);
  ~Timeline();

  [[nodiscard]] bool is_running() const { return phase == Phase::kRunning; }
  [[nodiscard]] Role get_role() const { return pageserver::get_role(*tenant, key.shard, context.node_id); }
  /// The role by which the shard is cached.
  [[nodiscard]] Role get_cache_role() const { return is_move_target ? Role::kFollower : get_role(); }
  /// A pending split waits for this node's uploads, and they succeed.
  [[nodiscard]] bool is_uploading_for_split() const;
  /// Whether neither a writer nor a reader has been active for the idle timeout.
  [[nodiscard]] bool is_idle() const;
  /// Whether detaching would abandon data that is only in memory, an upload or a job.
  [[nodiscard]] bool has_pending_work() const;
  /// Returns the end of the last WAL record that this node has, in memory or on its disk.
  [[nodiscard]] Lsn get_local_lsn() const;
  /// Returns the position from which a new replica would start. One that is added to a suspended tenant
  /// starts from the checkpoint that resumes it.
  [[nodiscard]] Lsn get_replica_start_lsn(bool is_suspended) const;
  /// Returns the position from which replication slots may need the WAL objects.
  [[nodiscard]] Lsn find_oldest_slot_lsn() const;
  [[nodiscard]] bool should_offload_history(Lsn oldest_reader_lsn) const;
  /// Returns when the owner next expires or offloads history, deletes objects or resumes a compaction.
  [[nodiscard]] int64_t get_next_maintenance_us() const;

  void set_tenant(catalog::TenantPtr record);
  /// Waiting readers receive `reason`; on Cancelled they attach the shard again.
  void stop(Phase final_phase, const Status& reason);

  /// Makes a change of `layers` visible to readers and tasks.
  void publish_layers();
  void publish_ingested_lsn();
  /// Ignores a `position` without a term, or below read_position.
  void advance_read_position(const proto::CommittedPosition& position);
  void add_local_run(const RunPtr& run);
  void adopt_manifest(const proto::Manifest& manifest);
  /// Leaves the repair of a rollback to the sync task, and returns its error.
  Task<Status> refresh_manifest();
  /// Adopts the owner's uploads without downloading them first, so that ingest skips the WAL that they cover.
  void skip_uploaded_wal();
  /// Hands the active memtable to the seal task, unless it is empty.
  void freeze_memtable();
  /// Ingests again from the manifest's position if `error` reports a lost local layer.
  void handle_storage_error(const Status& error);

  /// Reserve and release the inputs of a compaction job.
  void start_compaction(const RunList& inputs);
  void finish_compaction(const RunList& inputs);

  Context& context;
  const ShardKey key;
  const Executor executor;
  rpc::Client& client;
  ReadGate gate;
  HeatMap heat;
  /// Committed WAL that has yet to be ingested; the maximum until a keeper has answered.
  std::atomic<uint64_t> lag_bytes = UINT64_MAX;
  /// Ingested WAL beyond the manifest.
  std::atomic<uint64_t> upload_lag_bytes = 0;

  Phase phase = Phase::kRunning;
  catalog::TenantPtr tenant;
  /// Notified when `phase`, `tenant`, `layers` or a job's state changes, but not for ingested WAL.
  AsyncCondition changed;
  /// Notified when a reader starts to wait.
  AsyncCondition reader_waiting;
  bool is_writer_active = false;
  TimePoint last_activity_time = Clock::now();
  TransferRate transfer_rate;

  LayerSet layers;
  /// Counts the changes of the runs, and how many of them the local state file has.
  uint64_t run_change_count = 0;
  uint64_t persisted_change_count = 0;
  /// Where ingest would resume after a restart.
  Lsn restart_lsn;

  /// Null while ingest has to resume from the end of the runs.
  std::unique_ptr<wal::Ingester> ingester;
  /// Why `ingester` is unusable, if it is.
  Status ingest_error;
  /// The position that `ingester` reached without an error.
  Lsn ingested_lsn;
  /// Stored with the runs, so that a forced recovery can tell whether a keeper's WAL continues them.
  proto::CommittedPosition read_position;
  /// False while no keeper answers. Ingest may still advance from object storage, but seconds behind the log.
  std::atomic<bool> has_keeper_access = true;

  SyncState sync;
  CompactionState compaction;
  bool is_warming = false;
  /// This node is unassigned, and a controller waits for it to cache the shard.
  bool is_move_target = false;

 private:
  std::function<void(IdleState)> handle_stop_;
  TimePoint next_skip_time_;
  /// The result of get_local_lsn when a move or a split took the shard from this node.
  Lsn released_lsn_;
};

using TimelinePtr = std::shared_ptr<Timeline>;

}  // namespace baton::pageserver
