#include "pageserver/timeline/shard_archival.h"

#include "log_client/wal_archive.h"
#include "pageserver/remote/restoration.h"

namespace baton::pageserver {
namespace {

/// Below the controller's timeout. The work continues after it.
constexpr Duration kWaitTimeout = 5s;

/// Succeeds once the stored manifest is no older than this node's.
Task<Status> wait_for_current_manifest(TimelinePtr timeline, TimePoint deadline) {
  Status status = co_await timeline->refresh_manifest();
  if (is_rollback(status)) {
    const SyncState& sync = timeline->sync;
    co_await timeline->changed.wait_until(
        [&] { return sync.is_manifest_current || absl::IsDataLoss(sync.error) || !timeline->is_running(); },
        deadline);
    if (absl::IsDataLoss(sync.error)) co_return sync.error;
    status = co_await timeline->refresh_manifest();
  }
  co_return status.ok() ? status : make_error(StatusCode::kUnavailable, "{}", status);
}

/// Uses nothing that this node remembers of object storage. Blocks.
StatusOr<proto::ShardCoverage> read_coverage(Context& context, const ShardKey& key) {
  ASSIGN_OR_RETURN(const StoredManifest stored, read_active_manifest(*context.objects, key));
  RETURN_IF_ERROR(restore_missing_layers(context.layers, key));
  const Lsn uploaded_lsn = get_uploaded_lsn(stored.manifest);
  ASSIGN_OR_RETURN(const Lsn covered_lsn,
                   log_client::WalArchive(context.objects, key.timeline).find_intact_end(uploaded_lsn));
  proto::ShardCoverage coverage;
  coverage.set_uploaded_lsn(uploaded_lsn.value);
  coverage.set_covered_lsn(covered_lsn.value);
  return coverage;
}

}  // namespace

Task<StatusOr<proto::ShardCoverage>> archive_shard(TimelinePtr timeline) {
  const TimePoint deadline = Clock::now() + kWaitTimeout;
  if (const Status status = (co_await timeline->gate.wait_for_snapshot(Lsn(), deadline)).status();
      !status.ok())
    co_return make_error(StatusCode::kUnavailable, "{}", status);
  CO_RETURN_IF_ERROR(co_await wait_for_current_manifest(timeline, deadline));
  const Lsn local_lsn = timeline->get_local_lsn();
  if (timeline->get_role() == Role::kOwner) {
    const auto is_uploaded = [&] { return timeline->layers.get_uploaded_lsn() >= local_lsn; };
    if (!is_uploaded()) timeline->freeze_memtable();
    co_await timeline->changed.wait_until([&] { return is_uploaded() || !timeline->is_running(); }, deadline);
    if (!is_uploaded()) {
      co_return make_error(StatusCode::kUnavailable, "the upload of {} up to lsn={} is pending",
                           to_string(timeline->key), local_lsn);
    }
  }
  CO_ASSIGN_OR_RETURN(proto::ShardCoverage coverage,
                      co_await timeline->context.upload_pool.run(timeline->key.timeline, [&] {
                        return read_coverage(timeline->context, timeline->key);
                      }));
  coverage.set_local_lsn(local_lsn.value);
  coverage.set_is_later_wal_lost(absl::IsDataLoss(timeline->gate.get_error()));
  co_return coverage;
}

}  // namespace baton::pageserver
