#pragma once

#include "backup/index.h"
#include "backup/stream_ends.h"
#include "backup/wal_comparison.h"
#include "backup/wal_gaps.h"
#include "controller/backup/run_records.h"
#include "controller/cluster.h"

namespace baton::controller {

/// Updates the second bucket until another run begins. Callers keep it alive during each call.
class BackupRun {
 public:
  /// Empty `tenant_names` select all tenants. The run renews the holds of `held_timelines`, and releases each
  /// once the index has its final copy. `job_id` is that of read_previous_run, and `is_stopped` that of
  /// IndexWriter::open.
  static Task<StatusOr<std::shared_ptr<BackupRun>>> begin(Cluster* cluster, proto::BackupBucket settings,
                                                          std::vector<std::string> tenant_names,
                                                          std::vector<uint64_t> held_timelines,
                                                          uint64_t job_id = 0,
                                                          const std::atomic<bool>* is_stopped = nullptr);

  /// Reads the records from etcd.
  Task<Status> refresh_records();
  /// Returns FailedPrecondition if the bucket has a history of the timeline or its tenant that the cluster's
  /// does not contain. Until it succeeds, the run changes nothing of that timeline, and nothing may stream
  /// it.
  Task<Status> verify_history(uint64_t timeline);
  /// Has page servers copy every commit of the timeline so far. Returns false if objects remain. The index
  /// gets the result at the next commit_index.
  Task<StatusOr<bool>> copy_timeline(uint64_t timeline);
  /// Makes the run unknown to every earlier snapshot of the site, also to one that was taken during the run.
  /// `stream_ends` are the positions that its streams have reached.
  Task<Status> record_progress(backup::StreamEnds stream_ends = {});
  /// With `may_skip`, an unchanged index is not written. Returns Aborted once another run has begun.
  Task<Status> commit_index(bool may_skip = false);
  /// Without `includes_objects`, it deletes only batches.
  Task<Status> collect_garbage(bool includes_objects);

  [[nodiscard]] const backup::Records& get_records() const { return records_; }
  [[nodiscard]] const backup::Copies& get_copies() const { return copies_; }
  /// The copies that a restoration would find.
  [[nodiscard]] const backup::Copies& get_committed_copies() const { return committed_copies_; }
  [[nodiscard]] const backup::Records& get_committed_records() const { return committed_records_; }
  [[nodiscard]] bool is_verified(uint64_t timeline) const { return verified_timelines_.contains(timeline); }
  /// Returns whether another copy of the ended timeline of `record` would reach further than `copy`.
  [[nodiscard]] bool is_short_of_end(const proto::TenantRecord& record,
                                     const proto::TimelineCopy& copy) const;
  /// As backup::describe_copy, with what an ended timeline still lacks.
  [[nodiscard]] proto::BackupReport::Entry describe_timeline(const proto::TenantRecord& record,
                                                             const proto::TimelineCopy& copy,
                                                             const Status& error) const;
  [[nodiscard]] uint64_t get_copied_bytes() const { return copied_bytes_; }

  BackupRun(Cluster& cluster, proto::BackupBucket settings, std::vector<std::string> tenant_names)
      : cluster_(cluster), settings_(std::move(settings)), tenant_names_(std::move(tenant_names)) {}

 private:
  Task<StatusOr<bool>> attempt_copy(proto::TenantRecord record, proto::TimelineCopy previous);
  /// Extends `copy` to the oldest restore point, if the cluster's bucket lacks the beginning of that WAL.
  Task<Status> include_retained_wal(proto::TenantRecord record, proto::TimelineCopy* copy);
  /// Fills the wal_gaps of `copy` from the committed copy's batches, which are deleted once `copy` replaces
  /// it.
  Task<Status> include_streamed_wal(proto::TenantRecord record, proto::TimelineCopy* copy);
  Task<StatusOr<Lsn>> archive_committed_wal(proto::TenantRecord record);
  /// Returns the state of the keeper that knows the greatest commit position of an active timeline.
  Task<StatusOr<proto::LogState>> read_committed_log(proto::TenantRecord record);
  /// Returns whether the keepers' terms prove that the cluster has the copy up to `copied_lsn`. Fails if they
  /// show a divergence.
  Task<StatusOr<bool>> compare_terms(proto::TenantRecord record, Lsn copied_lsn);
  /// Stores a divergence marker for each copy that an unknown or interrupted run may have extended.
  Task<Status> mark_unproven_copies(PreviousRun previous);
  [[nodiscard]] backup::CopiedWal get_copied_wal(uint64_t timeline);
  /// Returns the greatest position that the bucket has of `timeline`, with or without gaps.
  Task<StatusOr<Lsn>> find_copied_lsn(backup::CopiedWal copied);
  [[nodiscard]] Status check_last_timeline(const proto::TenantRecord& record) const;
  Task<Status> check_former_timelines(proto::TenantRecord record);
  Task<Status> compare_wal(proto::TenantRecord record);
  /// Returns the position up to which a restoration would have `timeline`, which has no record in the
  /// cluster.
  Task<StatusOr<uint64_t>> find_former_copy_end(uint64_t timeline);
  /// Fails if the copy of such a former timeline of `record` reaches beyond its recovery or restoration.
  Task<Status> compare_former_end(proto::TenantRecord record, uint64_t timeline);
  Task<Status> store_divergence_marker(uint64_t timeline);
  /// Stores the divergence, and returns its error.
  Task<Status> record_divergence(proto::TenantRecord record, std::string difference);
  /// Fails for a stored divergence of `timeline`, or removes it if the cluster now has all of that copy.
  Task<Status> check_stored_divergence(proto::TenantRecord record, uint64_t timeline, bool contains_copy);
  Task<Status> renew_hold(uint64_t timeline);
  Task<> release_holds();
  [[nodiscard]] std::set<TenantId> list_dropped_tenants() const;
  [[nodiscard]] bool has_final_copy(uint64_t timeline) const;
  Task<StatusOr<bool>> has_restorations();
  void adopt_committed_index();

  Cluster& cluster_;
  const proto::BackupBucket settings_;
  const std::vector<std::string> tenant_names_;
  const backup::Bucket bucket_ = backup::open_bucket(settings_);
  backup::IndexWriter writer_;
  proto::BackupRunRecord run_record_;
  bool is_writing_index_ = false;
  /// A failed write may have taken effect.
  bool is_index_known_ = true;
  backup::Records records_;
  /// Of all tenants, selected or not.
  backup::Records all_records_;
  /// The timelines that the cluster has, has replaced or has purged.
  std::set<uint64_t> known_timelines_;
  std::set<uint64_t> archived_timelines_;
  /// By sealed timeline.
  std::map<uint64_t, NodeIds> awaited_ids_;
  catalog::Version catalog_version_;
  backup::Copies copies_;
  backup::Copies committed_copies_;
  backup::Records committed_records_;
  std::map<TenantId, proto::TenantRecord> last_committed_records_;
  /// What the batches had when the run began, by unverified timeline.
  std::map<uint64_t, backup::LastChunks> last_chunks_;
  std::set<uint64_t> verified_timelines_;
  /// The timelines with a divergence marker in the bucket.
  std::set<uint64_t> diverged_timelines_;
  /// What the index had when the run began, by timeline.
  std::map<uint64_t, backup::WalGaps> known_lost_wal_;
  /// The results of find_former_copy_end.
  std::map<uint64_t, uint64_t> former_copy_ends_;
  /// By held timeline.
  std::map<uint64_t, TimePoint> renewal_times_;
  /// The timelines whose latest copy by this run has succeeded, so that its objects are known to exist.
  std::set<uint64_t> checked_timelines_;
  std::multiset<TimePoint> running_copy_start_times_;
  uint64_t copied_bytes_ = 0;
  AsyncCondition changed_{cluster_.node.executor};
};

/// Copies the selected tenants once. The report has an error for each timeline that has kept its previous
/// copy.
Task<StatusOr<proto::BackupReport>> back_up_once(Cluster* cluster, proto::CreateBackupRequest request,
                                                 std::vector<uint64_t> held_timelines);

}  // namespace baton::controller
