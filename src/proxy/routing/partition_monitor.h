#pragma once

#include <string>
#include <vector>

#include "node/node.h"

namespace baton::proxy {

/// Detects that this proxy is cut off: no node outside its failure domain answers, so no tenant has a quorum
/// here. A failure domain is a zone, or a host unless the keepers are in three zones. It belongs to the main
/// event loop.
class PartitionMonitor {
 public:
  explicit PartitionMonitor(node::Node& node)
      : node_(node), client_(node.executor, node.secret.get_cluster_credential()) {}

  /// Never returns.
  Task<> run();
  /// Returns an error while the proxy is cut off.
  [[nodiscard]] Status check_connectivity() const;
  /// Whether the proxy is cut off and another failure domain has a proxy. Without one, clients do better to
  /// wait here.
  [[nodiscard]] bool should_refuse_clients() const { return is_cut_off_ && has_remote_proxy_; }

 private:
  /// Returns the addresses of a few nodes of each role outside this failure domain, or none if there are
  /// fewer than three domains.
  std::vector<std::string> select_remote_nodes();
  Task<bool> probe_node(std::string address, Duration timeout);

  node::Node& node_;
  /// A timeout closes the connection, which must not affect the node's other calls.
  rpc::Client client_;
  bool is_cut_off_ = false;
  bool has_remote_proxy_ = false;
};

}  // namespace baton::proxy
