#include "controller/backup/backup_run.h"

#include <google/protobuf/util/message_differencer.h>

#include "backup/garbage.h"
#include "backup/jobs.h"
#include "backup/object_copy.h"
#include "catalog/timeline_records.h"
#include "consensus/term_history.h"
#include "controller/backup/concurrency.h"
#include "controller/backup/restoration.h"
#include "controller/backup/tenant_holds.h"
#include "controller/operation/state_machine.h"
#include "controller/tenant/archive_assessment.h"
#include "controller/tenant/lost_wal.h"
#include "controller/tenant/retention.h"
#include "controller/tenant/retention_clock.h"
#include "controller/tenant/tenant_flush.h"
#include "controller/tenant/timeline_archival.h"
#include "log_client/log_reader.h"
#include "log_client/stored_ends.h"

namespace baton::controller {
namespace {

using proto::TenantRecord;

constexpr Duration kCommitTimeout = 5s;
constexpr size_t kConcurrentTimelineCount = 32;
constexpr int kMaxErrorCount = 3;
constexpr Duration kRetryDelay = 200ms;
constexpr Duration kHoldRenewalInterval = 1h;
/// How long after a deletion its history may lack an end without that being an error.
constexpr std::chrono::microseconds kSealingTimeout = 15s;
/// A write of the previous run can precede the one that ends it.
constexpr int kMaxOpenAttemptCount = 5;
/// NotFound means that a compaction, a split or a restore has deleted an object during the copy.
constexpr int kMaxMissingObjectCount = 20;

bool has_retention_ended(const TenantRecord& record) {
  return !assess_retention({make_deletion(record)}, {}, get_earliest_time_us()).front().is_retained;
}

/// The copy of a moved tenant outlasts its expiry and its purge at the first site.
bool is_kept_by_hold(const TenantRecord& record) {
  return record.has_history_end() && get_earliest_time_us() < record.retained_until_us();
}

/// Returns whether a cluster that restores `record` of the index would have let it expire by now. A
/// restoration keeps no hold. An active record counts only if the cluster has had it, and has purged it.
bool has_expired_after_restoration(TenantRecord record, bool is_purged) {
  record.clear_retained_until_us();
  if (!record.has_history_end()) {
    if (!is_purged || !is_expired(record, get_earliest_time_us())) return false;
    record.set_state(TenantRecord::DELETING);
    record.mutable_history_end()->set_time_us(record.expires_at_us());
    if (record.is_expiry_unprivileged()) record.set_min_retention_seconds(kDestructionDelay / 1s);
  }
  return has_retention_ended(record);
}

bool is_unsealed_deletion(const TenantRecord& record) {
  return record.state() == TenantRecord::DELETING && record.history_end().lsn() == 0;
}

uint64_t get_stored_commit_lsn(const proto::LogState& log) {
  return std::min(log.commit_lsn(), log.flush_lsn());
}

Status make_divergence_error(const TenantRecord& record, std::string_view difference) {
  return make_error(
      StatusCode::kFailedPrecondition,
      "the backup keeps its copy of tenant {:?}, which has {}: the cluster may have returned to an "
      "earlier state. To return to that copy, purge the tenant and restore it. To keep the cluster's "
      "history, "
      "use another bucket",
      record.name(), difference);
}

Task<Status> copy_with_retries(BackupRun* run, uint64_t timeline) {
  for (int error_count = 0; run->get_records().contains(timeline);) {
    const StatusOr<bool> is_complete = co_await run->copy_timeline(timeline);
    if (is_complete.value_or(false)) break;
    if (is_complete.ok()) continue;
    if (++error_count >= (absl::IsNotFound(is_complete.status()) ? kMaxMissingObjectCount : kMaxErrorCount))
      co_return is_complete.status();
    co_await sleep_for(kRetryDelay);
    CO_RETURN_IF_ERROR(co_await run->refresh_records());
  }
  co_return OkStatus();
}

}  // namespace

Task<StatusOr<std::shared_ptr<BackupRun>>> BackupRun::begin(Cluster* cluster, proto::BackupBucket settings,
                                                            std::vector<std::string> tenant_names,
                                                            std::vector<uint64_t> held_timelines,
                                                            uint64_t job_id,
                                                            const std::atomic<bool>* is_stopped) {
  const auto run = std::make_shared<BackupRun>(*cluster, std::move(settings), std::move(tenant_names));
  for (const uint64_t timeline : held_timelines) run->renewal_times_[timeline] = Clock::now();
  CO_RETURN_IF_ERROR(co_await run->refresh_records());
  const uint64_t catalog_id = cluster->node.catalog->get_header().catalog_id();
  const std::set<uint64_t> present_timelines = backup::list_known_timelines(run->all_records_);
  const auto own_tenants = backup::find_last_records(run->all_records_);
  const auto is_purged = [&](uint64_t timeline) {
    return run->known_timelines_.contains(timeline) && !present_timelines.contains(timeline);
  };
  const auto has_expired = [&](const TenantRecord& record) {
    // The run would replace this entry with the cluster's history, so its hold counts.
    if (own_tenants.contains(catalog::get_tenant_id(record)))
      return record.has_history_end() && has_retention_ended(record);
    return has_expired_after_restoration(record, is_purged(record.timeline()));
  };
  CO_ASSIGN_OR_RETURN(backup::RestoredLsns purged_lsns, co_await read_restored_lsns(cluster));
  std::erase_if(purged_lsns, [&](const auto& entry) { return !is_purged(entry.first); });
  CO_RETURN_IF_ERROR(co_await call_bucket([&] {
    StatusOr<backup::IndexWriter> writer = absl::AbortedError("");
    for (int attempt = 0; attempt < kMaxOpenAttemptCount && absl::IsAborted(writer.status()); ++attempt)
      writer = backup::IndexWriter::open(run->bucket_, catalog_id, run->all_records_, has_expired, is_stopped,
                                         purged_lsns);
    ASSIGN_OR_RETURN(run->writer_, std::move(writer));
    ASSIGN_OR_RETURN(run->last_chunks_, backup::list_last_chunks(run->bucket_, backup::kComparedPartCount));
    ASSIGN_OR_RETURN(run->diverged_timelines_, backup::list_diverged_timelines(run->bucket_));
    return OkStatus();
  }));
  run->adopt_committed_index();
  run->copies_ = run->committed_copies_;
  for (const auto& [timeline, copy] : run->copies_)
    run->known_lost_wal_[timeline] = backup::list_lost_wal(copy);
  // The previous run may have added a tenant since the first read.
  CO_RETURN_IF_ERROR(co_await run->refresh_records());
  CO_ASSIGN_OR_RETURN(const PreviousRun previous, co_await read_previous_run(cluster, run->bucket_, job_id));
  if (previous.is_unknown || previous.is_interrupted)
    CO_RETURN_IF_ERROR(co_await run->mark_unproven_copies(previous));
  run->run_record_ = previous.record;
  run->run_record_.set_job_id(job_id);
  backup::StreamEnds stream_ends;
  for (const auto& [timeline, chunks] : run->last_chunks_) {
    stream_ends[timeline] = std::max(Lsn(chunks.commit_position.lsn()),
                                     chunks.locations.empty() ? Lsn() : chunks.locations.rbegin()->first);
  }
  CO_RETURN_IF_ERROR(co_await run->record_progress(std::move(stream_ends)));
  co_return run;
}

Task<Status> BackupRun::record_progress(backup::StreamEnds stream_ends) {
  proto::BackupRunRecord record = run_record_;
  auto previous_lsns = std::exchange(*record.mutable_end_lsns(), {});
  for (const auto& [timeline, copy] : committed_copies_) {
    (*record.mutable_end_lsns())[timeline] =
        std::max({previous_lsns[timeline], copy.end_lsn(), stream_ends[timeline].value});
  }
  CO_ASSIGN_OR_RETURN(run_record_, co_await advance_run_record(&cluster_, bucket_, std::move(record)));
  co_return OkStatus();
}

backup::CopiedWal BackupRun::get_copied_wal(uint64_t timeline) {
  return {.bucket = bucket_, .timeline = TimelineId(timeline), .chunks = last_chunks_[timeline].locations};
}

Task<StatusOr<Lsn>> BackupRun::find_copied_lsn(backup::CopiedWal copied) {
  const auto copy = committed_copies_.find(copied.timeline.value);
  const Lsn committed_lsn(copy == committed_copies_.end() ? 0 : copy->second.end_lsn());
  co_return co_await call_bucket([&] { return copied.find_end(committed_lsn); });
}

Task<Status> BackupRun::mark_unproven_copies(PreviousRun previous) {
  std::vector<uint64_t> timelines;
  // A cluster that knows a tenant's last timeline has itself replaced the former ones.
  for (const auto& [id, last] : last_committed_records_) {
    const auto own = all_records_.find(last.timeline());
    const bool has_same_end = own != all_records_.end() && last.has_history_end() &&
                              own->second.history_end().time_us() == last.history_end().time_us();
    if (known_timelines_.contains(last.timeline()) && !has_same_end &&
        !(last.has_history_end() && has_retention_ended(last)))
      timelines.push_back(last.timeline());
  }
  const auto mark_copy = [&](size_t index) -> Task<Status> {
    const uint64_t timeline = timelines[index];
    if (previous.record.end_lsns().contains(timeline)) {
      CO_ASSIGN_OR_RETURN(const Lsn copied_lsn, co_await find_copied_lsn(get_copied_wal(timeline)));
      if (copied_lsn <= Lsn(previous.record.end_lsns().at(timeline))) co_return OkStatus();
    }
    co_return co_await store_divergence_marker(timeline);
  };
  for (const Status& status : co_await run_for_each(timelines.size(), kConcurrentTimelineCount, mark_copy))
    CO_RETURN_IF_ERROR(status);
  co_return OkStatus();
}

Task<Status> BackupRun::refresh_records() {
  CO_RETURN_IF_ERROR(co_await cluster_.confirm_catalog());
  CO_ASSIGN_OR_RETURN(const proto::CatalogSnapshot catalog,
                      co_await cluster_.call_etcd(&catalog::read_catalog_with_deletions));
  if (catalog::get_version(catalog) < catalog_version_) co_return OkStatus();
  backup::Records all_records = backup::list_histories(catalog);
  backup::Records records = all_records;
  CO_RETURN_IF_ERROR(backup::select_tenants(tenant_names_, records));
  records_ = std::move(records);
  all_records_ = std::move(all_records);
  catalog_version_ = catalog::get_version(catalog);
  known_timelines_ = backup::list_known_timelines(all_records_);
  for (const proto::Tombstone& tombstone : catalog.tombstones())
    known_timelines_.insert(tombstone.timeline());
  archived_timelines_.clear();
  awaited_ids_.clear();
  for (const proto::Deletion& deletion : catalog.deletions()) {
    const uint64_t timeline = deletion.tenant().timeline();
    const proto::TimelineState state = catalog::get_timeline_state(deletion);
    known_timelines_.insert(timeline);
    if (state == proto::TIMELINE_ARCHIVED) archived_timelines_.insert(timeline);
    if (state == proto::TIMELINE_SEALED) awaited_ids_[timeline] = list_awaited_nodes(cluster_, deletion);
  }
  std::erase_if(copies_, [&](const auto& entry) { return !records_.contains(entry.first); });
  std::erase_if(former_copy_ends_, [&](const auto& entry) { return all_records_.contains(entry.first); });
  std::erase_if(checked_timelines_, [&](uint64_t timeline) { return !records_.contains(timeline); });
  std::erase_if(verified_timelines_, [&](uint64_t timeline) {
    return !records_.contains(timeline) || backup::is_being_adopted(records_.at(timeline));
  });
  co_return OkStatus();
}

Task<Status> BackupRun::verify_history(uint64_t timeline) {
  if (is_verified(timeline) || !records_.contains(timeline)) co_return OkStatus();
  const TenantRecord record = records_.at(timeline);
  CO_RETURN_IF_ERROR(backup::check_is_not_being_adopted(record));
  CO_RETURN_IF_ERROR(check_last_timeline(record));
  CO_RETURN_IF_ERROR(co_await check_former_timelines(record));
  CO_RETURN_IF_ERROR(co_await compare_wal(record));
  if (!records_.contains(timeline) || !verified_timelines_.insert(timeline).second) co_return OkStatus();
  last_chunks_.erase(timeline);
  // Another cluster's final copy can end before this cluster's history.
  if (const auto committed = committed_records_.find(timeline);
      committed != committed_records_.end() && copies_.contains(timeline) &&
      committed->second.history_end().lsn() != record.history_end().lsn())
    copies_.at(timeline).clear_is_final();
  co_return OkStatus();
}

Status BackupRun::check_last_timeline(const TenantRecord& record) const {
  const auto entry = last_committed_records_.find(catalog::get_tenant_id(record));
  if (entry == last_committed_records_.end()) return OkStatus();
  const TenantRecord& last = entry->second;
  if (known_timelines_.contains(last.timeline()) || (last.has_history_end() && has_retention_ended(last)))
    return OkStatus();
  return make_divergence_error(record, fmt::format("the unknown timeline {}", TimelineId(last.timeline())));
}

Task<Status> BackupRun::check_former_timelines(TenantRecord record) {
  // Only a tenant's last timeline lets the index replace its entries, so the others need no such check.
  if (record.has_history_end() && std::ranges::any_of(records_, [&](const auto& entry) {
        return entry.first != record.timeline() && backup::includes_timeline(entry.second, record.timeline());
      }))
    co_return OkStatus();
  for (const uint64_t timeline : record.former_timelines()) {
    if (is_verified(timeline) || !committed_copies_.contains(timeline)) continue;
    const auto former = records_.find(timeline);
    if (former == records_.end()) {
      CO_RETURN_IF_ERROR(co_await compare_former_end(record, timeline));
    } else if (!backup::is_being_adopted(former->second)) {
      CO_RETURN_IF_ERROR(co_await compare_wal(former->second));
    }
  }
  co_return OkStatus();
}

Task<StatusOr<uint64_t>> BackupRun::find_former_copy_end(uint64_t timeline) {
  if (former_copy_ends_.contains(timeline)) co_return former_copy_ends_.at(timeline);
  co_await changed_.wait_until([&] { return !is_writing_index_; });
  // One read of the batches serves every timeline that no stream extends any longer.
  proto::BackupIndex index;
  for (const proto::BackupEntry& entry : writer_.get_index().entries()) {
    if (!all_records_.contains(entry.record().timeline())) *index.add_entries() = entry;
  }
  CO_ASSIGN_OR_RETURN(const backup::WalTails tails,
                      co_await call_bucket([&] { return backup::read_wal_tails(bucket_, index); }));
  for (const proto::BackupEntry& entry : index.entries()) {
    const uint64_t former_timeline = entry.record().timeline();
    former_copy_ends_[former_timeline] =
        backup::get_min_end_lsn(backup::get_restored_end(entry, tails.at(former_timeline)));
  }
  co_return former_copy_ends_.contains(timeline) ? former_copy_ends_.at(timeline) : 0;
}

Task<Status> BackupRun::compare_former_end(TenantRecord record, uint64_t timeline) {
  // Without such an end, a restore or a deletion has replaced the timeline, and its record has expired.
  if (!record.restored_end_lsns().contains(timeline))
    co_return co_await check_stored_divergence(record, timeline, /*contains_copy=*/false);
  const Lsn own_lsn(record.restored_end_lsns().at(timeline));
  CO_ASSIGN_OR_RETURN(const uint64_t copied_lsn, co_await find_former_copy_end(timeline));
  // A restoration ends exactly with the copy, whereas a longer recovered history can have other commits.
  if (Lsn(copied_lsn) <= own_lsn)
    co_return co_await check_stored_divergence(record, timeline, Lsn(copied_lsn) == own_lsn);
  CO_RETURN_IF_ERROR(co_await store_divergence_marker(timeline));
  co_return make_divergence_error(record, fmt::format("commits from {} to {} on timeline {}", own_lsn,
                                                      Lsn(copied_lsn), TimelineId(timeline)));
}

Task<Status> BackupRun::store_divergence_marker(uint64_t timeline) {
  if (diverged_timelines_.contains(timeline)) co_return OkStatus();
  CO_RETURN_IF_ERROR(co_await call_bucket(
      [&] { return backup::set_divergence_marker(bucket_, timeline, /*is_diverged=*/true); }));
  diverged_timelines_.insert(timeline);
  co_return OkStatus();
}

Task<Status> BackupRun::record_divergence(TenantRecord record, std::string difference) {
  CO_RETURN_IF_ERROR(co_await store_divergence_marker(record.timeline()));
  co_return make_divergence_error(record, difference);
}

Task<Status> BackupRun::check_stored_divergence(TenantRecord record, uint64_t timeline, bool contains_copy) {
  if (!diverged_timelines_.contains(timeline)) co_return OkStatus();
  if (!contains_copy)
    co_return make_divergence_error(
        record, fmt::format("other commits on timeline {}, or ones that the cluster can no longer compare",
                            TimelineId(timeline)));
  CO_RETURN_IF_ERROR(co_await call_bucket(
      [&] { return backup::set_divergence_marker(bucket_, timeline, /*is_diverged=*/false); }));
  diverged_timelines_.erase(timeline);
  co_return OkStatus();
}

Task<Status> BackupRun::compare_wal(TenantRecord record) {
  const uint64_t timeline = record.timeline();
  const backup::CopiedWal copied = get_copied_wal(timeline);
  // The cluster's end is read last, so that no stream can have passed it.
  CO_ASSIGN_OR_RETURN(const Lsn copied_lsn, co_await find_copied_lsn(copied));
  if (copied_lsn == Lsn()) co_return OkStatus();
  CO_ASSIGN_OR_RETURN(const Lsn own_lsn, co_await archive_committed_wal(record));
  // A restore after a loss of nodes, and a restoration, can end a history before its copy.
  const proto::HistoryEnd& end = record.history_end();
  const bool may_follow_node_loss =
      record.state() != TenantRecord::DELETING &&
      std::ranges::any_of(list_storage_nodes(record),
                          [&](const std::string& node_id) { return is_retired(cluster_, node_id); });
  const bool is_end_certain = !record.has_history_end() || (!may_follow_node_loss && record.has_keepers() &&
                                                            end.lsn() != 0 && end.tail_key().empty());
  if (is_end_certain && copied_lsn > std::max(own_lsn + end.tail_wal().size(), Lsn(record.start_lsn())))
    co_return co_await record_divergence(record, fmt::format("commits from {} to {}", own_lsn, copied_lsn));
  const Lsn lsn = own_lsn == Lsn() ? copied_lsn : std::min(own_lsn, copied_lsn);
  CO_ASSIGN_OR_RETURN(const backup::WalComparison comparison, co_await call_bucket([&] {
                        return copied.compare_wal(cluster_.node.object_store, lsn);
                      }));
  if (comparison == backup::WalComparison::kDifferent)
    co_return co_await record_divergence(record, fmt::format("other commits before {}", lsn));
  bool contains_copy = lsn == copied_lsn;
  if (comparison == backup::WalComparison::kUnknown) {
    CO_ASSIGN_OR_RETURN(contains_copy, co_await compare_terms(record, copied_lsn));
  }
  // Only a restored history has no keepers.
  co_return co_await check_stored_divergence(record, timeline, contains_copy || !record.has_keepers());
}

Task<StatusOr<proto::LogState>> BackupRun::read_committed_log(TenantRecord record) {
  CO_ASSIGN_OR_RETURN(const auto states, co_await log_client::read_quorum_states(
                                             cluster_.node.client.get(), TimelineId(record.timeline()),
                                             record.keepers(), kCommitTimeout));
  co_return *std::ranges::max_element(states, {}, get_stored_commit_lsn);
}

Task<StatusOr<bool>> BackupRun::compare_terms(TenantRecord record, Lsn copied_lsn) {
  if (copied_lsn <= Lsn(record.start_lsn())) co_return true;
  if (record.has_history_end() || !committed_copies_.contains(record.timeline())) co_return false;
  const std::vector<proto::CommittedPosition> positions = {
      committed_copies_.at(record.timeline()).commit_position(),
      last_chunks_[record.timeline()].commit_position};
  CO_ASSIGN_OR_RETURN(const proto::LogState log, co_await read_committed_log(record));
  const proto::TermStart& term = consensus::find_end_term(log.history(), copied_lsn);
  bool contains_copy = false;
  for (const proto::CommittedPosition& position : positions) {
    if (position.lsn() > get_stored_commit_lsn(log)) continue;
    if (!log_client::contains_end(log, position))
      co_return co_await record_divergence(record,
                                           fmt::format("other commits before {}", Lsn(position.lsn())));
    // WAL objects have no term, so the term of `position` must reach the copy's end.
    contains_copy |=
        position.term() != 0 && term.term() == position.term() && term.nonce() == position.nonce();
  }
  co_return contains_copy;
}

bool BackupRun::has_final_copy(uint64_t timeline) const {
  return committed_copies_.contains(timeline) && committed_copies_.at(timeline).is_final() &&
         is_verified(timeline);
}

Task<Status> BackupRun::renew_hold(uint64_t timeline) {
  const auto renewal = renewal_times_.find(timeline);
  if (renewal == renewal_times_.end() || Clock::now() < renewal->second || !records_.contains(timeline) ||
      (committed_copies_.contains(timeline) && committed_copies_.at(timeline).is_final()))
    co_return OkStatus();
  CO_RETURN_IF_ERROR(co_await hold_history(&cluster_, records_.at(timeline)));
  if (renewal_times_.contains(timeline)) renewal_times_[timeline] = Clock::now() + kHoldRenewalInterval;
  co_return co_await refresh_records();
}

Task<> BackupRun::release_holds() {
  std::vector<TenantRecord> records;
  std::erase_if(renewal_times_, [&](const auto& entry) {
    if (!has_final_copy(entry.first)) return false;
    // The index's record needs the hold, which keeps the copy after the tenant has expired.
    const TenantRecord& committed = committed_records_.at(entry.first);
    if (committed.retained_until_us() < records_.at(entry.first).retained_until_us()) return false;
    records.push_back(committed);
    return true;
  });
  // A hold that is not released ends by itself.
  for (const TenantRecord& record : records) (co_await release_history(&cluster_, record)).IgnoreError();
}

Task<StatusOr<bool>> BackupRun::copy_timeline(uint64_t timeline) {
  CO_RETURN_IF_ERROR(co_await renew_hold(timeline));
  CO_RETURN_IF_ERROR(co_await verify_history(timeline));
  if (!records_.contains(timeline)) co_return true;
  const TenantRecord record = records_.at(timeline);
  const bool is_checked = checked_timelines_.erase(timeline) > 0;
  const auto start_time = running_copy_start_times_.insert(Clock::now());
  const StatusOr<bool> is_complete =
      co_await attempt_copy(record, is_checked ? copies_.at(timeline) : proto::TimelineCopy());
  running_copy_start_times_.erase(start_time);
  changed_.notify_all();
  if (is_complete.ok() && (*is_complete || is_checked) && copies_.contains(timeline))
    checked_timelines_.insert(timeline);
  if (!is_complete.value_or(false) || !is_unsealed_deletion(record)) co_return is_complete;
  if (get_cluster_time_us() > record.history_end().time_us() + kSealingTimeout.count()) {
    co_return make_error(
        StatusCode::kUnavailable,
        "the copy may lack the last commits of the deleted tenant, whose log is not sealed yet");
  }
  co_await sleep_for(kRetryDelay);
  CO_RETURN_IF_ERROR(co_await refresh_records());
  co_return false;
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
  copy.set_tail_key(record.history_end().tail_key());
  if (!record.has_keepers()) {
    CO_ASSIGN_OR_RETURN(const bool has_old_wal, co_await restore_old_wal(&cluster_, record.timeline()));
    if (!has_old_wal) co_return false;
  }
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
    // The page servers of an idle tenant have not noticed an older copy of the bucket. The next attempt uses
    // their repair.
    if (!record.has_history_end() && (absl::IsNotFound(shard.status()) || absl::IsDataLoss(shard.status())))
      (co_await prepare_manifests_for_copy(&cluster_, record)).IgnoreError();
    CO_RETURN_IF_ERROR(shard.status());
    copied_bytes_ += shard->copied_bytes();
    copy.add_manifest_keys(shard->manifest_key());
    min_uploaded_lsn = std::min(min_uploaded_lsn, shard->uploaded_lsn());
    max_uploaded_lsn = std::max(max_uploaded_lsn, shard->uploaded_lsn());
  }
  if (std::ranges::count(copy.manifest_keys(), "") > 0) co_return false;

  // The manifests were read first, so the WAL reaches the end of each.
  const int64_t now_us = co_await cluster_.monitor.read_cluster_time_us();
  copy.set_time_us(record.has_history_end() ? record.history_end().time_us() : now_us);
  CO_ASSIGN_OR_RETURN(const Lsn commit_lsn, co_await archive_committed_wal(record));
  if (!record.has_history_end()) {
    CO_ASSIGN_OR_RETURN(const proto::LogState log, co_await read_committed_log(record));
    proto::CommittedPosition& position = *copy.mutable_commit_position();
    position.set_lsn(std::min(commit_lsn.value, get_stored_commit_lsn(log)));
    const proto::TermStart& term = consensus::find_end_term(log.history(), Lsn(position.lsn()));
    position.set_term(term.term());
    position.set_nonce(term.nonce());
  }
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
  *copy.mutable_wal_gaps() = wal.gaps();
  CO_RETURN_IF_ERROR(co_await include_retained_wal(record, &copy));
  CO_RETURN_IF_ERROR(co_await include_streamed_wal(record, &copy));
  copies_[record.timeline()] = std::move(copy);
  co_return true;
}

Task<Status> BackupRun::include_retained_wal(TenantRecord record, proto::TimelineCopy* copy) {
  if (copy->wal_start_lsn() <= record.start_lsn() && copy->wal_gaps().empty()) co_return OkStatus();
  co_return co_await call_bucket([&] {
    ASSIGN_OR_RETURN(const Lsn retained_lsn, read_retained_lsn(*cluster_.node.object_store, record));
    copy->set_retained_lsn(retained_lsn.value);
    if (retained_lsn >= Lsn(copy->wal_start_lsn())) return OkStatus();
    // The second bucket may have the only copy of that WAL, which it deletes below wal_start_lsn.
    copy->set_wal_start_lsn(retained_lsn.value);
    ASSIGN_OR_RETURN(const backup::WalGaps gaps,
                     backup::list_wal_gaps(bucket_.objects, TimelineId(record.timeline()), retained_lsn,
                                           Lsn(copy->end_lsn())));
    copy->mutable_wal_gaps()->Assign(gaps.begin(), gaps.end());
    return OkStatus();
  });
}

Task<Status> BackupRun::include_streamed_wal(TenantRecord record, proto::TimelineCopy* copy) {
  if (!record.has_keepers() || copy->wal_gaps().empty() || !committed_copies_.contains(record.timeline()))
    co_return OkStatus();
  proto::BackupIndex index;
  proto::BackupEntry& entry = *index.add_entries();
  *entry.mutable_record() = record;
  *entry.mutable_copy() = committed_copies_.at(record.timeline());
  const uint64_t gap_end_lsn = copy->wal_gaps().rbegin()->end_lsn();
  if (gap_end_lsn <= entry.copy().end_lsn() || entry.copy().rolled_back_to_us() != 0) co_return OkStatus();
  co_return co_await call_bucket([&] {
    const TimelineId timeline(record.timeline());
    ASSIGN_OR_RETURN(const backup::WalTails tails, backup::read_wal_tails(bucket_, index));
    RETURN_IF_ERROR(backup::upload_wal_parts(bucket_.objects, timeline, tails.at(record.timeline()).parts,
                                             Lsn(gap_end_lsn)));
    ASSIGN_OR_RETURN(
        const backup::WalGaps gaps,
        backup::list_wal_gaps(bucket_.objects, timeline, Lsn(copy->wal_start_lsn()), Lsn(copy->end_lsn())));
    copy->mutable_wal_gaps()->Assign(gaps.begin(), gaps.end());
    return OkStatus();
  });
}

void BackupRun::adopt_committed_index() {
  committed_copies_.clear();
  for (const proto::BackupEntry& entry : writer_.get_index().entries())
    committed_copies_[entry.record().timeline()] = entry.copy();
  committed_records_ = backup::list_records(writer_.get_index());
  last_committed_records_ = backup::find_last_records(committed_records_);
}

std::set<TenantId> BackupRun::list_dropped_tenants() const {
  std::set<TenantId> ids;
  for (const auto& [id, last] : last_committed_records_) {
    if (!tenant_names_.empty() && std::ranges::count(tenant_names_, last.name()) == 0) continue;
    // Absence proves no purge: an older copy of etcd, or of the whole site, lacks tenants too.
    if ((known_timelines_.contains(last.timeline()) && !diverged_timelines_.contains(last.timeline()) &&
         !is_kept_by_hold(last)) ||
        (last.has_history_end() && has_retention_ended(last)))
      ids.insert(id);
  }
  for (const auto& [timeline, record] : all_records_) ids.erase(catalog::get_tenant_id(record));
  return ids;
}

bool BackupRun::is_short_of_end(const TenantRecord& record, const proto::TimelineCopy& copy) const {
  return archived_timelines_.contains(record.timeline())
             ? !copy.is_final()
             : copy.end_lsn() < record.history_end().lsn() ||
                   copy.tail_key() != record.history_end().tail_key();
}

proto::BackupReport::Entry BackupRun::describe_timeline(const TenantRecord& record,
                                                        const proto::TimelineCopy& copy,
                                                        const Status& error) const {
  proto::BackupReport::Entry entry = backup::describe_copy(record, copy, error);
  const uint64_t timeline = record.timeline();
  entry.set_has_new_lost_wal(!backup::contains_wal_gaps(
      known_lost_wal_.contains(timeline) ? known_lost_wal_.at(timeline) : backup::WalGaps(),
      backup::list_lost_wal(copy)));
  if (!record.has_history_end() || !records_.contains(timeline)) return entry;
  if (const auto ids = awaited_ids_.find(timeline); ids != awaited_ids_.end())
    entry.mutable_awaited_nodes()->Add(ids->second.begin(), ids->second.end());
  entry.set_lacks_end(!is_verified(timeline) || is_unsealed_deletion(record) ||
                      is_short_of_end(record, copy) || !committed_records_.contains(timeline) ||
                      committed_records_.at(timeline).history_end().lsn() != record.history_end().lsn());
  return entry;
}

Task<Status> BackupRun::commit_index(bool may_skip) {
  co_await changed_.wait_until([&] { return !is_writing_index_; });
  is_writing_index_ = true;
  const backup::Records records = records_;
  backup::Copies copies = copies_;
  std::erase_if(copies, [&](const auto& entry) { return !is_verified(entry.first); });
  const std::set<TenantId> dropped_ids = list_dropped_tenants();
  const Status status = co_await call_bucket([&] {
    const proto::BackupIndex& stored = writer_.get_index();
    proto::BackupIndex index =
        backup::update_index(stored, records, copies, settings_.passphrase(), dropped_ids);
    const bool is_skipped =
        may_skip && is_index_known_ && google::protobuf::util::MessageDifferencer::Equals(index, stored);
    return is_skipped ? OkStatus() : writer_.write_index(std::move(index));
  });
  is_index_known_ = status.ok();
  adopt_committed_index();
  is_writing_index_ = false;
  changed_.notify_all();
  if (status.ok()) co_await release_holds();
  co_return status;
}

Task<StatusOr<bool>> BackupRun::has_restorations() {
  CO_ASSIGN_OR_RETURN(const backup::Jobs jobs, co_await call_bucket([&] {
                        return backup::read_jobs(*cluster_.node.object_store, cluster_.node.secret);
                      }));
  co_return !jobs.restoration_error.ok() ||
      !std::ranges::all_of(jobs.restorations, &proto::BackupJob::is_copied);
}

Task<Status> BackupRun::collect_garbage(bool includes_objects) {
  // During a restoration, a copy can newly refer to a layer that the cluster's own bucket lacks.
  bool is_restoring = false;
  if (includes_objects) {
    CO_ASSIGN_OR_RETURN(is_restoring, co_await has_restorations());
  }
  CO_ASSIGN_OR_RETURN(backup::GarbageCandidates candidates, co_await call_bucket([&] {
                        return backup::list_garbage_candidates(
                            bucket_, includes_objects ? cluster_.node.object_store.get() : nullptr);
                      }));
  co_await changed_.wait_until([this, listing_time = Clock::now()] {
    return running_copy_start_times_.empty() || *running_copy_start_times_.begin() > listing_time;
  });
  CO_RETURN_IF_ERROR(co_await refresh_records());
  CO_RETURN_IF_ERROR(co_await commit_index());
  if (!is_restoring && !candidates.object_keys.empty()) {
    CO_ASSIGN_OR_RETURN(is_restoring, co_await has_restorations());
  }
  if (is_restoring) candidates.object_keys.clear();
  co_await changed_.wait_until([&] { return !is_writing_index_; });
  proto::BackupIndex index = writer_.get_index();
  // The index omits a former timeline's copy until the tenant's last timeline has one.
  for (const auto& [timeline, copy] : copies_) {
    if (!records_.contains(timeline) ||
        (committed_copies_.contains(timeline) &&
         google::protobuf::util::MessageDifferencer::Equals(copy, committed_copies_.at(timeline))))
      continue;
    proto::BackupEntry& entry = *index.add_entries();
    *entry.mutable_record() = records_.at(timeline);
    *entry.mutable_copy() = copy;
  }
  std::set<uint64_t> timelines;
  for (const auto& [timeline, record] : all_records_) timelines.insert(timeline);
  co_return co_await call_bucket(
      [&] { return backup::delete_garbage(bucket_, std::move(candidates), index, timelines); });
}

Task<StatusOr<proto::BackupReport>> back_up_once(Cluster* cluster, proto::CreateBackupRequest request,
                                                 std::vector<uint64_t> held_timelines) {
  CO_ASSIGN_OR_RETURN(const auto run, co_await BackupRun::begin(
                                          cluster, request.bucket(),
                                          {request.tenant_names().begin(), request.tenant_names().end()},
                                          std::move(held_timelines)));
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
  // The copies must not be discarded because etcd has failed since the run began.
  (co_await run->record_progress()).IgnoreError();
  CO_RETURN_IF_ERROR(co_await run->commit_index());
  proto::BackupReport report;
  backup::Copies copies = run->get_committed_copies();
  for (const auto& [timeline, record] : run->get_records()) {
    if (results.contains(timeline))
      *report.add_entries() = run->describe_timeline(record, copies[timeline], results[timeline]);
  }
  report.set_copied_bytes(run->get_copied_bytes());
  const Status status = co_await run->collect_garbage(/*includes_objects=*/true);
  report.set_error(
      std::string(add_context(status, "the backup is written, but obsolete objects remain").message()));
  co_return report;
}

}  // namespace baton::controller
