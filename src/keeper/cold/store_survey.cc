#include "keeper/cold/store_survey.h"

#include "catalog/lineage.h"
#include "common/crypto.h"
#include "log_client/wal_archive.h"
#include "node/catalog_backup_object.h"
#include "protocol/keeper_peer.pb.h"

namespace baton::keeper {
namespace {

constexpr Duration kLocalTimeout = 3s;
constexpr Duration kObjectStorageTimeout = 15s;
constexpr Duration kBackupCacheDuration = 10s;
constexpr uint64_t kComparedWalBytes = 64 * kKiB;

}  // namespace

Task<> StoreSurvey::request_reports(catalog::TenantPtr tenant, AwaitedNodes stores,
                                    log_client::StoreReports* reports) {
  proto::GetStoredEndsRequest request;
  request.set_timeline(tenant->timeline());
  request.set_shard_count(tenant->shards_size());
  std::vector<Task<Status>> calls;
  for (const std::string& store : stores) {
    if (store != kAwaitedObjectStorage && !reports->contains(store))
      calls.push_back(request_report(store, request, reports));
  }
  co_await await_all(std::move(calls));
  if (reports->contains(kAwaitedObjectStorage) || !(co_await read_catalog_backup()).ok()) co_return;

  std::vector<std::string> server_ids;
  for (const auto& [server_id, report] : *reports) server_ids.push_back(server_id);
  if (server_ids.empty()) {
    for (const catalog::NodePtr& server : node_.catalog->list_nodes("pageserver"))
      server_ids.push_back(server->node().id());
  }
  if (server_ids.empty()) co_return;
  request.set_reads_object_storage(true);
  (co_await request_report(server_ids[generate_random_id() % server_ids.size()], request, reports))
      .IgnoreError();
}

bool StoreSurvey::is_record_outdated(const proto::TenantRecord& tenant) const {
  const auto stored = backup_tenants_.find(tenant.timeline());
  const auto has_same_servers = [](const proto::ShardPlacement& left, const proto::ShardPlacement& right) {
    return std::ranges::is_permutation(left.pageservers(), right.pageservers());
  };
  if (stored != backup_tenants_.end() && stored->second->state() == tenant.state() &&
      std::ranges::equal(stored->second->shards(), tenant.shards(), has_same_servers))
    return false;
  const proto::CatalogSnapshot header = node_.catalog->get_header();
  return header.catalog_id() == backup_.catalog_id() && !catalog::descends_from(header, backup_);
}

Task<StatusOr<bool>> StoreSurvey::differs_from_archive(proto::LogState log) {
  const log_client::WalArchive archive(node_.object_store, TimelineId(log.timeline()));
  const uint64_t end_lsn = log.commit_lsn();
  // The keeper may have trimmed the WAL that it has uploaded.
  const uint64_t min_lsn = std::max(log.start_lsn(), log.uploaded_lsn() < end_lsn ? log.uploaded_lsn() : 0);
  for (uint64_t lsn = std::max(min_lsn, end_lsn - std::min(end_lsn, kComparedWalBytes)); lsn < end_lsn;) {
    const StatusOr<std::string> archived_wal =
        co_await run_blocking(node_.blocking_executor, [&] { return archive.read_from(Lsn(lsn)); });
    if (absl::IsNotFound(archived_wal.status()) || absl::IsDataLoss(archived_wal.status())) break;
    CO_RETURN_IF_ERROR(archived_wal.status());
    proto::FetchWalRequest request;
    request.set_timeline(log.timeline());
    request.set_start_lsn(lsn);
    request.set_max_bytes(kMiB);
    const auto response = co_await node_.client->call_with_payload<proto::FetchWalReply>(
        node_.record.node().address(), request, kLocalTimeout);
    if (absl::IsOutOfRange(response.status())) break;
    CO_RETURN_IF_ERROR(response.status());
    const size_t size_bytes = std::min({archived_wal->size(), response->payload.size(), end_lsn - lsn});
    if (std::string_view(response->payload).substr(0, size_bytes) != archived_wal->substr(0, size_bytes))
      co_return true;
    lsn += size_bytes;
  }
  co_return false;
}

Task<Status> StoreSurvey::request_report(std::string server_id, proto::GetStoredEndsRequest request,
                                         log_client::StoreReports* reports) {
  const catalog::NodePtr server = node_.catalog->find_node(server_id);
  const std::pair key(server_id, request.reads_object_storage());
  const auto silent_server = silent_servers_.find(key);
  if (!server || (silent_server != silent_servers_.end() && std::exchange(silent_server->second, true)))
    co_return make_error(StatusCode::kUnavailable, "{} does not answer", server_id);
  request.set_recipient_id(server_id);
  auto report = co_await node_.client->call<proto::StoredEnds>(
      server->node().address(), request,
      request.reads_object_storage() ? kObjectStorageTimeout : kLocalTimeout);
  silent_servers_.erase(key);
  if (absl::IsDeadlineExceeded(report.status())) silent_servers_[key] = false;
  if (report.ok()) (*reports)[request.reads_object_storage() ? kAwaitedObjectStorage : server_id] = *report;
  co_return report.status();
}

Task<Status> StoreSurvey::read_catalog_backup() {
  if (Clock::now() < backup_expiry_time_) co_return OkStatus();
  if (std::exchange(is_reading_backup_, true)) {
    if (backup_status_.ok()) co_await backup_read_.wait();
    co_return backup_status_;
  }
  auto backup = co_await run_blocking(node_.blocking_executor, [this] { return node::read_backup(node_); });
  if (absl::IsNotFound(backup.status())) backup = node::CatalogBackup();
  backup_status_ = backup.status();
  if (backup.ok()) {
    backup_ = std::move(backup->snapshot);
    backup_tenants_.clear();
    for (const proto::TenantRecord& tenant : backup_.tenants()) backup_tenants_[tenant.timeline()] = &tenant;
    backup_expiry_time_ = Clock::now() + kBackupCacheDuration;
  }
  is_reading_backup_ = false;
  backup_read_.notify_all();
  co_return backup_status_;
}

}  // namespace baton::keeper
