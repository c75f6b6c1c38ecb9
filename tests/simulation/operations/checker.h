#pragma once

#include "simulation/operations/world.h"

namespace baton::operation_simulation {

/// Checks the invariants of src/controller/operation/README.md, and reports violations to the world.
class Checker {
 public:
  Checker(World& world, bool prints_trace) : world_(world), prints_trace_(prints_trace) {}

  void check_transaction(const std::vector<catalog::ConditionalWrite>& writes);
  void check_histories();
  /// For a cluster that has had no fault and no request for a while.
  void check_quiescence();

  /// Afterwards, the records no longer describe the storage nodes.
  bool is_etcd_restored = false;

 private:
  void check_commit(const proto::Operation& previous, const proto::Operation& operation);
  void check_operation(const proto::Operation& operation);
  void check_tenant(const proto::Operation& operation, const proto::TenantRecord& previous,
                    const proto::TenantRecord& current, const std::vector<proto::Deletion>& deletions);
  void check_deletion(const proto::Operation& operation, const proto::Deletion& deletion);

  World& world_;
  bool prints_trace_;
  /// By name: the tenant that was deleted last.
  std::map<std::string, uint64_t> last_deleted_ids_;
  /// By tenant id.
  std::map<uint64_t, std::string> last_projects_;
};

}  // namespace baton::operation_simulation
