#pragma once

#include "pageserver/timeline/timeline.h"

/// The coroutines of an attached timeline. They run on its event loop until it stops.
namespace baton::pageserver {

/// Loads the local state or the manifest, and starts the other tasks.
Task<> run_timeline(TimelinePtr timeline);

/// Turns committed WAL into memtables, reports progress, and detaches the timeline once it is idle.
Task<> run_ingest(TimelinePtr timeline);
/// Writes frozen memtables as local runs.
Task<> run_sealing(TimelinePtr timeline);
/// Keeps the local state file current.
Task<> run_persistence(TimelinePtr timeline);
/// Follows the manifest. On the owner it is the manifest's only writer.
Task<> run_sync(TimelinePtr timeline);
Task<> run_compaction(TimelinePtr timeline);
/// Downloads what a compute reads at start-up, the hot ranges, and then all current runs as far as the cache
/// has room.
Task<> run_warming(TimelinePtr timeline);

/// Runs restore_shared_runs for a shard whose ingest has found no WAL at `lsn`.
Task<Status> restore_from_relatives(TimelinePtr timeline, Lsn lsn);
/// Returns the current record of the timeline of `key`, or NotFound unless it assigns `key` to this node.
/// Blocks.
StatusOr<catalog::TenantPtr> read_assigned_record(const Context& context, const ShardKey& key);
/// Returns whether a keeper or object storage has intact WAL of `tenant` at `lsn`.
Task<StatusOr<bool>> can_read_wal(Context* context, rpc::Client* client, proto::TenantRecord tenant, Lsn lsn);
/// Handles the is_rollback error `cause`: restores the manifest from this node's disk or, if the WAL allows,
/// attaches the shard again from the older manifest. Otherwise returns DataLoss and keeps the local files.
Task<Status> repair_rollback(TimelinePtr timeline, Status cause);

/// Downloads `runs` until `deadline` or until the cache is full.
Task<Status> download_runs(TimelinePtr timeline, RunList runs, TimePoint deadline);

/// Logs the first of a series of errors, and the recovery.
class ErrorLog {
 public:
  ErrorLog(const ShardKey& key, std::string_view activity)
      : subject_(fmt::format("{}: {}", to_string(key), activity)) {}
  void record_result(const Status& status);

 private:
  std::string subject_;
  StatusCode last_code_ = StatusCode::kOk;
};

}  // namespace baton::pageserver
