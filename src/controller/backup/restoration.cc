#include "controller/backup/restoration.h"

#include <absl/time/time.h>

#include "backup/index.h"
#include "backup/jobs.h"
#include "backup/wal_batch.h"
#include "catalog/extensions.h"
#include "catalog/timeline_records.h"
#include "common/crypto.h"
#include "common/lost_data.h"
#include "controller/backup/concurrency.h"
#include "controller/operation/requests.h"
#include "controller/tenant/deletion_records.h"
#include "controller/tenant/tenant_options.h"
#include "log_client/wal_archive.h"
#include "protocol/agent.pb.h"

namespace baton::controller {
namespace {

using backup::is_being_adopted;
using proto::RestoreObjectsRequest;
using proto::TenantRecord;

constexpr size_t kConcurrentTimelineCount = 32;
constexpr size_t kWalObjectBytes = 16 * kMiB;
constexpr Duration kStartTimeout = 30s;
constexpr int kMaxPinAttemptCount = 10;
/// Until its tenant is undeleted, a history ends this far in the future, so that no retention can expire.
constexpr std::chrono::microseconds kAdoptionPeriod = 7 * 24h;

struct Adoption {
  proto::BackupEntry entry;
  /// With its passwords, and later with the history_end that this cluster stores.
  TenantRecord record;
  bool is_undeleted = false;
  Status status;
};

/// Returns the timelines that this cluster has finished restoring, or has had in another way.
std::set<uint64_t> list_present_timelines(const proto::CatalogSnapshot& catalog) {
  backup::Records records = backup::list_histories(catalog);
  std::erase_if(records, [](const auto& entry) { return is_being_adopted(entry.second); });
  return backup::list_known_timelines(records);
}

/// Returns the timelines of the active tenants, and those that they have replaced.
std::set<uint64_t> list_active_timelines(const proto::CatalogSnapshot& catalog) {
  backup::Records records = backup::list_histories(catalog);
  std::erase_if(records, [](const auto& entry) { return entry.second.has_history_end(); });
  return backup::list_known_timelines(records);
}

Status check_is_active(const TenantRecord& record, const std::set<uint64_t>& active_timelines) {
  if (active_timelines.contains(record.timeline())) return OkStatus();
  return make_error(
      StatusCode::kFailedPrecondition,
      "this cluster has deleted its earlier restoration. Run `baton tenant undelete {0}`, or "
      "`baton tenant delete {0} --purge`, which destroys every commit that it has made in this cluster",
      record.name());
}

/// Fails if the backup has commits of the `present` timelines that an earlier restoration did not get.
Status check_no_later_commits(const backup::Bucket& bucket, const proto::BackupIndex& present,
                              const backup::Records& records) {
  if (present.entries().empty()) return OkStatus();
  ASSIGN_OR_RETURN(const auto tails, backup::read_wal_tails(bucket, present));
  for (const proto::BackupEntry& entry : present.entries()) {
    const TenantRecord& record = entry.record();
    const uint64_t end_lsn = entry.copy().is_final() ? backup::get_min_end_lsn(record.history_end())
                                                     : tails.at(record.timeline()).end.lsn();
    if (end_lsn <= backup::find_restored_lsn(records, record.timeline())) continue;
    return make_error(
        StatusCode::kAlreadyExists,
        "the backup has tenant {0:?} up to {1}, and this cluster's earlier restoration of it may lack "
        "commits. To keep this cluster's tenant, select others with --tenant. To replace it, first run "
        "`baton tenant delete {0} --purge`, which destroys every commit that it has made in this cluster",
        record.name(), Lsn(end_lsn));
  }
  return OkStatus();
}

/// Returns the active tenants' timelines, and for each other of `names` that of its latest deleted tenant.
std::map<std::string, uint64_t> select_undeleted_timelines(const proto::BackupIndex& index,
                                                           const std::vector<std::string>& names) {
  std::multimap<int64_t, const TenantRecord*> records;
  for (const proto::BackupEntry& entry : index.entries()) {
    const TenantRecord& record = entry.record();
    if (!record.has_history_end()) records.emplace(INT64_MAX / 2 + record.created_at_us(), &record);
    if (record.state() == TenantRecord::DELETING && std::ranges::count(names, record.name()) > 0)
      records.emplace(record.history_end().time_us(), &record);
  }
  std::map<std::string, uint64_t> timelines;
  for (const auto& [rank, record] : records) timelines[record->name()] = record->timeline();
  return timelines;
}

Status check_adoption(const Cluster& cluster, const proto::RestoreBackupRequest& request,
                      const Adoption& adoption) {
  if (!adoption.is_undeleted) return OkStatus();
  const std::string& name = adoption.record.name();
  if (const catalog::TenantPtr tenant = cluster.node.catalog->find_tenant(name);
      tenant && tenant->state() == TenantRecord::ACTIVE) {
    return make_error(
        StatusCode::kAlreadyExists,
        "the cluster has another tenant {:?} than the backup: delete it, or select others with --tenant",
        name);
  }
  if (adoption.entry.copy().is_final() || request.accepts_data_loss()) return OkStatus();
  return make_error(
      StatusCode::kFailedPrecondition,
      "tenant {:?} may still accept writes at the first site, and have later commits there. Delete it there "
      "and update the backup, or make sure that the site is stopped and pass --accept-data-loss",
      name);
}

Task<Status> restore_part(Cluster* cluster, RestoreObjectsRequest request) {
  // A hash spreads the requests over the page servers.
  const std::vector<catalog::NodePtr> nodes = cluster->node.catalog->list_nodes(kPageServer);
  TenantRecord placement;
  if (const uint64_t hash = request.entry().record().timeline() + request.shard_index(); !nodes.empty())
    placement.add_shards()->add_pageservers(nodes[hash % nodes.size()]->node().id());
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto progress,
                        co_await cluster->call_any_pageserver<proto::RestorationProgress>(
                            placement, request, kCopyRequestTimeout));
    if (progress.is_complete()) co_return OkStatus();
  }
}

class Restoration {
 public:
  Restoration(Cluster& cluster, proto::RestoreBackupRequest request)
      : cluster_(cluster), request_(std::move(request)) {
    job_.set_id(generate_random_id());
    *job_.mutable_bucket() = request_.bucket();
  }

  Task<StatusOr<proto::BackupReport>> run() {
    Status status = absl::AbortedError("");
    for (int attempt = 0; attempt < kMaxPinAttemptCount && absl::IsAborted(status); ++attempt)
      status = co_await plan_and_pin();
    CO_RETURN_IF_ERROR(status);
    // A family's members must all be in the bucket before one of them can expire and delete layers.
    for (const auto step :
         {&Restoration::store_history, &Restoration::restore_metadata, &Restoration::undelete_tenant}) {
      co_await run_for_each(adoptions_.size(), kConcurrentTimelineCount, [&](size_t index) -> Task<Status> {
        Adoption& adoption = adoptions_[index];
        if (adoption.status.ok()) adoption.status = co_await (this->*step)(&adoption);
        co_return OkStatus();
      });
    }
    std::set<TenantId> failed_ids;
    for (const Adoption& adoption : adoptions_) {
      if (!adoption.status.ok()) failed_ids.insert(catalog::get_tenant_id(adoption.record));
      auto& entry = *report_.add_entries() =
          backup::describe_copy(adoption.record, adoption.entry.copy(), adoption.status);
      if (adoption.is_undeleted) entry.set_state("active");
    }
    for (const Status& result : co_await run_for_each(
             index_.entries_size(), kConcurrentTimelineCount, [&](size_t index) -> Task<Status> {
               const TenantRecord& record = index_.entries(static_cast<int>(index)).record();
               co_return failed_ids.contains(catalog::get_tenant_id(record))
                   ? OkStatus()
                   : co_await start_retention(record);
             }))
      CO_RETURN_IF_ERROR(result);
    co_return report_;
  }

 private:
  /// Changes nothing unless every selected tenant can be restored.
  Task<Status> plan_and_pin() {
    const std::vector<std::string> names(request_.tenant_names().begin(), request_.tenant_names().end());
    CO_ASSIGN_OR_RETURN(index_,
                        co_await call_bucket([&] { return backup::read_selected_entries(bucket_, names); }));
    CO_RETURN_IF_ERROR(co_await cluster_.refresh_catalog());
    CO_ASSIGN_OR_RETURN(const auto catalog,
                        co_await cluster_.call_etcd(&catalog::read_catalog_with_deletions));
    const std::set<uint64_t> present_timelines = list_present_timelines(catalog);
    const std::set<uint64_t> active_timelines = list_active_timelines(catalog);
    auto undeleted_timelines = select_undeleted_timelines(index_, names);
    adoptions_.clear();
    report_.Clear();
    proto::BackupIndex pinned;
    proto::BackupIndex present;
    for (const proto::BackupEntry& entry : index_.entries()) {
      if (present_timelines.contains(entry.record().timeline())) {
        const Status status = undeleted_timelines[entry.record().name()] == entry.record().timeline()
                                  ? check_is_active(entry.record(), active_timelines)
                                  : OkStatus();
        (*report_.add_entries() = backup::describe_copy(entry.record(), {}, status)).set_state("present");
        *present.add_entries() = entry;
        continue;
      }
      const StatusOr<TenantRecord> record = backup::decrypt_record(entry, request_.bucket().passphrase());
      if (!request_.replaces_passwords()) CO_RETURN_IF_ERROR(record.status());
      Adoption& adoption =
          adoptions_.emplace_back(entry, record.value_or(entry.record()),
                                  undeleted_timelines[entry.record().name()] == entry.record().timeline());
      if (request_.replaces_passwords()) generate_passwords(adoption.record);
      CO_RETURN_IF_ERROR(check_adoption(cluster_, request_, adoption));
      *pinned.add_entries() = entry;
    }
    CO_RETURN_IF_ERROR(co_await call_bucket(
        [&] { return check_no_later_commits(bucket_, present, backup::list_histories(catalog)); }));
    if (adoptions_.empty()) co_return OkStatus();
    co_return co_await call_bucket([&] {
      Status status = backup::pin_entries(bucket_, job_.id(), pinned);
      if (status.ok())
        status = backup::store_job(*cluster_.node.object_store, cluster_.node.secret,
                                   backup::get_restoration_key(job_), job_);
      if (!status.ok()) bucket_.root->remove({backup::get_pin_key(job_.id())}).IgnoreError();
      RETURN_IF_ERROR(status);
      ASSIGN_OR_RETURN(tails_, backup::read_wal_tails(bucket_, pinned));
      return OkStatus();
    });
  }

  /// The record precedes the objects, because the tombstone of an earlier restoration would delete them.
  Task<Status> store_history(Adoption* adoption) {
    TenantRecord& record = adoption->record;
    proto::TimelineCopy& copy = *adoption->entry.mutable_copy();
    copy.set_end_lsn(tails_.at(record.timeline()).end.lsn());
    copy.set_time_us(tails_.at(record.timeline()).end.time_us());
    if (!record.has_history_end()) record.set_state(TenantRecord::DELETING);
    if (!copy.is_final()) {
      record.clear_history_end();
      record.mutable_history_end()->set_lsn(copy.end_lsn());
      (*record.mutable_settings())[kDataLostAfterParameter] =
          absl::FormatTime(absl::RFC3339_sec, absl::FromUnixMicros(copy.time_us()), absl::UTCTimeZone());
    }
    record.mutable_history_end()->set_time_us(get_unix_time_us() + kAdoptionPeriod.count());
    record.mutable_history_end()->clear_is_log_cold();
    if (adoption->is_undeleted) record.clear_purge_at_us();
    const auto result =
        co_await modify_deletion(&cluster_, record, [&](std::optional<proto::Deletion>& current) {
          if (current && !is_being_adopted(current->tenant()))
            return absl::UnavailableError(
                "the cluster is still deleting an earlier restoration of this timeline");
          current = make_deletion(record);
          current->set_state(proto::TIMELINE_ARCHIVED);
          return OkStatus();
        });
    co_return result.status();
  }

  Task<Status> restore_metadata(Adoption* adoption) {
    const uint64_t timeline = adoption->record.timeline();
    CO_RETURN_IF_ERROR(co_await call_bucket([&] {
      const log_client::WalArchive archive(cluster_.node.object_store, TimelineId(timeline));
      for (const auto& [lsn, wal] : std::exchange(tails_.at(timeline).parts, {})) {
        for (size_t offset = 0; offset < wal.size(); offset += kWalObjectBytes)
          RETURN_IF_ERROR(
              archive.upload(lsn + offset, std::string_view(wal).substr(offset, kWalObjectBytes)));
      }
      return OkStatus();
    }));
    RestoreObjectsRequest request;
    *request.mutable_bucket() = request_.bucket();
    *request.mutable_entry() = adoption->entry;
    co_return co_await restore_part(&cluster_, request);
  }

  Task<Status> undelete_tenant(Adoption* adoption) {
    if (!adoption->is_undeleted) co_return OkStatus();
    proto::CreateTenantRequest request;
    request.set_name(adoption->record.name());
    request.set_is_undeletion(true);
    request.set_deleted_tenant_id(catalog::get_tenant_id(adoption->record).value);
    request.set_restored_timeline(adoption->record.timeline());
    CO_ASSIGN_OR_RETURN(const TenantRecord tenant, co_await create_tenant(&cluster_, request));
    if (!catalog::preloads_library(tenant, "pg_cron")) co_return OkStatus();
    // Scheduled jobs must not wait for the first client.
    proto::StartPrimaryRequest start_request;
    start_request.set_timeline(tenant.timeline());
    start_request.set_reason("a restored tenant may have scheduled jobs");
    Status status;
    for (const std::string& agent_id : tenant.agents()) {
      status = (co_await cluster_.call_node<proto::Writer>(agent_id, start_request, kStartTimeout)).status();
      if (status.ok()) break;
    }
    co_return add_context(status, "the tenant is restored, but runs no scheduled job until it starts");
  }

  /// `record` is that of the backup.
  Task<Status> start_retention(TenantRecord record) {
    const auto result =
        co_await modify_deletion(&cluster_, record, [&](std::optional<proto::Deletion>& current) {
          if (!current || !is_being_adopted(current->tenant())) return absl::AlreadyExistsError("");
          current->mutable_tenant()->mutable_history_end()->set_time_us(
              record.has_history_end() ? std::min(record.history_end().time_us(), get_unix_time_us())
                                       : get_unix_time_us());
          return OkStatus();
        });
    co_return absl::IsAlreadyExists(result.status()) ? OkStatus() : result.status();
  }

  Cluster& cluster_;
  const proto::RestoreBackupRequest request_;
  const backup::Bucket bucket_ = backup::open_bucket(request_.bucket());
  proto::BackupJob job_;
  proto::BackupIndex index_;
  std::vector<Adoption> adoptions_;
  std::map<uint64_t, backup::WalTail> tails_;
  proto::BackupReport report_;
};

}  // namespace

Task<StatusOr<proto::BackupReport>> restore_backup(Cluster* cluster, proto::RestoreBackupRequest request) {
  Restoration restoration(*cluster, std::move(request));
  co_return co_await restoration.run();
}

Task<Status> finish_restoration(Cluster* cluster, proto::BackupJob job) {
  const backup::Bucket bucket = backup::open_bucket(job.bucket());
  const std::string pin_key = backup::get_pin_key(job.id());
  CO_ASSIGN_OR_RETURN(const auto pinned,
                      co_await call_bucket([&] { return backup::read_index(bucket, pin_key); }));
  std::vector<RestoreObjectsRequest> requests;
  for (const proto::BackupEntry& entry : pinned.entries()) {
    for (int index = 0; index <= entry.copy().manifest_keys_size(); ++index) {
      RestoreObjectsRequest& request = requests.emplace_back();
      *request.mutable_bucket() = job.bucket();
      *request.mutable_entry() = entry;
      request.set_part(index < entry.copy().manifest_keys_size() ? RestoreObjectsRequest::LAYERS
                                                                 : RestoreObjectsRequest::OLD_WAL);
      request.set_shard_index(index);
    }
  }
  const std::vector<Status> results =
      co_await run_for_each(requests.size(), kConcurrentTimelineCount,
                            [&](size_t index) { return restore_part(cluster, requests[index]); });
  for (const Status& status : results) {
    if (!absl::IsDataLoss(status) && !absl::IsNotFound(status)) CO_RETURN_IF_ERROR(status);
  }
  CO_ASSIGN_OR_RETURN(const auto catalog, co_await cluster->call_etcd(&catalog::read_catalog_with_deletions));
  const std::set<uint64_t> required_timelines = backup::list_known_timelines(backup::list_histories(catalog));
  for (size_t index = 0; index < results.size(); ++index) {
    const TenantRecord& record = requests[index].entry().record();
    if (results[index].ok() || !required_timelines.contains(record.timeline())) continue;
    co_return make_error(StatusCode::kDataLoss,
                         "the backup of tenant {} is damaged: {}. The restoration ends once you repair the "
                         "object or purge the tenant",
                         record.name(), results[index]);
  }
  co_return co_await call_bucket([&] {
    RETURN_IF_ERROR(cluster->node.object_store->remove({backup::get_restoration_key(job)}));
    return add_context(bucket.root->remove({pin_key}),
                       fmt::format("delete object {}{}", backup::kRootPrefix, pin_key));
  });
}

}  // namespace baton::controller
