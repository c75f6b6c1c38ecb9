#pragma once

#include "backup/index.h"
#include "controller/cluster.h"

namespace baton::controller {

/// Updates the second bucket until another run begins. Callers keep it alive during each call.
class BackupRun {
 public:
  /// Empty `tenant_names` select all tenants.
  static Task<StatusOr<std::shared_ptr<BackupRun>>> begin(Cluster* cluster, proto::BackupBucket settings,
                                                          std::vector<std::string> tenant_names);

  /// Reads the records from etcd.
  Task<Status> refresh_records();
  /// Has page servers copy every commit of the timeline so far. Returns false if objects remain. The index
  /// gets the result at the next commit_index.
  Task<StatusOr<bool>> copy_timeline(uint64_t timeline);
  /// With `may_skip`, an unchanged index is not written. Returns Aborted once another run has begun.
  Task<Status> commit_index(bool may_skip = false);
  /// Without `includes_objects`, it deletes only batches.
  Task<Status> collect_garbage(bool includes_objects);

  [[nodiscard]] const backup::Records& get_records() const { return records_; }
  [[nodiscard]] const backup::Copies& get_copies() const { return copies_; }
  /// The copies that a restoration would find.
  [[nodiscard]] const backup::Copies& get_committed_copies() const { return committed_copies_; }
  [[nodiscard]] uint64_t get_copied_bytes() const { return copied_bytes_; }

  BackupRun(Cluster& cluster, proto::BackupBucket settings, std::vector<std::string> tenant_names)
      : cluster_(cluster), settings_(std::move(settings)), tenant_names_(std::move(tenant_names)) {}

 private:
  Task<StatusOr<bool>> attempt_copy(proto::TenantRecord record, proto::TimelineCopy previous);
  Task<StatusOr<Lsn>> archive_committed_wal(proto::TenantRecord record);
  void adopt_committed_index();

  Cluster& cluster_;
  const proto::BackupBucket settings_;
  const std::vector<std::string> tenant_names_;
  const backup::Bucket bucket_ = backup::open_bucket(settings_);
  backup::IndexWriter writer_;
  bool is_writing_index_ = false;
  /// A failed write may have taken effect.
  bool is_index_known_ = true;
  backup::Records records_;
  /// Of all tenants, selected or not.
  std::set<uint64_t> catalog_timelines_;
  std::set<uint64_t> archived_timelines_;
  catalog::Version catalog_version_;
  backup::Copies copies_;
  backup::Copies committed_copies_;
  /// The timelines whose latest copy by this run has succeeded, so that its objects are known to exist.
  std::set<uint64_t> checked_timelines_;
  std::multiset<TimePoint> running_copy_start_times_;
  uint64_t copied_bytes_ = 0;
  AsyncCondition changed_{cluster_.node.executor};
};

/// Copies the selected tenants once. The report has an error for each timeline that has kept its previous
/// copy.
Task<StatusOr<proto::BackupReport>> back_up_once(Cluster* cluster, proto::CreateBackupRequest request);

}  // namespace baton::controller
