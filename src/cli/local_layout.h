#pragma once

#include <map>
#include <string>
#include <vector>

#include "runtime/settings.h"

namespace baton::cli {

/// One node of a cluster that `baton up` runs.
struct LocalNode {
  std::string id;
  std::string role;
  /// 0 for the first node of its role.
  int index = 0;
  /// The RPC listener; for etcd, its client listener.
  std::string address;
  /// Every address that the node binds, by setting.
  std::map<std::string, std::string> listeners;
};

/// The shape of a local cluster, stored as the table [local] of cluster.toml.
struct LocalLayout {
  static constexpr int kPortCount = 1000;
  /// The proxies' TLS identity, in the cluster's directory.
  static constexpr const char* kCertificateFile = "proxy.crt";
  static constexpr const char* kKeyFile = "proxy.key";
  /// Nodes per role that the port range has room for.
  static const std::map<std::string, int> kMaxNodeCounts;

  std::string host = "127.0.0.1";
  int base_port = 6432;
  std::map<std::string, int> node_counts = {
      {"keeper", 3}, {"pageserver", 2}, {"agent", 2}, {"proxy", 1}, {"controller", 1}};

  static LocalLayout read(Settings& settings);

  [[nodiscard]] std::vector<LocalNode> list_nodes() const;

  /// Returns the content of cluster.toml.
  [[nodiscard]] std::string format_cluster_file() const;

  /// Returns a node's settings. Paths are relative to the cluster's directory.
  [[nodiscard]] std::map<std::string, std::string> make_node_settings(const LocalNode& node,
                                                                      const std::string& blob_key) const;

 private:
  [[nodiscard]] std::string get_address(int port_offset) const;
  [[nodiscard]] std::string format_catalog_peers() const;
};

/// Returns the URL of the listener at "host:port", with https:// unless the host is a loopback address.
std::string make_http_url(const std::string& address);

/// Returns TOML with one `key = "value"` line per entry.
std::string format_settings(const std::map<std::string, std::string>& settings);

}  // namespace baton::cli
