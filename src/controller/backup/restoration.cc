#include "controller/backup/restoration.h"

#include <absl/time/time.h>

#include "backup/jobs.h"
#include "backup/verification.h"
#include "backup/xid_ranges.h"
#include "catalog/extensions.h"
#include "catalog/timeline_records.h"
#include "common/cluster_time.h"
#include "common/crypto.h"
#include "common/lost_data.h"
#include "controller/backup/concurrency.h"
#include "controller/backup/restoration_checks.h"
#include "controller/operation/requests.h"
#include "controller/tenant/deletion_records.h"
#include "controller/tenant/tenant_options.h"
#include "protocol/agent.pb.h"
#include "protocol/manifest.pb.h"

namespace baton::controller {
namespace {

using backup::is_being_adopted;
using catalog::get_tenant_id;
using proto::RestoreObjectsRequest;
using proto::TenantRecord;

constexpr const char* kRestoredEndPrefix = "/baton/v1/restored_ends/";
constexpr size_t kConcurrentTimelineCount = 32;
constexpr Duration kStartTimeout = 30s;
constexpr int kMaxPinAttemptCount = 10;
/// Covers the end of a purge that has just begun.
constexpr Duration kPlanTimeout = 10s;
/// Until it is restored, a tenant's last history ends this far in the future, so that it never expires.
constexpr std::chrono::seconds kAdoptionPeriod = 100 * 365 * 24h;
/// A former one does so by this or by its retention, after which it would have expired anyway.
constexpr std::chrono::seconds kFormerAdoptionPeriod = 7 * 24h;

struct Adoption {
  proto::BackupEntry entry;
  /// With its passwords, and later with the history_end that this cluster stores.
  TenantRecord record;
  bool is_undeleted = false;
  /// An earlier call has restored a later timeline of the tenant, so the stored end must not change.
  bool is_continued = false;
  bool has_lost_passwords = false;
  Status status;
  /// The backup lacks some WAL, which does not stop the restoration.
  Status wal_error;
};

/// Returns the timelines of the records that pass `predicate`, and those that they have replaced.
std::set<uint64_t> list_timelines_if(backup::Records records, bool (*predicate)(const TenantRecord&)) {
  std::erase_if(records, [&](const auto& entry) { return !predicate(entry.second); });
  return backup::list_known_timelines(records);
}

/// Returns the last timelines of the active tenants, and of the deleted ones with one of `names`. Of several
/// with one name, it selects the one that had the name last.
std::set<uint64_t> select_undeleted_timelines(const proto::BackupIndex& index, const backup::WalTails& tails,
                                              const std::vector<std::string>& names) {
  const auto last_records = backup::find_last_records(backup::list_records(index));
  std::multimap<int64_t, const TenantRecord*> records;
  for (const proto::BackupEntry& entry : index.entries()) {
    const TenantRecord& record = entry.record();
    const auto last = last_records.find(get_tenant_id(record));
    if (last == last_records.end() || last->second.timeline() != record.timeline()) continue;
    const auto tail = tails.find(record.timeline());
    if (!record.has_history_end())
      records.emplace(tail == tails.end() ? entry.copy().time_us() : tail->second.end.time_us(), &record);
    if (record.state() == TenantRecord::DELETING && std::ranges::count(names, record.name()) > 0)
      records.emplace(record.history_end().time_us(), &record);
  }
  std::map<std::string, uint64_t> timelines_by_name;
  for (const auto& [time_us, record] : records) timelines_by_name[record->name()] = record->timeline();
  std::set<uint64_t> timelines;
  for (const auto& [name, timeline] : timelines_by_name) timelines.insert(timeline);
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
  if (adoption.record.has_history_end()) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "the copy of the deleted tenant {0:?} may lack its last commits. Run `baton backup create "
        "--tenant {0}` at the first site until it succeeds, or pass --accept-data-loss",
        name);
  }
  return make_error(
      StatusCode::kFailedPrecondition,
      "tenant {:?} may still accept writes at the first site, and have later commits there. Delete it there "
      "and update the backup, or make sure that the site is stopped and pass --accept-data-loss",
      name);
}

/// Returns whether the part is complete.
Task<StatusOr<bool>> advance_part(Cluster* cluster, RestoreObjectsRequest request) {
  // A hash spreads the requests over the page servers.
  const std::vector<catalog::NodePtr> nodes = cluster->node.catalog->list_nodes(kPageServer);
  TenantRecord placement;
  if (const uint64_t hash = request.entry().record().timeline() + request.shard_index(); !nodes.empty())
    placement.add_shards()->add_pageservers(nodes[hash % nodes.size()]->node().id());
  CO_ASSIGN_OR_RETURN(const auto progress, co_await cluster->call_any_pageserver<proto::RestorationProgress>(
                                               placement, request, kCopyRequestTimeout));
  co_return progress.is_complete();
}

Task<Status> restore_part(Cluster* cluster, RestoreObjectsRequest request) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const bool is_complete, co_await advance_part(cluster, request));
    if (is_complete) co_return OkStatus();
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
    CO_RETURN_IF_ERROR(co_await retry_until(Clock::now() + kPlanTimeout, [this]() -> Task<Status> {
      Status status = absl::AbortedError("");
      for (int attempt = 0; attempt < kMaxPinAttemptCount && absl::IsAborted(status); ++attempt)
        status = co_await plan_and_pin();
      co_return status;
    }));
    co_await run_step(&Restoration::check_wal);
    co_await run_step(&Restoration::store_history);
    // A former timeline without a record would count as expired once its tenant exists.
    std::map<TenantId, Status> statuses;
    for (const Adoption& adoption : adoptions_)
      statuses[get_tenant_id(adoption.record)].Update(adoption.status);
    for (Adoption& adoption : adoptions_) adoption.status.Update(statuses[get_tenant_id(adoption.record)]);
    // A family's members must all be in the bucket before one of them can expire and delete layers.
    co_await run_step(&Restoration::restore_metadata);
    co_await run_step(&Restoration::undelete_tenant);
    co_await run_step(&Restoration::store_restored_end);
    for (const Adoption& adoption : adoptions_) {
      if (adoption.is_continued && adoption.status.ok()) continue;
      auto& entry = *report_.add_entries() =
          backup::describe_copy(adoption.record, adoption.entry.copy(), adoption.status);
      if (adoption.is_undeleted) entry.set_state("active");
      entry.set_has_lost_passwords(adoption.has_lost_passwords && is_last_timeline(adoption.record));
      entry.set_wal_error(std::string(adoption.wal_error.message()));
    }
    CO_RETURN_IF_ERROR(co_await start_retentions());
    co_return report_;
  }

 private:
  /// Skips the adoptions that have failed.
  Task<> run_step(Task<Status> (Restoration::*step)(Adoption*)) {
    co_await run_for_each(adoptions_.size(), kConcurrentTimelineCount, [&](size_t index) -> Task<Status> {
      Adoption& adoption = adoptions_[index];
      if (adoption.status.ok()) adoption.status = co_await (this->*step)(&adoption);
      co_return OkStatus();
    });
  }

  /// Changes nothing unless every selected tenant can be restored.
  Task<Status> plan_and_pin() {
    const std::vector<std::string> names(request_.tenant_names().begin(), request_.tenant_names().end());
    CO_ASSIGN_OR_RETURN(index_,
                        co_await call_bucket([&] { return backup::read_selected_entries(bucket_, names); }));
    CO_RETURN_IF_ERROR(co_await cluster_.refresh_catalog());
    CO_ASSIGN_OR_RETURN(const auto catalog,
                        co_await cluster_.call_etcd(&catalog::read_catalog_with_deletions));
    own_records_ = backup::list_histories(catalog);
    last_records_ = backup::find_last_records(backup::list_records(index_));
    const std::set<uint64_t> present_timelines =
        list_timelines_if(own_records_, [](const TenantRecord& record) { return !is_being_adopted(record); });
    // Only the comparison with the cluster, and that of a deleted tenant with a namesake, needs a tail yet.
    proto::BackupIndex compared;
    for (const proto::BackupEntry& entry : index_.entries()) {
      if (!names.empty() || present_timelines.contains(entry.record().timeline()))
        *compared.add_entries() = entry;
    }
    backup::WalTails tails;
    if (!compared.entries().empty()) {
      CO_ASSIGN_OR_RETURN(tails,
                          co_await call_bucket([&] { return backup::read_wal_tails(bucket_, compared); }));
    }
    const std::set<uint64_t> undeleted_timelines = select_undeleted_timelines(index_, tails, names);
    CO_RETURN_IF_ERROR(plan_adoptions(present_timelines, undeleted_timelines));
    std::erase_if(tails, [&](const auto& entry) { return !present_timelines.contains(entry.first); });
    CO_RETURN_IF_ERROR(check_no_later_commits(index_, tails, own_records_));
    CO_RETURN_IF_ERROR(check_lineages(backup::list_records(index_), own_records_, undeleted_timelines));
    proto::BackupIndex pinned;
    for (const Adoption& adoption : adoptions_) *pinned.add_entries() = adoption.entry;
    if (adoptions_.empty()) co_return OkStatus();
    CO_RETURN_IF_ERROR(check_purges_have_ended(backup::list_records(pinned), catalog));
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

  Status plan_adoptions(const std::set<uint64_t>& present_timelines,
                        const std::set<uint64_t>& undeleted_timelines) {
    const std::set<uint64_t> active_timelines =
        list_timelines_if(own_records_, [](const TenantRecord& record) { return !record.has_history_end(); });
    const std::string& passphrase = request_.bucket().passphrase();
    const bool is_passphrase_known = std::ranges::any_of(
        index_.entries(), [&](const auto& entry) { return backup::decrypt_record(entry, passphrase).ok(); });
    adoptions_.clear();
    report_.Clear();
    for (const proto::BackupEntry& entry : index_.entries()) {
      const uint64_t timeline = entry.record().timeline();
      const bool is_present = present_timelines.contains(timeline);
      if (is_present) {
        const Status status = undeleted_timelines.contains(timeline)
                                  ? check_is_active(entry.record(), active_timelines)
                                  : OkStatus();
        (*report_.add_entries() = backup::describe_copy(entry.record(), {}, status)).set_state("present");
        if (!own_records_.contains(timeline) || !is_being_adopted(own_records_.at(timeline))) continue;
      }
      const StatusOr<TenantRecord> record = backup::decrypt_record(entry, passphrase);
      Adoption& adoption =
          adoptions_.emplace_back(entry, record.value_or(entry.record()),
                                  !is_present && undeleted_timelines.contains(timeline), is_present);
      if (!record.ok() && !request_.replaces_passwords()) {
        // The first site cannot encrypt the passwords of a tenant again once it has purged it.
        if (!is_passphrase_known || adoption.is_undeleted) return record.status();
        adoption.has_lost_passwords = true;
      }
      if (!record.ok() || request_.replaces_passwords()) generate_passwords(adoption.record);
      RETURN_IF_ERROR(check_adoption(cluster_, request_, adoption));
    }
    return OkStatus();
  }

  [[nodiscard]] bool is_last_timeline(const TenantRecord& record) const {
    const auto last = last_records_.find(get_tenant_id(record));
    return last != last_records_.end() && last->second.timeline() == record.timeline();
  }

  /// A timeline whose manifest is unreadable cannot join a family, so it counts as one of its own.
  Task<uint64_t> read_family(const Adoption* adoption) {
    const auto& keys = adoption->entry.copy().manifest_keys();
    proto::Manifest manifest;
    const bool is_read =
        !keys.empty() &&
        (co_await call_bucket([&] { return backup::read_message(*bucket_.root, keys[0], manifest); })).ok();
    co_return is_read ? manifest.family() : adoption->record.timeline();
  }

  Task<Status> check_wal(Adoption* adoption) {
    const Status status = co_await call_bucket([&] {
      return backup::check_wal_is_complete(bucket_, adoption->entry, tails_.at(adoption->record.timeline()));
    });
    if (!absl::IsDataLoss(status)) co_return status;
    adoption->wal_error = status;
    co_return OkStatus();
  }

  /// The record precedes the objects, because the tombstone of an earlier restoration would delete them.
  Task<Status> store_history(Adoption* adoption) {
    TenantRecord& record = adoption->record;
    const backup::WalTail& tail = tails_.at(record.timeline());
    proto::TimelineCopy& copy = *adoption->entry.mutable_copy();
    copy.set_end_lsn(tail.end.lsn());
    copy.set_time_us(tail.end.time_us());
    if (!record.has_history_end()) record.set_state(TenantRecord::DELETING);
    // A final copy does not prove that the tenant stayed deleted.
    const bool may_lack_commits =
        !copy.is_final() || (request_.accepts_data_loss() && is_last_timeline(record));
    if (may_lack_commits) {
      (*record.mutable_settings())[kDataLostAfterParameter] =
          absl::FormatTime(absl::RFC3339_sec, absl::FromUnixMicros(copy.time_us()), absl::UTCTimeZone());
    }
    proto::HistoryEnd& end = *record.mutable_history_end() =
        adoption->is_continued ? own_records_.at(record.timeline()).history_end()
                               : backup::get_restored_end(adoption->entry, tail);
    const std::chrono::microseconds period =
        is_last_timeline(record) ? kAdoptionPeriod
                                 : std::clamp(std::chrono::seconds(record.retention_seconds()),
                                              kFormerAdoptionPeriod, kAdoptionPeriod);
    end.set_time_us(get_cluster_time_us() + period.count());
    if (may_lack_commits && !adoption->is_continued) {
      CO_ASSIGN_OR_RETURN(const uint64_t range, co_await call_bucket([&] {
                            return backup::claim_xid_range(bucket_, get_tenant_id(record));
                          }));
      end.set_lost_xid_range_count(kLostXidCycleCount * kXidRangesPerCycle + range);
    }
    end.set_family(co_await read_family(adoption));
    if (is_last_timeline(record))
      (*record.mutable_restored_end_lsns())[record.timeline()] = backup::get_min_end_lsn(end);
    record.clear_retained_until_us();
    if (adoption->is_undeleted) record.clear_purge_at_us();
    const auto result =
        co_await modify_deletion(&cluster_, record, [&](std::optional<proto::Deletion>& current) {
          if (current ? !is_being_adopted(current->tenant()) : adoption->is_continued)
            return absl::UnavailableError("another request has restored or purged this timeline");
          current = make_deletion(record);
          current->set_state(proto::TIMELINE_ARCHIVED);
          return OkStatus();
        });
    co_return result.status();
  }

  Task<Status> restore_metadata(Adoption* adoption) {
    const uint64_t timeline = adoption->record.timeline();
    CO_RETURN_IF_ERROR(co_await wait_for_sweeps(&cluster_, TimelineId(timeline)));
    CO_RETURN_IF_ERROR(co_await call_bucket([&] {
      // A page server copies the tail of a final copy.
      if (const std::string& key = adoption->record.history_end().tail_key();
          !key.empty() && !adoption->entry.copy().is_final()) {
        ASSIGN_OR_RETURN(const object_store::Object object, bucket_.objects->get(key));
        RETURN_IF_ERROR(cluster_.node.object_store->put(key, object.content));
      }
      return backup::upload_wal_parts(cluster_.node.object_store, TimelineId(timeline),
                                      std::exchange(tails_.at(timeline).parts, {}));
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
    request.set_deleted_tenant_id(get_tenant_id(adoption->record).value);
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

  Task<Status> store_restored_end(Adoption* adoption) {
    if (!is_last_timeline(adoption->record)) co_return OkStatus();
    proto::RestoredEnd end;
    end.set_timeline(adoption->record.timeline());
    end.set_lsn(backup::get_min_end_lsn(adoption->record.history_end()));
    co_return co_await cluster_.call_etcd([&](catalog::EtcdClient& etcd) {
      return etcd.put(kRestoredEndPrefix + to_string(TimelineId(end.timeline())), encode_stored_message(end))
          .status();
    });
  }

  /// Ends the adoption of each timeline that is restored, once its tenant's last one is.
  Task<Status> start_retentions() {
    backup::Records records = backup::list_records(index_);
    // What an earlier call has stored and the backup has dropped since has expired.
    for (const auto& [timeline, record] : own_records_) {
      const auto last = last_records_.find(get_tenant_id(record));
      if (is_being_adopted(record) && last != last_records_.end() &&
          backup::includes_timeline(last->second, timeline) && records.emplace(timeline, record).second)
        records.at(timeline).mutable_history_end()->clear_time_us();
    }
    std::set<TenantId> failed_ids;
    for (const Adoption& adoption : adoptions_) {
      if (adoption.status.ok()) continue;
      records.erase(adoption.record.timeline());
      if (is_last_timeline(adoption.record)) failed_ids.insert(get_tenant_id(adoption.record));
    }
    std::vector<TenantRecord> restored;
    for (const auto& [timeline, record] : records) {
      if (!failed_ids.contains(get_tenant_id(record))) restored.push_back(record);
    }
    for (const Status& result :
         co_await run_for_each(restored.size(), kConcurrentTimelineCount,
                               [&](size_t index) { return start_retention(restored[index]); }))
      CO_RETURN_IF_ERROR(result);
    co_return OkStatus();
  }

  /// `record` is that of the backup.
  Task<Status> start_retention(TenantRecord record) {
    const auto result =
        co_await modify_deletion(&cluster_, record, [&](std::optional<proto::Deletion>& current) {
          if (!current || !is_being_adopted(current->tenant())) return absl::AlreadyExistsError("");
          current->mutable_tenant()->mutable_history_end()->set_time_us(
              record.has_history_end() ? std::min(record.history_end().time_us(), get_cluster_time_us())
                                       : get_cluster_time_us());
          return OkStatus();
        });
    co_return absl::IsAlreadyExists(result.status()) ? OkStatus() : result.status();
  }

  Cluster& cluster_;
  const proto::RestoreBackupRequest request_;
  const backup::Bucket bucket_ = backup::open_bucket(request_.bucket());
  proto::BackupJob job_;
  proto::BackupIndex index_;
  /// Of index_.
  std::map<TenantId, TenantRecord> last_records_;
  /// The cluster's histories at the time of the plan.
  backup::Records own_records_;
  std::vector<Adoption> adoptions_;
  backup::WalTails tails_;
  proto::BackupReport report_;
};

Task<Status> copy_pinned_objects(Cluster* cluster, proto::BackupJob job) {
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
  co_return OkStatus();
}

}  // namespace

Task<StatusOr<proto::BackupReport>> restore_backup(Cluster* cluster, proto::RestoreBackupRequest request) {
  Restoration restoration(*cluster, std::move(request));
  co_return co_await restoration.run();
}

Task<StatusOr<backup::RestoredLsns>> read_restored_lsns(Cluster* cluster) {
  CO_ASSIGN_OR_RETURN(const catalog::KeyRange range,
                      co_await cluster->call_etcd(
                          [](catalog::EtcdClient& etcd) { return etcd.get_prefix(kRestoredEndPrefix); }));
  backup::RestoredLsns lsns;
  for (const catalog::KeyValue& stored : range.entries) {
    proto::RestoredEnd end;
    CO_RETURN_IF_ERROR(add_context(decode_stored_message(stored.value, end), stored.key));
    lsns[end.timeline()] = end.lsn();
  }
  co_return lsns;
}

Task<Status> finish_restoration(Cluster* cluster, proto::BackupJob job) {
  if (!job.is_copied()) CO_RETURN_IF_ERROR(co_await copy_pinned_objects(cluster, job));
  job.set_is_copied(true);
  // The job goes last, because only it repeats a failed deletion of the pin.
  co_return co_await call_bucket([&] {
    const std::string job_key = backup::get_restoration_key(job);
    const std::string pin_key = backup::get_pin_key(job.id());
    RETURN_IF_ERROR(backup::store_job(*cluster->node.object_store, cluster->node.secret, job_key, job));
    const Status status = backup::open_bucket(job.bucket()).root->remove({pin_key});
    if (is_retryable(status))
      return add_context(status, fmt::format("cannot delete object {}{}", backup::kRootPrefix, pin_key));
    if (!status.ok())
      spdlog::warn("delete object {}{} of the second bucket: {}", backup::kRootPrefix, pin_key, status);
    return cluster->node.object_store->remove({job_key});
  });
}

Task<StatusOr<bool>> restore_old_wal(Cluster* cluster, uint64_t timeline) {
  CO_ASSIGN_OR_RETURN(const backup::Jobs jobs, co_await call_bucket([&] {
                        return backup::read_jobs(*cluster->node.object_store, cluster->node.secret);
                      }));
  for (const proto::BackupJob& job : jobs.restorations) {
    if (job.is_copied()) continue;
    CO_ASSIGN_OR_RETURN(const auto pinned, co_await call_bucket([&] {
                          return backup::read_index(backup::open_bucket(job.bucket()),
                                                    backup::get_pin_key(job.id()));
                        }));
    for (const proto::BackupEntry& entry : pinned.entries()) {
      if (entry.record().timeline() != timeline) continue;
      RestoreObjectsRequest request;
      *request.mutable_bucket() = job.bucket();
      *request.mutable_entry() = entry;
      request.set_part(RestoreObjectsRequest::OLD_WAL);
      CO_ASSIGN_OR_RETURN(const bool is_complete, co_await advance_part(cluster, request));
      if (!is_complete) co_return false;
    }
  }
  co_return true;
}

}  // namespace baton::controller
