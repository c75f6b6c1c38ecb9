#pragma once

#include "node/node.h"

namespace baton::proxy {

/// Finds active tenants by name. It belongs to the main event loop.
class TenantResolver {
 public:
  explicit TenantResolver(node::Node& node) : node_(node), refresh_finished_(node.executor) {}

  /// Returns an error with a SQLSTATE if the tenant does not exist. Any other error is temporary.
  Task<StatusOr<catalog::TenantPtr>> resolve_tenant(std::string name, TimePoint deadline);
  /// Returns once the catalog has every change made before the call.
  Task<Status> refresh_catalog(TimePoint deadline);

 private:
  Task<> run_catalog_refresh();

  node::Node& node_;
  AsyncCondition refresh_finished_;
  uint64_t started_refresh_count_ = 0;
  uint64_t finished_refresh_count_ = 0;
  Status refresh_status_;
};

}  // namespace baton::proxy
