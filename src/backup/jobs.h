#pragma once

#include "backup/bucket.h"
#include "rpc/credential.h"

// Jobs are stored in the cluster's own bucket, so that they survive the loss of etcd.

namespace baton::backup {

inline constexpr const char* kContinuousJobKey = "backup-jobs/continuous";

struct Jobs {
  std::optional<proto::BackupJob> continuous;
  std::vector<proto::BackupJob> restorations;
  /// DataLoss if such a job is omitted, because it is damaged or has a former secret.
  Status continuous_error;
  Status restoration_error;
};

std::string get_restoration_key(const proto::BackupJob& job);
std::string encrypt_job(const rpc::ClusterSecret& secret, const proto::BackupJob& job);
/// Returns DataLoss unless one of the accepted secrets has encrypted `content`.
StatusOr<proto::BackupJob> decrypt_job(const rpc::ClusterSecret& secret, std::string_view content);
Status store_job(ObjectStore& own_objects, const rpc::ClusterSecret& secret, const std::string& key,
                 const proto::BackupJob& job);
/// During a rotation of the secret, this also encrypts the jobs with the new one.
StatusOr<Jobs> read_jobs(ObjectStore& own_objects, const rpc::ClusterSecret& secret);

/// Returns a view of `own_objects` that reads a missing layer from the buckets of unfinished restorations.
StorePtr make_fallback_store(StorePtr own_objects, rpc::ClusterSecret secret);

}  // namespace baton::backup
