#include <spdlog/spdlog.h>

#include "catalog/timeline_records.h"
#include "log_client/log_reader.h"
#include "pageserver/remote/layer_copies.h"
#include "pageserver/remote/restoration.h"
#include "pageserver/timeline/missing_shards.h"
#include "pageserver/timeline/tasks.h"

namespace baton::pageserver {
namespace {

/// Returns the position from which WAL is missing to replay from the stored manifest up to `known_lsn`, or
/// DataLoss if that manifest lacks a layer.
Task<StatusOr<std::optional<Lsn>>> find_wal_gap(TimelinePtr timeline, Lsn known_lsn) {
  Context& context = timeline->context;
  const ShardKey key = timeline->key;
  const log_client::WalArchive archive(context.objects, key.timeline);
  const StatusOr<Lsn> lsn = co_await context.upload_pool.run(key.timeline, [&]() -> StatusOr<Lsn> {
    RETURN_IF_ERROR(restore_missing_layers(context.layers, key));
    ASSIGN_OR_RETURN(const StoredManifest stored, read_active_manifest(*context.objects, key));
    return archive.find_intact_end(get_uploaded_lsn(stored.manifest));
  });
  if (absl::IsNotFound(lsn.status())) co_return Lsn(timeline->layers.get_manifest().start_lsn());
  CO_RETURN_IF_ERROR(lsn.status());
  if (*lsn >= known_lsn) co_return std::nullopt;
  CO_ASSIGN_OR_RETURN(const bool has_wal,
                      co_await can_read_wal(&context, &timeline->client, *timeline->tenant, *lsn));
  co_return has_wal ? std::nullopt : std::optional(*lsn);
}

}  // namespace

Task<StatusOr<bool>> can_read_wal(Context* context, rpc::Client* client, proto::TenantRecord tenant,
                                  Lsn lsn) {
  const TimelineId timeline(tenant.timeline());
  log_client::LogReader reader(client, log_client::WalArchive(context->objects, timeline),
                               context->download_pool.get_executor(), timeline, tenant.keepers(),
                               context->zone);
  const auto chunk = co_await reader.read(lsn, 0ms);
  if (absl::IsOutOfRange(chunk.status()) || absl::IsDataLoss(chunk.status())) co_return false;
  CO_RETURN_IF_ERROR(chunk.status());
  if (chunk->wal.empty()) co_return make_error(StatusCode::kUnavailable, "no keeper served lsn={}", lsn);
  co_return true;
}

StatusOr<catalog::TenantPtr> read_assigned_record(const Context& context, const ShardKey& key) {
  // A manifest is also missing once its tenant is purged or its shard is split, which the catalog records
  // first.
  ASSIGN_OR_RETURN(const catalog::TimelineRecord record,
                   catalog::read_timeline_record(*context.catalog, *context.etcd, key.timeline));
  const catalog::TenantPtr& tenant = record.tenant;
  if (tenant && record.state != proto::TIMELINE_CREATING && record.state != proto::TIMELINE_PURGED &&
      get_role(*tenant, key.shard, context.node_id) != Role::kUnassigned) {
    return tenant;
  }
  return make_error(StatusCode::kNotFound, "{} is no longer assigned to this node", to_string(key));
}

Task<Status> restore_from_relatives(TimelinePtr timeline, Lsn lsn) {
  Context& context = timeline->context;
  const ShardKey key = timeline->key;
  const TimelineId family(timeline->layers.get_manifest().family());
  CO_ASSIGN_OR_RETURN(const RunInfoList runs, co_await context.upload_pool.run(key.timeline, [&] {
    return find_shared_runs(*context.objects, family, key);
  }));
  if (runs.empty() || Lsn(runs.rbegin()->end_lsn()) <= lsn) co_return OkStatus();
  // Replaces the DataLoss of an earlier search, at which a flush would give up.
  timeline->gate.set_error(
      make_error(StatusCode::kUnavailable, "{} copies the layers of a relative", to_string(key)));
  co_return co_await context.upload_pool.run(
      key.timeline, [&] { return restore_shared_runs(context.layers, key, lsn).status(); });
}

Task<Status> repair_rollback(TimelinePtr timeline, Status cause) {
  Context& context = timeline->context;
  const ShardKey key = timeline->key;
  const auto attach_again = [&] {
    timeline->stop(Timeline::Phase::kDiscarded, make_error(StatusCode::kCancelled, "{}", cause));
  };
  if (timeline->get_role() == Role::kUnassigned) {
    attach_again();
    co_return OkStatus();
  }
  CO_ASSIGN_OR_RETURN(const catalog::TenantPtr tenant, co_await context.upload_pool.run(key.timeline, [&] {
    return read_assigned_record(context, key);
  }));
  CO_RETURN_IF_ERROR(co_await context.upload_pool.run(key.timeline, [&] {
    return restore_split_shards(*context.objects, context.check_members, *tenant).status();
  }));
  if (!std::exchange(timeline->sync.is_rolled_back, true)) {
    spdlog::error("{}", cause);
    context.rollback_counter.Increment();
    // A shard that was attached only to be checked does not start another check.
    if (!timeline->sync.is_checking_manifest) context.should_check_manifests = true;
  }
  const proto::Manifest known = timeline->layers.get_manifest();
  const StatusOr<proto::Manifest> manifest = co_await context.upload_pool.run(
      key.timeline, [&] { return restore_manifest(context.layers, key, known); });
  if (manifest.ok()) {
    spdlog::info("restored the manifest of {} up to {}", to_string(key), get_uploaded_lsn(*manifest));
    timeline->adopt_manifest(*manifest);
    co_return OkStatus();
  }
  if (!absl::IsDataLoss(manifest.status())) co_return manifest.status();
  const Status creation_status =
      co_await recreate_missing_shards(&context, &timeline->client, tenant, key.shard);
  CO_ASSIGN_OR_RETURN(const std::optional<Lsn> gap_lsn,
                      co_await find_wal_gap(timeline, get_uploaded_lsn(known)));
  if (gap_lsn) {
    const StatusOr<bool> has_advanced =
        co_await context.upload_pool.run(key.timeline, [&]() -> StatusOr<bool> {
          RETURN_IF_ERROR(upload_cached_layers(context.layers, key, known));
          return restore_shared_runs(context.layers, key, *gap_lsn);
        });
    if (!absl::IsNotFound(has_advanced.status())) CO_RETURN_IF_ERROR(has_advanced.status());
    if (has_advanced.value_or(false))
      co_return make_error(StatusCode::kUnavailable, "{}. The repair continues after lsn={}", cause.message(),
                           *gap_lsn);
    if (!creation_status.ok()) {
      co_return make_error(StatusCode::kDataLoss,
                           "{}. It cannot be repaired here: {}, and {}. Restore a newer copy of the bucket",
                           cause.message(), manifest.status().message(), creation_status.message());
    }
    co_return make_error(StatusCode::kDataLoss,
                         "{}. It cannot be repaired here: {}, and the WAL from lsn={} no longer exists. {}",
                         cause.message(), manifest.status().message(), *gap_lsn,
                         get_lost_wal_advice(*gap_lsn, Lsn(known.start_lsn())));
  }
  spdlog::info("{}: replaying the WAL from the stored manifest: {}", to_string(key), manifest.status());
  attach_again();
  co_return OkStatus();
}

}  // namespace baton::pageserver
