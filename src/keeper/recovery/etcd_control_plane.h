#pragma once

#include <memory>
#include <string>

#include "catalog/catalog_cache.h"
#include "keeper/environment.h"

namespace baton::keeper {

/// Keeps the marker in etcd, outside the catalog that every node watches. One thread calls it.
class EtcdControlPlane : public ControlPlane {
 public:
  EtcdControlPlane(std::shared_ptr<catalog::EtcdClient> etcd, std::shared_ptr<catalog::CatalogCache> catalog,
                   const std::string& keeper_id)
      : etcd_(std::move(etcd)), catalog_(std::move(catalog)), key_("/baton/v1/witness/" + keeper_id) {}

  StatusOr<std::optional<proto::DiskMarker>> read_marker() override;
  Status write_marker(const proto::DiskMarker& marker) override;
  StatusOr<std::vector<proto::TenantRecord>> list_tenants() override;

 private:
  std::shared_ptr<catalog::EtcdClient> etcd_;
  std::shared_ptr<catalog::CatalogCache> catalog_;
  std::string key_;
  /// The key's revision when it was last read or written.
  int64_t revision_ = 0;
};

}  // namespace baton::keeper
