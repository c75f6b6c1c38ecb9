#pragma once

#include <memory>
#include <string>

#include "catalog/catalog_cache.h"
#include "keeper/environment.h"

namespace baton::keeper {

std::string make_witness_key(const std::string& keeper_id);

/// Keeps the witness records in etcd, outside the catalog that every node watches. One thread calls it.
class EtcdControlPlane : public ControlPlane {
 public:
  EtcdControlPlane(std::shared_ptr<catalog::EtcdClient> etcd, std::shared_ptr<catalog::CatalogCache> catalog,
                   std::string keeper_id)
      : etcd_(std::move(etcd)), catalog_(std::move(catalog)), keeper_id_(std::move(keeper_id)) {}

  StatusOr<proto::WitnessRecord> read_witness_record(const std::string& keeper_id) override;
  Status write_witness_record(const proto::WitnessRecord& record) override;
  StatusOr<std::vector<proto::TenantRecord>> list_tenants() override;

 private:
  std::shared_ptr<catalog::EtcdClient> etcd_;
  std::shared_ptr<catalog::CatalogCache> catalog_;
  std::string keeper_id_;
  /// The revision of this keeper's record when it was last read or written.
  int64_t revision_ = 0;
};

}  // namespace baton::keeper
