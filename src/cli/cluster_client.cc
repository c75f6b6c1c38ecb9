#include "cli/cluster_client.h"

#include "catalog/catalog_cache.h"
#include "catalog/feature_level.h"
#include "common/version.h"
#include "node/catalog_peers.h"
#include "node/node_options.h"

namespace baton::cli {
namespace {

/// The short timeout skips a frozen node quickly; the long one tolerates a slow network.
constexpr Duration kShortProbeTimeout = 300ms;
constexpr Duration kLongProbeTimeout = 3s;
constexpr const char* kCatalogCopyFile = "catalog.cache";

bool is_controller_without_etcd(const proto::NodeStatus& status) {
  return status.role() == "controller" && status.is_catalog_stale();
}

/// `baton up` writes catalog_peers to cluster.toml, and a deployment has them in site.toml.
std::vector<std::string> read_catalog_peers(const std::filesystem::path& directory,
                                            Settings& cluster_settings) {
  std::vector<std::string> peers = cluster_settings.get_list("catalog_peers");
  if (auto site = Settings::load(directory / ClusterClient::kSiteFile, {}); site.ok())
    std::ranges::move(site->get_list("catalog_peers"), std::back_inserter(peers));
  return peers;
}

}  // namespace

StatusOr<std::unique_ptr<ClusterClient>> ClusterClient::open(const std::filesystem::path& directory) {
  auto settings = Settings::load(directory / kClusterFile, {});
  if (absl::IsNotFound(settings.status())) {
    return make_error(StatusCode::kNotFound,
                      "there is no cluster in {}: run `baton up`, or name one with --dir",
                      std::filesystem::absolute(directory).string());
  }
  RETURN_IF_ERROR(settings.status());
  const std::filesystem::path secret_file = directory / settings->get_required_string("secret_file");
  auto etcd_endpoints = node::read_etcd_endpoints(*settings);
  auto catalog_peers = read_catalog_peers(directory, *settings);
  std::optional<LocalLayout> layout;
  if (!settings->get_string("local.base_port", "").empty()) layout = LocalLayout::read(*settings);
  RETURN_IF_ERROR(settings->validate());
  ASSIGN_OR_RETURN(const auto secret, rpc::ClusterSecret::load(secret_file));

  std::unique_ptr<ClusterClient> cluster(new ClusterClient(secret));
  cluster->directory_ = std::filesystem::canonical(directory);
  cluster->secret_file_ = secret_file;
  cluster->etcd_endpoints_ = std::move(etcd_endpoints);
  ASSIGN_OR_RETURN(cluster->etcd_tls_.identity, secret.get_etcd_identity());
  cluster->catalog_peers_ = std::move(catalog_peers);
  cluster->local_layout_ = std::move(layout);
  return cluster;
}

std::vector<NodeProcess> ClusterClient::list_local_nodes() const {
  std::vector<NodeProcess> nodes;
  if (!local_layout_) return nodes;
  for (const LocalNode& node : local_layout_->list_nodes()) nodes.emplace_back(directory_, node);
  return nodes;
}

std::optional<proto::CatalogSnapshot> ClusterClient::read_catalog_copy() const {
  proto::CatalogSnapshot copy;
  if (!read_message_file(directory_ / kCatalogCopyFile, copy).ok()) return std::nullopt;
  return copy;
}

StatusOr<proto::CatalogSnapshot> ClusterClient::load_catalog() {
  is_catalog_local_copy_ = false;
  catalog::EtcdClient etcd = make_etcd_client(600ms);
  auto snapshot = catalog::read_catalog(etcd);
  // An etcd without an identity is new or has lost its data.
  if (snapshot.ok() && snapshot->catalog_id() != 0) {
    if (const StatusOr<uint32_t> level = catalog::read_feature_level(etcd); level.ok())
      feature_level_ = *level;
    RETURN_IF_ERROR(check_feature_level_is_known(feature_level_.value_or(0), "etcd"));
    write_message_file(directory_ / kCatalogCopyFile, *snapshot, Durability::kUnsynced).IgnoreError();
    return snapshot;
  }
  const std::optional<proto::CatalogSnapshot> copy = read_catalog_copy();
  std::vector<std::string> addresses = catalog_peers_;
  for (const auto& record : (copy ? *copy : proto::CatalogSnapshot::default_instance()).nodes()) {
    if (record.role() == "proxy") addresses.push_back(record.node().address());
  }
  auto cached = run(node::fetch_cached_catalog(&client_, addresses, 500ms));
  if (cached.ok() && cached->catalog_id() != 0) return cached;
  is_catalog_local_copy_ = copy.has_value();
  if (copy) return *copy;
  if (snapshot.ok()) return snapshot;
  return add_context(snapshot.status(), "cannot read the catalog (is the cluster running?)");
}

StatusOr<const proto::CatalogSnapshot*> ClusterClient::get_catalog() {
  if (!catalog_) {
    ASSIGN_OR_RETURN(catalog_, load_catalog());
  }
  return &*catalog_;
}

StatusOr<proto::CatalogSnapshot> ClusterClient::read_records(const std::string& prefix) {
  if (!catalog_) {
    catalog::EtcdClient etcd = make_etcd_client(300ms);
    const auto range = etcd.get_prefix(prefix);
    if (range.ok() && etcd.get(catalog::kIdentityKey).value_or(std::nullopt))
      return catalog::decode_catalog(*range);
  }
  ASSIGN_OR_RETURN(const auto* catalog, get_catalog());
  return *catalog;
}

StatusOr<proto::TenantRecord> ClusterClient::find_tenant(const std::string& name) {
  ASSIGN_OR_RETURN(const auto records, read_records(catalog::get_tenant_key(name)));
  for (const auto& tenant : records.tenants()) {
    if (tenant.name() == name && tenant.state() == proto::TenantRecord::ACTIVE) return tenant;
  }
  return make_error(StatusCode::kNotFound, "tenant {:?} does not exist", name);
}

StatusOr<std::vector<proto::NodeRecord>> ClusterClient::list_nodes(const std::string& role) {
  ASSIGN_OR_RETURN(const auto records, read_records(catalog::kNodePrefix));
  std::vector<proto::NodeRecord> nodes;
  for (const auto& record : records.nodes()) {
    if (role.empty() || record.role() == role) nodes.push_back(record);
  }
  return nodes;
}

StatusOr<std::string> ClusterClient::find_live_address(const std::string& role) {
  const std::filesystem::path path = directory_ / (role + ".address");
  if (const StatusOr<std::string> address = read_file(path); address.ok()) {
    const auto status =
        run(client_.call<proto::NodeStatus>(*address, proto::GetNodeStatusRequest(), kShortProbeTimeout));
    if (status.ok() && status->role() == role && !is_controller_without_etcd(*status)) return address;
  }
  ASSIGN_OR_RETURN(const auto nodes, list_nodes(role));
  ASSIGN_OR_RETURN(const auto node, select_live_node(nodes, role));
  write_file_atomically(path, node.address(), Durability::kUnsynced).IgnoreError();
  return node.address();
}

StatusOr<proto::NodeAddress> ClusterClient::select_live_node(const std::vector<proto::NodeRecord>& nodes,
                                                             std::string_view description) {
  Status error = absl::UnavailableError("none is registered");
  for (const Duration timeout : {kShortProbeTimeout, kLongProbeTimeout}) {
    const proto::NodeAddress* fallback_node = nullptr;
    for (const auto& record : nodes) {
      const auto status = run(
          client_.call<proto::NodeStatus>(record.node().address(), proto::GetNodeStatusRequest(), timeout));
      error = status.status();
      if (!status.ok()) continue;
      if (!is_controller_without_etcd(*status)) return record.node();
      if (fallback_node == nullptr) fallback_node = &record.node();
    }
    if (fallback_node != nullptr) return *fallback_node;
  }
  return add_context(error, fmt::format("no {} is running", description));
}

}  // namespace baton::cli
