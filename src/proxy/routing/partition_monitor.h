#pragma once

#include <set>
#include <string>
#include <vector>

#include "node/node.h"

namespace baton::proxy {

/// Detects that this proxy is cut off from a tenant: no node outside its failure domain answers, and the
/// keepers that answer inside it are no quorum of that tenant. A failure domain is a zone, or a host unless
/// the keepers are in three zones. It belongs to the main event loop.
class PartitionMonitor {
 public:
  explicit PartitionMonitor(node::Node& node)
      : node_(node), client_(node.executor, node.secret.get_cluster_credential()) {}

  /// Never returns.
  Task<> run();
  /// Returns an error while the proxy is cut off from the tenant or, if there is none of that name, from all.
  [[nodiscard]] Status check_connectivity(const std::string& tenant_name = "") const;
  /// Whether the proxy is cut off and another failure domain has a proxy. Without one, clients do better to
  /// wait here.
  [[nodiscard]] bool should_refuse_clients(const std::string& tenant_name) const {
    return has_remote_proxy_ && !check_connectivity(tenant_name).ok();
  }

 private:
  struct Sample {
    /// A few nodes of each role outside this failure domain.
    std::vector<std::string> remote_addresses;
    std::vector<catalog::NodePtr> local_keepers;
  };

  /// The result is empty if there are fewer than three domains.
  Sample select_nodes();
  Task<bool> probe_node(std::string address, Duration timeout);
  Task<bool> probe_remote_node(std::string address, Duration timeout);

  node::Node& node_;
  /// A timeout closes the connection, which must not affect the node's other calls.
  rpc::Client client_;
  bool is_cut_off_ = false;
  bool has_remote_proxy_ = false;
  /// The keepers of this failure domain that answered the last sample.
  std::set<std::string> local_keeper_ids_;
};

}  // namespace baton::proxy
