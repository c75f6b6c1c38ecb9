#include "controller/recovery/catalog_backup.h"

#include <google/protobuf/util/message_differencer.h>

#include "common/crypto.h"
#include "runtime/metrics.h"

namespace baton::controller {
namespace {

constexpr const char* kBackupKey = "catalog.backup";
constexpr std::string_view kFormatHeader = "baton catalog backup 1\n";
constexpr Duration kBackupInterval = 1s;

/// The records contain passwords, which the bucket's other readers must not learn.
std::string get_encryption_secret(const rpc::ClusterSecret& secret) {
  return secret.derive_secret("catalog backup");
}

StatusOr<CatalogBackup> read_backup(const node::Node& node) {
  if (!node.object_store) return absl::NotFoundError("this controller has no object_store settings");
  ASSIGN_OR_RETURN(const object_store::Object object, node.object_store->get(kBackupKey));
  CatalogBackup backup{.etag = object.etag};
  for (const rpc::ClusterSecret& secret : node.secret.list_accepted_secrets()) {
    if (!object.content.starts_with(kFormatHeader)) break;
    if (const auto content =
            decrypt_bytes(get_encryption_secret(secret), object.content.substr(kFormatHeader.size()))) {
      RETURN_IF_ERROR(decode_stored_message(*content, backup.snapshot));
      return backup;
    }
    backup.has_second_secret = true;
  }
  return make_error(StatusCode::kDataLoss,
                    "object {} is damaged, has an unknown format or belongs to a cluster with another secret",
                    kBackupKey);
}

Status store_backup(const node::Node& node, const proto::CatalogSnapshot& snapshot,
                    const std::optional<std::string>& expected_etag) {
  const std::string content = std::string(kFormatHeader) + encrypt_bytes(get_encryption_secret(node.secret),
                                                                         encode_stored_message(snapshot));
  const auto etag = node.object_store->put_conditionally(kBackupKey, content, expected_etag);
  if (absl::IsFailedPrecondition(etag.status()))
    return make_error(StatusCode::kAborted, "object {} was replaced concurrently", kBackupKey);
  return etag.status();
}

/// Returns whether etcd's history proves that `current` does not descend from `backup`, although its
/// tenant_revision is no lower: etcd was restored from an older copy, and a tenant was changed since.
StatusOr<bool> has_etcd_diverged(catalog::EtcdClient& etcd, const proto::CatalogSnapshot& current,
                                 const proto::CatalogSnapshot& backup) {
  if (current.restore_count() != backup.restore_count() || backup.tenant_revision() == 0 ||
      current.tenant_revision() < backup.tenant_revision())
    return false;
  // Controllers of release 0.1.0 change tenants without advancing tenant_revision, so either may match.
  for (const int64_t revision : {std::min(backup.revision(), current.revision()), backup.tenant_revision()}) {
    const StatusOr<catalog::KeyRange> range = etcd.get_prefix_at_revision(catalog::kCatalogPrefix, revision);
    if (absl::IsOutOfRange(range.status())) return false;
    RETURN_IF_ERROR(range.status());
    ASSIGN_OR_RETURN(const proto::CatalogSnapshot earlier, catalog::decode_catalog(*range));
    if (earlier.tenant_revision() == backup.tenant_revision() &&
        std::ranges::equal(earlier.tenants(), backup.tenants(),
                           google::protobuf::util::MessageDifferencer::Equals))
      return false;
  }
  return true;
}

Status write_backup(const node::Node& node) {
  // The comparisons require that etcd is read after the backup.
  StatusOr<CatalogBackup> stored = read_backup(node);
  ASSIGN_OR_RETURN(const proto::CatalogSnapshot snapshot, catalog::read_catalog_with_deletions(*node.etcd));
  if (absl::IsNotFound(stored.status())) return store_backup(node, snapshot, std::nullopt);
  RETURN_IF_ERROR(stored.status());
  proto::CatalogSnapshot& backup = stored->snapshot;
  if (backup.catalog_id() != snapshot.catalog_id())
    return make_error(StatusCode::kFailedPrecondition, "object {} holds another catalog", kBackupKey);
  ASSIGN_OR_RETURN(const bool has_diverged, has_etcd_diverged(*node.etcd, snapshot, backup));
  if (has_diverged) {
    // The backup then has a higher version than this etcd and the nodes' copies of it.
    backup.set_restore_count(backup.restore_count() + 1);
    RETURN_IF_ERROR(store_backup(node, backup, stored->etag));
  }
  RETURN_IF_ERROR(catalog::reject_older_catalog(*node.etcd, snapshot, backup, "the catalog's backup"));
  if (catalog::get_version(backup) < catalog::get_version(snapshot))
    return store_backup(node, snapshot, stored->etag);
  return stored->has_second_secret ? store_backup(node, backup, stored->etag) : OkStatus();
}

}  // namespace

Task<StatusOr<CatalogBackup>> read_catalog_backup(Cluster* cluster) {
  return run_blocking(cluster->node.blocking_executor, [cluster] { return read_backup(cluster->node); });
}

Task<> compare_etcd_with_backup(Cluster* cluster) {
  constexpr Duration kRetryDelay = 200ms;
  StatusOr<CatalogBackup> backup = co_await read_catalog_backup(cluster);
  for (; is_retryable(backup.status()); backup = co_await read_catalog_backup(cluster))
    co_await sleep_for(kRetryDelay);
  cluster->set_catalog_backup(backup.value_or(CatalogBackup()).snapshot);
  if (!backup.ok()) co_return;
  Status status = co_await cluster->refresh_catalog();
  for (; is_retryable(status); status = co_await cluster->refresh_catalog()) co_await sleep_for(kRetryDelay);
  if (!status.ok()) spdlog::error("cannot open the catalog: {}", status);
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
    const Status status = co_await run_blocking(node.blocking_executor, [&] { return write_backup(node); });
    if (absl::IsAborted(status)) continue;
    if (status.ok()) saved_version = catalog::get_version(header);
    if (!std::exchange(has_failed, !status.ok()) && !status.ok())
      spdlog::warn("cannot back up the catalog: {}", status);
    gauge.Set(status.ok() ? 1 : 0);
  }
}

}  // namespace baton::controller
