#pragma once

#include <atomic>

#include "cli/backup/backup_bucket.h"
#include "cli/cluster_client.h"

namespace baton::cli {

/// What the copies in both directions between a cluster's bucket and the second bucket use.
class Transfer {
 public:
  Transfer(ClusterClient& cluster_client, std::shared_ptr<object_store::ObjectStore> cluster_objects,
           BackupBucket& backup_bucket, size_t job_count)
      : cluster(cluster_client),
        objects(std::move(cluster_objects)),
        backup(backup_bucket),
        job_count_(job_count),
        pool_(job_count) {}

  ClusterClient& cluster;
  std::shared_ptr<object_store::ObjectStore> objects;
  BackupBucket& backup;
  std::atomic<uint64_t> copied_bytes = 0;

  /// Runs the blocking `function` on one of job_count threads.
  template <class Function>
  auto run_job(Function function) {
    return run_blocking(pool_.get_executor(), std::move(function));
  }

  /// Calls `action` for each index below `count`, with up to job_count calls in progress.
  Task<std::vector<Status>> run_for_each(size_t count, std::function<Task<Status>(size_t)> action);

  /// Calls the blocking `copy_object`, which returns the size, for each of `keys`. A NotFound error is
  /// returned once the other keys are copied; any other error ends the copy.
  Task<Status> copy_objects(std::vector<std::string> keys,
                            std::function<StatusOr<size_t>(const std::string&)> copy_object);

  /// Reads the catalog and the deletions from etcd, never from a cache. Blocks.
  [[nodiscard]] StatusOr<proto::CatalogSnapshot> read_catalog() const;
  /// Blocks.
  [[nodiscard]] StatusOr<proto::TimelineInventory> read_inventory(const proto::BackupEntry& entry) const;

 private:
  static constexpr Duration kReportInterval = 10s;

  size_t job_count_;
  asio::thread_pool pool_;
  TimePoint report_time_ = Clock::now() + kReportInterval;
};

/// Returns whether `entry` is a tenant, or a history within its retention.
bool is_restorable(const proto::BackupEntry& entry);

/// Returns the timelines of `catalog`'s active tenants and deletions, and those that they have replaced.
absl::flat_hash_set<uint64_t> list_known_timelines(const proto::CatalogSnapshot& catalog);

/// Prints each error among `results` with the name of the record at its index, and returns their number.
size_t print_errors(const std::vector<proto::BackupEntry>& entries, const std::vector<Status>& results);

}  // namespace baton::cli
