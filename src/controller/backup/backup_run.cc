#include "controller/backup/backup_run.h"

#include <google/protobuf/util/message_differencer.h>

#include "backup/garbage.h"
#include "catalog/timeline_records.h"
#include "controller/backup/concurrency.h"
#include "controller/tenant/retention.h"
#include "controller/tenant/tenant_flush.h"
#include "log_client/log_reader.h"

namespace baton::controller {
namespace {

using proto::TenantRecord;

constexpr Duration kCommitTimeout = 5s;
constexpr size_t kConcurrentTimelineCount = 32;
constexpr int kMaxErrorCount = 3;
/// NotFound means that a compaction, a split or a restore has deleted an object during the copy.
constexpr int kMaxMissingObjectCount = 20;

bool has_retention_ended(const TenantRecord& record) {
  return !assess_retention({make_deletion(record)}, {}, get_unix_time_us()).front().is_retained;
}

Task<Status> copy_with_retries(BackupRun* run, uint64_t timeline) {
  for (int error_count = 0; run->get_records().contains(timeline);) {
    const StatusOr<bool> is_complete = co_await run->copy_timeline(timeline);
    if (is_complete.value_or(false)) break;
    if (is_complete.ok()) continue;
    if (++error_count >= (absl::IsNotFound(is_complete.status()) ? kMaxMissingObjectCount : kMaxErrorCount))
      co_return is_complete.status();
    co_await sleep_for(200ms);
    CO_RETURN_IF_ERROR(co_await run->refresh_records());
  }
  co_return OkStatus();
}

}  // namespace

Task<StatusOr<std::shared_ptr<BackupRun>>> BackupRun::begin(Cluster* cluster, proto::BackupBucket settings,
                                                            std::vector<std::string> tenant_names) {
  const auto run = std::make_shared<BackupRun>(*cluster, std::move(settings), std::move(tenant_names));
  CO_RETURN_IF_ERROR(co_await run->refresh_records());
  const uint64_t catalog_id = cluster->node.catalog->get_header().catalog_id();
  CO_ASSIGN_OR_RETURN(run->writer_, co_await call_bucket([&] {
                        return backup::IndexWriter::open(run->bucket_, catalog_id, run->records_,
                                                         has_retention_ended);
                      }));
  run->adopt_committed_index();
  run->copies_ = run->committed_copies_;
  // The previous run may have added a tenant since the first read.
  CO_RETURN_IF_ERROR(co_await run->refresh_records());
  co_return run;
}

Task<Status> BackupRun::refresh_records() {
  CO_RETURN_IF_ERROR(co_await cluster_.confirm_catalog());
  CO_ASSIGN_OR_RETURN(const proto::CatalogSnapshot catalog,
                      co_await cluster_.call_etcd(&catalog::read_catalog_with_deletions));
  if (catalog::get_version(catalog) < catalog_version_) co_return OkStatus();
  backup::Records records = backup::list_histories(catalog);
  catalog_timelines_.clear();
  for (const auto& [timeline, record] : records) catalog_timelines_.insert(timeline);
  CO_RETURN_IF_ERROR(backup::select_tenants(tenant_names_, records));
  records_ = std::move(records);
  catalog_version_ = catalog::get_version(catalog);
  archived_timelines_.clear();
  for (const proto::Deletion& deletion : catalog.deletions()) {
    if (catalog::get_timeline_state(deletion) == proto::TIMELINE_ARCHIVED)
      archived_timelines_.insert(deletion.tenant().timeline());
  }
  std::erase_if(copies_, [&](const auto& entry) { return !records_.contains(entry.first); });
  std::erase_if(checked_timelines_, [&](uint64_t timeline) { return !records_.contains(timeline); });
  co_return OkStatus();
}

Task<StatusOr<bool>> BackupRun::copy_timeline(uint64_t timeline) {
  if (!records_.contains(timeline)) co_return true;
  const bool is_checked = checked_timelines_.erase(timeline) > 0;
  const auto start_time = running_copy_start_times_.insert(Clock::now());
  const StatusOr<bool> is_complete =
      co_await attempt_copy(records_.at(timeline), is_checked ? copies_.at(timeline) : proto::TimelineCopy());
  running_copy_start_times_.erase(start_time);
  changed_.notify_all();
  if (is_complete.ok() && (*is_complete || is_checked) && copies_.contains(timeline))
    checked_timelines_.insert(timeline);
  co_return is_complete;
}

Task<StatusOr<Lsn>> BackupRun::archive_committed_wal(TenantRecord record) {
  if (record.has_history_end()) co_return Lsn(record.history_end().lsn());
  CO_ASSIGN_OR_RETURN(const Lsn lsn, co_await log_client::find_current_commit_lsn(
                                         cluster_.node.client.get(), TimelineId(record.timeline()),
                                         record.keepers(), kCommitTimeout));
  CO_RETURN_IF_ERROR(co_await upload_log(&cluster_, record, lsn));
  co_return lsn;
}

Task<StatusOr<bool>> BackupRun::attempt_copy(TenantRecord record, proto::TimelineCopy previous) {
  proto::TimelineCopy copy;
  copy.set_is_final(archived_timelines_.contains(record.timeline()));
  std::vector<Task<StatusOr<proto::ShardCopy>>> calls;
  for (int index = 0; index < record.shards_size(); ++index) {
    proto::CopyShardRequest request;
    *request.mutable_bucket() = settings_;
    request.set_timeline(record.timeline());
    request.mutable_shard()->set_index(index);
    request.mutable_shard()->set_count(record.shards_size());
    if (previous.manifest_keys_size() == record.shards_size())
      request.set_previous_manifest_key(previous.manifest_keys(index));
    TenantRecord placement;
    *placement.add_shards() = record.shards(index);
    calls.push_back(cluster_.call_any_pageserver<proto::ShardCopy>(placement, request, kCopyRequestTimeout));
  }
  uint64_t min_uploaded_lsn = UINT64_MAX;
  uint64_t max_uploaded_lsn = 0;
  for (const StatusOr<proto::ShardCopy>& shard : co_await await_all(std::move(calls))) {
    CO_RETURN_IF_ERROR(shard.status());
    copied_bytes_ += shard->copied_bytes();
    copy.add_manifest_keys(shard->manifest_key());
    min_uploaded_lsn = std::min(min_uploaded_lsn, shard->uploaded_lsn());
    max_uploaded_lsn = std::max(max_uploaded_lsn, shard->uploaded_lsn());
  }
  if (std::ranges::count(copy.manifest_keys(), "") > 0) co_return false;

  // The manifests were read first, so the WAL reaches the end of each.
  copy.set_time_us(record.has_history_end() ? record.history_end().time_us() : get_unix_time_us());
  CO_ASSIGN_OR_RETURN(const Lsn commit_lsn, co_await archive_committed_wal(record));
  proto::CopyWalRequest request;
  *request.mutable_bucket() = settings_;
  request.set_timeline(record.timeline());
  request.set_replay_lsn(std::max(min_uploaded_lsn, copy.is_final() ? record.history_end().pages_lsn() : 0));
  request.set_tail_key(record.history_end().tail_key());
  CO_ASSIGN_OR_RETURN(const auto wal, co_await cluster_.call_any_pageserver<proto::WalCopy>(
                                          record, request, kCopyRequestTimeout));
  copied_bytes_ += wal.copied_bytes();
  if (wal.end_lsn() == 0) co_return false;
  if (const Lsn min_end_lsn = std::max(commit_lsn, Lsn(max_uploaded_lsn)); Lsn(wal.end_lsn()) < min_end_lsn)
    co_return make_error(StatusCode::kNotFound, "object storage lacks the WAL from {} to {}",
                         Lsn(wal.end_lsn()), min_end_lsn);
  // The end of an unsealed log is unknown.
  if (commit_lsn == Lsn()) copy.set_time_us(copies_[record.timeline()].time_us());
  copy.set_wal_start_lsn(wal.start_lsn());
  copy.set_end_lsn(wal.end_lsn());
  copies_[record.timeline()] = std::move(copy);
  co_return true;
}

void BackupRun::adopt_committed_index() {
  committed_copies_.clear();
  for (const proto::BackupEntry& entry : writer_.get_index().entries())
    committed_copies_[entry.record().timeline()] = entry.copy();
}

Task<Status> BackupRun::commit_index(bool may_skip) {
  co_await changed_.wait_until([&] { return !is_writing_index_; });
  is_writing_index_ = true;
  const backup::Records records = records_;
  const backup::Copies copies = copies_;
  // An older copy of etcd lacks tenants that nobody has purged.
  const bool drops_timeline = std::ranges::any_of(
      committed_copies_, [&](const auto& entry) { return !records.contains(entry.first); });
  const bool keeps_other_tenants =
      !tenant_names_.empty() || (drops_timeline && !(co_await cluster_.prove_catalog()).ok());
  const Status status = co_await call_bucket([&] {
    const proto::BackupIndex& stored = writer_.get_index();
    proto::BackupIndex index =
        backup::update_index(stored, records, copies, settings_.passphrase(), keeps_other_tenants);
    const bool is_skipped =
        may_skip && is_index_known_ && google::protobuf::util::MessageDifferencer::Equals(index, stored);
    return is_skipped ? OkStatus() : writer_.write_index(std::move(index));
  });
  is_index_known_ = status.ok();
  adopt_committed_index();
  is_writing_index_ = false;
  changed_.notify_all();
  co_return status;
}

Task<Status> BackupRun::collect_garbage(bool includes_objects) {
  CO_ASSIGN_OR_RETURN(backup::GarbageCandidates candidates, co_await call_bucket([&] {
                        return backup::list_garbage_candidates(
                            bucket_, includes_objects ? cluster_.node.object_store.get() : nullptr);
                      }));
  co_await changed_.wait_until([this, listing_time = Clock::now()] {
    return running_copy_start_times_.empty() || *running_copy_start_times_.begin() > listing_time;
  });
  CO_RETURN_IF_ERROR(co_await refresh_records());
  CO_RETURN_IF_ERROR(co_await commit_index());
  co_await changed_.wait_until([&] { return !is_writing_index_; });
  co_return co_await call_bucket([&, index = writer_.get_index(), timelines = catalog_timelines_] {
    return backup::delete_garbage(bucket_, std::move(candidates), index, timelines);
  });
}

Task<StatusOr<proto::BackupReport>> back_up_once(Cluster* cluster, proto::CreateBackupRequest request) {
  CO_ASSIGN_OR_RETURN(const auto run, co_await BackupRun::begin(
                                          cluster, request.bucket(),
                                          {request.tenant_names().begin(), request.tenant_names().end()}));
  std::map<uint64_t, Status> results;
  // The second pass copies the timelines that have replaced others during the first.
  for (int pass = 0; pass < 2; ++pass) {
    std::vector<uint64_t> timelines;
    for (const auto& [timeline, record] : run->get_records()) {
      if (!results.contains(timeline)) timelines.push_back(timeline);
    }
    const auto statuses =
        co_await run_for_each(timelines.size(), kConcurrentTimelineCount,
                              [&](size_t index) { return copy_with_retries(run.get(), timelines[index]); });
    for (size_t index = 0; index < timelines.size(); ++index) results[timelines[index]] = statuses[index];
  }
  CO_RETURN_IF_ERROR(co_await run->commit_index());
  proto::BackupReport report;
  backup::Copies copies = run->get_committed_copies();
  for (const auto& [timeline, record] : run->get_records()) {
    if (results.contains(timeline))
      *report.add_entries() = backup::describe_copy(record, copies[timeline], results[timeline]);
  }
  report.set_copied_bytes(run->get_copied_bytes());
  const Status status = co_await run->collect_garbage(/*includes_objects=*/true);
  report.set_error(
      std::string(add_context(status, "the backup is written, but obsolete objects remain").message()));
  co_return report;
}

}  // namespace baton::controller
