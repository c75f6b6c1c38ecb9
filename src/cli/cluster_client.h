#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "catalog/etcd_client.h"
#include "cli/node_process.h"
#include "protocol/catalog.pb.h"
#include "rpc/client.h"

namespace baton::cli {

inline constexpr Duration kControllerTimeout = 120s;

/// A command's blocking access to the cluster that a directory's cluster.toml describes.
class ClusterClient {
 public:
  static constexpr const char* kClusterFile = "cluster.toml";
  static constexpr const char* kSiteFile = "site.toml";

  static StatusOr<std::unique_ptr<ClusterClient>> open(const std::filesystem::path& directory);

  /// Null for a cluster that `baton up` does not run.
  [[nodiscard]] const std::optional<LocalLayout>& get_local_layout() const { return local_layout_; }
  [[nodiscard]] std::vector<NodeProcess> list_local_nodes() const;
  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  [[nodiscard]] const std::filesystem::path& get_secret_file() const { return secret_file_; }
  [[nodiscard]] const std::vector<std::string>& get_etcd_endpoints() const { return etcd_endpoints_; }

  [[nodiscard]] const http::TlsOptions& get_etcd_tls() const { return etcd_tls_; }
  [[nodiscard]] catalog::EtcdClient make_etcd_client(Duration timeout) const {
    return catalog::EtcdClient(etcd_endpoints_, timeout, etcd_tls_);
  }

  /// Reads the catalog from etcd, else from the nodes' caches, else from this directory's last copy,
  /// within 1.5 s. Later calls return the same snapshot until `invalidate_catalog`.
  StatusOr<const proto::CatalogSnapshot*> get_catalog();
  void invalidate_catalog() { catalog_.reset(); }
  /// Whether get_catalog has returned this directory's copy, which may lack later changes.
  [[nodiscard]] bool is_catalog_local_copy() const { return is_catalog_local_copy_; }
  /// Returns this directory's copy of the catalog. Thread-safe.
  [[nodiscard]] std::optional<proto::CatalogSnapshot> read_catalog_copy() const;
  [[nodiscard]] const std::vector<std::string>& get_catalog_peers() const { return catalog_peers_; }

  /// Returns the cluster's feature level if get_catalog has read etcd.
  [[nodiscard]] std::optional<uint32_t> get_feature_level() const { return feature_level_; }

  /// Returns an ACTIVE tenant.
  StatusOr<proto::TenantRecord> find_tenant(const std::string& name);
  /// An empty `role` selects every node.
  StatusOr<std::vector<proto::NodeRecord>> list_nodes(const std::string& role = "");

  /// Returns the first of `nodes` that answers, preferring earlier ones. A controller without etcd ranks
  /// last.
  StatusOr<proto::NodeAddress> select_live_node(const std::vector<proto::NodeRecord>& nodes,
                                                std::string_view description);

  /// Tries the node that the previous command used first, which saves a connection to etcd.
  StatusOr<std::string> find_live_address(const std::string& role);

  /// Sends `request` to a running node of `role`.
  template <class Reply, class Request>
  StatusOr<Reply> call_role(const std::string& role, const Request& request, Duration timeout) {
    ASSIGN_OR_RETURN(const std::string address, find_live_address(role));
    return run(client_.call<Reply>(address, request, timeout));
  }

  template <class Result>
  Result run(Task<Result> task) {
    return run_until_complete(context_, std::move(task));
  }
  rpc::Client& get_client() { return client_; }
  [[nodiscard]] const rpc::ClusterSecret& get_secret() const { return secret_; }

 private:
  explicit ClusterClient(const rpc::ClusterSecret& secret)
      : secret_(secret), client_(context_.get_executor(), secret.get_cluster_credential()) {}

  StatusOr<proto::CatalogSnapshot> load_catalog();
  /// Returns at least the records whose keys have `prefix`. Reading thousands would dominate a command.
  StatusOr<proto::CatalogSnapshot> read_records(const std::string& prefix);

  rpc::ClusterSecret secret_;
  asio::io_context context_{1};
  rpc::Client client_;
  std::filesystem::path directory_;
  std::filesystem::path secret_file_;
  std::vector<std::string> etcd_endpoints_;
  http::TlsOptions etcd_tls_;
  std::vector<std::string> catalog_peers_;
  std::optional<LocalLayout> local_layout_;
  std::optional<proto::CatalogSnapshot> catalog_;
  bool is_catalog_local_copy_ = false;
  std::optional<uint32_t> feature_level_;
};

}  // namespace baton::cli
