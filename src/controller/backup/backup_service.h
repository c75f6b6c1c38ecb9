#pragma once

#include "backup/jobs.h"
#include "controller/backup/continuous_backup.h"
#include "controller/leader_election.h"

namespace baton::controller {

/// Handles the controller's requests of backup.proto, and runs the stored jobs while it is the leader. It
/// lives until the process exits.
class BackupService {
 public:
  BackupService(Cluster& cluster, const LeaderElection& election, Duration copy_interval);

  void collect_metrics(metrics::Snapshot& snapshot) const;

 private:
  Task<StatusOr<proto::BackupReport>> create_backup(proto::CreateBackupRequest request);
  Task<StatusOr<proto::Empty>> stop_backup(proto::StopBackupRequest request);
  Task<StatusOr<proto::BackupReport>> start_restoration(proto::RestoreBackupRequest request);
  Task<StatusOr<proto::BackupReport>> get_status(proto::GetBackupStatusRequest request);
  Task<StatusOr<proto::Empty>> reload_jobs(proto::ReloadBackupJobsRequest request);

  Task<StatusOr<proto::BackupReport>> read_status_of_other_controller();
  Task<StatusOr<backup::Jobs>> read_jobs();
  /// Needs etcd. See reconcile_continuous_job.
  Task<StatusOr<backup::Jobs>> read_reconciled_jobs();
  Task<Status> check_is_other_bucket(proto::BackupBucket settings);
  Task<> announce_changed_jobs();
  Task<> run_jobs();
  Task<Status> start_stored_jobs();
  void stop_continuous_backup();
  Task<> run_restoration(proto::BackupJob job);

  Cluster& cluster_;
  const LeaderElection& election_;
  const Duration copy_interval_;
  /// When the leader next reads the stored jobs.
  TimePoint reload_time_;
  Status reload_error_;
  std::shared_ptr<ContinuousBackup> continuous_backup_;
  std::set<uint64_t> running_restoration_ids_;
  /// By job id.
  std::map<uint64_t, Status> restoration_errors_;
};

}  // namespace baton::controller
