#pragma once

#include <absl/container/flat_hash_set.h>

#include <mutex>

#include "controller/placement/inventory.h"

namespace baton::controller {

/// Keeps the inventory of the cached catalog, and counts only the tenants that have changed. A change of the
/// nodes or of the traffic counts all again. It belongs to the main event loop and lives until the process
/// exits.
class InventoryCache {
 public:
  explicit InventoryCache(catalog::CatalogCache& catalog);

  /// `planned_tenants` replace the catalog's records of their timelines.
  Inventory make_inventory(const NodeMonitor& monitor, const std::shared_ptr<const TrafficMap>& traffic,
                           const std::map<TimelineId, proto::TenantRecord>& planned_tenants);

 private:
  void count_tenant(const catalog::TenantPtr& tenant);

  const catalog::CatalogCache& catalog_;
  std::vector<catalog::NodePtr> nodes_;
  std::shared_ptr<const TrafficMap> traffic_;
  std::optional<Inventory> inventory_;
  absl::flat_hash_map<TimelineId, catalog::TenantPtr> counted_tenants_;
  /// Guards `changed_timelines_`, which the catalog's thread adds to.
  std::mutex mutex_;
  absl::flat_hash_set<TimelineId> changed_timelines_;
};

}  // namespace baton::controller
