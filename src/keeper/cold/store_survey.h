#pragma once

#include <absl/container/flat_hash_map.h>

#include "log_client/stored_ends.h"
#include "node/node.h"

namespace baton::keeper {

/// Asks page servers and object storage for the ends of timelines. Belongs to the main event loop.
class StoreSurvey {
 public:
  explicit StoreSurvey(node::Node& node) : node_(node) {}

  /// Adds to `reports` the answers of those `stores` that it lacks. Object storage answers through any page
  /// server, and only together with the catalog's backup.
  Task<> request_reports(catalog::TenantPtr tenant, AwaitedNodes stores, log_client::StoreReports* reports);

  /// Returns whether the backup has a change that this node's catalog lacks, and by which the timeline of
  /// `tenant` has ended or has other page servers.
  [[nodiscard]] bool is_record_outdated(const proto::TenantRecord& tenant) const;

  /// Returns whether object storage has other WAL than this keeper just below the commit position of `log`.
  /// An object names only its last term, which says nothing about a log that ends within or before it.
  Task<StatusOr<bool>> differs_from_archive(proto::LogState log);

 private:
  Task<Status> request_report(std::string server_id, proto::GetStoredEndsRequest request,
                              log_client::StoreReports* reports);
  /// Concurrent calls share one request.
  Task<Status> read_catalog_backup();

  node::Node& node_;
  /// By page server and reads_object_storage, after a timeout: whether a request is running. Other timelines
  /// then do not wait for their own timeout.
  std::map<std::pair<std::string, bool>, bool> silent_servers_;

  proto::CatalogSnapshot backup_;
  absl::flat_hash_map<uint64_t, const proto::TenantRecord*> backup_tenants_;
  TimePoint backup_expiry_time_;
  bool is_reading_backup_ = false;
  Status backup_status_;
  AsyncCondition backup_read_{node_.executor};
};

}  // namespace baton::keeper
