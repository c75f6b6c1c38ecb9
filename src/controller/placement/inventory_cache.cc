#include "controller/placement/inventory_cache.h"

namespace baton::controller {

InventoryCache::InventoryCache(catalog::CatalogCache& catalog) : catalog_(catalog) {
  catalog.add_tenant_listener([this](const catalog::TenantPtr& previous, const catalog::TenantPtr& current) {
    const std::lock_guard lock(mutex_);
    changed_timelines_.emplace((current ? current : previous)->timeline());
  });
}

Inventory InventoryCache::make_inventory(const NodeMonitor& monitor,
                                         const std::shared_ptr<const TrafficMap>& traffic,
                                         const std::map<TimelineId, proto::TenantRecord>& planned_tenants) {
  std::unique_lock lock(mutex_);
  const auto changed_timelines = std::exchange(changed_timelines_, {});
  lock.unlock();
  std::vector<catalog::NodePtr> nodes;
  for (const char* role : {kKeeper, kPageServer, kAgent})
    std::ranges::move(catalog_.list_nodes(role), std::back_inserter(nodes));
  const auto get_health = [&](const std::string& node_id) { return monitor.get_health(node_id); };
  if (nodes != nodes_ || traffic != traffic_) {
    nodes_ = std::move(nodes);
    traffic_ = traffic;
    inventory_.emplace(nodes_, get_health, traffic_);
    counted_tenants_.clear();
    for (const catalog::TenantPtr& tenant : catalog_.list_tenants()) count_tenant(tenant);
  } else {
    for (const TimelineId timeline : changed_timelines) {
      if (const auto entry = counted_tenants_.extract(timeline))
        inventory_->count_assignments(*entry.mapped(), -1);
      if (const catalog::TenantPtr tenant = catalog_.find_tenant(timeline)) count_tenant(tenant);
    }
    inventory_->update_health(get_health);
  }
  Inventory inventory = *inventory_;
  for (const auto& [timeline, tenant] : planned_tenants) {
    if (const auto entry = counted_tenants_.find(timeline); entry != counted_tenants_.end())
      inventory.count_assignments(*entry->second, -1);
    inventory.count_assignments(tenant);
  }
  return inventory;
}

void InventoryCache::count_tenant(const catalog::TenantPtr& tenant) {
  inventory_->count_assignments(*tenant);
  counted_tenants_[TimelineId(tenant->timeline())] = tenant;
}

}  // namespace baton::controller
