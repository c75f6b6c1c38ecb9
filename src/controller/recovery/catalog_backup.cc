#include "controller/recovery/catalog_backup.h"

#include "runtime/metrics.h"

namespace baton::controller {
namespace {

constexpr Duration kBackupInterval = 1s;
/// A backup reads the whole catalog, so the next one waits this many times as long as it took.
constexpr int kBackupDelayFactor = 8;
constexpr Duration kMaxBackupDelay = 5s;

Status write_backup(const node::Node& node) {
  // The comparisons require that etcd is read after the backup.
  const StatusOr<CatalogBackup> stored = read_backup(node);
  ASSIGN_OR_RETURN(const proto::CatalogIdentity identity, read_catalog_identity(*node.etcd));
  if (identity.lacks_backup())
    return absl::UnavailableError("the restored catalog has not been completed from the previous backup yet");
  ASSIGN_OR_RETURN(const proto::CatalogSnapshot snapshot, catalog::read_catalog_with_deletions(*node.etcd));
  if (absl::IsNotFound(stored.status())) return store_backup(node, snapshot, std::nullopt);
  RETURN_IF_ERROR(stored.status());
  const proto::CatalogSnapshot& backup = stored->snapshot;
  if (backup.catalog_id() != snapshot.catalog_id())
    return make_error(StatusCode::kFailedPrecondition, "object {} holds another catalog",
                      node::kCatalogBackupKey);
  RETURN_IF_ERROR(catalog::reject_older_catalog(*node.etcd, snapshot, backup, "the catalog's backup"));
  if (catalog::get_version(backup) < catalog::get_version(snapshot))
    return store_backup(node, snapshot, stored->etag);
  return stored->has_second_secret ? store_backup(node, backup, stored->etag) : OkStatus();
}

}  // namespace

StatusOr<proto::CatalogIdentity> read_catalog_identity(catalog::EtcdClient& etcd) {
  ASSIGN_OR_RETURN(const auto stored,
                   catalog::read_record<proto::CatalogIdentity>(etcd, catalog::kIdentityKey));
  return stored.record.value_or(proto::CatalogIdentity());
}

Task<StatusOr<CatalogBackup>> read_catalog_backup(Cluster* cluster) {
  return run_blocking(cluster->node.blocking_executor, [cluster] { return read_backup(cluster->node); });
}

Task<StatusOr<proto::Empty>> back_up_catalog_now(Cluster* cluster, proto::BackUpCatalogRequest /*request*/) {
  const node::Node& node = cluster->node;
  if (!node.object_store) co_return proto::Empty();
  if (node.catalog->get_header().catalog_id() == 0)
    co_return absl::UnavailableError("this controller has no copy of the catalog yet");
  // Each conflict means that another backup has succeeded.
  Status status;
  do {
    status = co_await run_blocking(node.blocking_executor, [&] { return write_backup(node); });
  } while (absl::IsAborted(status));
  CO_RETURN_IF_ERROR(status);
  co_return proto::Empty();
}

Task<> back_up_catalog(Cluster* cluster, const LeaderElection* election) {
  auto& gauge = metrics::get_gauge("baton_controller_is_catalog_backed_up",
                                   "1 if the leader's latest backup of the catalog succeeded");
  const node::Node& node = cluster->node;
  if (!node.object_store) {
    spdlog::warn("the catalog is not backed up, because this controller has no object_store settings");
    co_return;
  }
  catalog::Version saved_version;
  for (bool has_failed = false;; co_await sleep_for(kBackupInterval)) {
    const proto::CatalogSnapshot header = node.catalog->get_header();
    if (!election->is_leader() || header.catalog_id() == 0 || catalog::get_version(header) == saved_version)
      continue;
    const TimePoint start_time = Clock::now();
    const Status status = co_await run_blocking(node.blocking_executor, [&] { return write_backup(node); });
    if (absl::IsAborted(status)) continue;
    if (status.ok()) saved_version = catalog::get_version(header);
    if (!std::exchange(has_failed, !status.ok()) && !status.ok())
      spdlog::warn("cannot back up the catalog: {}", status);
    gauge.Set(status.ok() ? 1 : 0);
    if (status.ok())
      co_await sleep_for(std::min(kBackupDelayFactor * (Clock::now() - start_time), kMaxBackupDelay) -
                         kBackupInterval);
  }
}

}  // namespace baton::controller
