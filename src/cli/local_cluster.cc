#include "cli/local_cluster.h"

#include <thread>

#include "catalog/etcd_client.h"
#include "cli/roles.h"
#include "common/certificates.h"
#include "common/version.h"

namespace baton::cli {
namespace {

namespace fs = std::filesystem;

constexpr Duration kStartTimeout = 60s;

StatusOr<LocalLayout> load_layout(const fs::path& directory, const UpOptions& options) {
  std::error_code error;
  if (!fs::exists(directory / ClusterClient::kClusterFile, error)) {
    if (fs::exists(directory, error) &&
        !(fs::is_directory(directory, error) && fs::is_empty(directory, error))) {
      return make_error(StatusCode::kFailedPrecondition, "{} is neither an empty directory nor a cluster's",
                        directory.string());
    }
    LocalLayout layout;
    layout.host = options.host.value_or(layout.host);
    layout.base_port = options.base_port.value_or(layout.base_port);
    for (auto& [role, count] : layout.node_counts) count = options.node_counts.at(role).value_or(count);
    return layout;
  }
  ASSIGN_OR_RETURN(const auto cluster, ClusterClient::open(directory));
  if (!cluster->get_local_layout()) {
    return make_error(StatusCode::kFailedPrecondition, "{} describes a remote cluster", directory.string());
  }
  LocalLayout layout = *cluster->get_local_layout();
  if (options.host.value_or(layout.host) != layout.host ||
      options.base_port.value_or(layout.base_port) != layout.base_port) {
    return make_error(StatusCode::kFailedPrecondition,
                      "{} is in use by the cluster with --host {} --base-port {}", directory.string(),
                      layout.host, layout.base_port);
  }
  for (auto& [role, count] : layout.node_counts) {
    if (options.node_counts.at(role).value_or(count) < count) {
      return make_error(StatusCode::kFailedPrecondition,
                        "the cluster in {} has {} nodes of role {}, and `up` only adds nodes",
                        directory.string(), count, role);
    }
    count = options.node_counts.at(role).value_or(count);
  }
  return layout;
}

/// Returns the --node-option values that apply to each node, as flags of `baton serve`.
StatusOr<std::map<std::string, std::vector<std::string>>> assign_node_options(
    const LocalLayout& layout, const std::vector<std::string>& options) {
  std::map<std::string, std::vector<std::string>> flags;
  for (const std::string& option : options) {
    const std::string target = option.substr(0, option.find('.'));
    bool is_used = false;
    for (const LocalNode& node : layout.list_nodes()) {
      if ((target != node.role && target != node.id) || option.find('=') == std::string::npos) continue;
      flags[node.id].push_back("--" + option.substr(target.size() + 1));
      is_used = true;
    }
    if (!is_used) {
      return make_error(StatusCode::kInvalidArgument,
                        "--node-option {:?} is not ROLE.KEY=VALUE or NODE_ID.KEY=VALUE", option);
    }
  }
  return flags;
}

/// Nodes that `up` adds need the key that the existing ones have.
StatusOr<std::string> read_or_generate_blob_key(const fs::path& directory) {
  for (const auto& [id, key] :
       {std::pair("blob-1", "secret_key"), std::pair("keeper-1", "object_store.secret_key")}) {
    auto settings = Settings::load(NodeProcess(directory, {.id = id}).get_config_path(), {});
    if (absl::IsNotFound(settings.status())) continue;
    RETURN_IF_ERROR(settings.status());
    return settings->get_string(key, "");
  }
  return rpc::ClusterSecret::generate_text();
}

/// Returns the node's new configuration file, or nullopt to keep the existing one.
StatusOr<std::optional<std::string>> prepare_node(const NodeProcess& process, const LocalLayout& layout,
                                                  const std::string& blob_key,
                                                  std::vector<std::string> flags) {
  const fs::path path = fs::exists(process.get_config_path()) ? process.get_config_path() : fs::path();
  ASSIGN_OR_RETURN(const Settings stored_settings, Settings::load(path, {}));
  const auto stored_values = stored_settings.get_values();
  for (const auto& [key, value] : layout.make_node_settings(process.get_node(), blob_key)) {
    if (!stored_values.contains(key)) flags.insert(flags.begin(), fmt::format("--{}={}", key, value));
  }
  ASSIGN_OR_RETURN(const Settings settings, Settings::load(path, flags));
  RETURN_IF_ERROR(add_context(check_role_settings(process.get_node().role, settings), process.get_node().id));
  if (!process.find_process()) RETURN_IF_ERROR(process.check_ports());
  return flags.empty() ? std::nullopt : std::optional(format_settings(settings.get_values()));
}

Status probe_node(ClusterClient& cluster, const LocalNode& node) {
  if (node.role == "etcd") return cluster.make_etcd_client(1s).get("probe").status();
  return cluster
      .run(cluster.get_client().call<proto::NodeStatus>(node.address, proto::GetNodeStatusRequest(), 1s))
      .status();
}

Status start_and_wait(ClusterClient& cluster, const std::vector<NodeProcess>& nodes) {
  for (const NodeProcess& process : nodes) RETURN_IF_ERROR(process.start());
  const TimePoint deadline = Clock::now() + kStartTimeout;
  for (const NodeProcess& process : nodes) {
    while (!probe_node(cluster, process.get_node()).ok()) {
      if (!process.find_process(10ms)) return process.make_start_error("exited");
      if (Clock::now() > deadline) return process.make_start_error("does not answer");
    }
  }
  return OkStatus();
}

}  // namespace

Status configure_local_cluster(const fs::path& directory, const UpOptions& options) {
  ASSIGN_OR_RETURN(const LocalLayout layout, load_layout(directory, options));
  ASSIGN_OR_RETURN(auto flags, assign_node_options(layout, options.node_options));
  const bool is_new = !fs::exists(directory / ClusterClient::kClusterFile);
  ASSIGN_OR_RETURN(const std::string blob_key, read_or_generate_blob_key(directory));

  std::vector<std::pair<fs::path, std::string>> files;
  if (is_new) files.emplace_back(directory / "secret", rpc::ClusterSecret::generate_text() + "\n");
  files.emplace_back(directory / ClusterClient::kClusterFile, layout.format_cluster_file());
  if (!fs::exists(directory / LocalLayout::kCertificateFile)) {
    ASSIGN_OR_RETURN(const TlsIdentity identity, generate_tls_identity({layout.host, "localhost"}));
    files.emplace_back(directory / LocalLayout::kKeyFile, identity.private_key);
    files.emplace_back(directory / LocalLayout::kCertificateFile, identity.certificate);
  }
  for (const LocalNode& node : layout.list_nodes()) {
    const NodeProcess process(directory, node);
    ASSIGN_OR_RETURN(const auto content, prepare_node(process, layout, blob_key, flags[node.id]));
    if (content) files.emplace_back(process.get_config_path(), *content);
  }

  RETURN_IF_ERROR(make_directories(directory / "nodes"));
  std::error_code ignored;
  if (is_new) fs::permissions(directory, fs::perms::owner_all, ignored);
  for (const auto& [path, content] : files) RETURN_IF_ERROR(write_file_atomically(path, content));
  return OkStatus();
}

Status start_nodes(ClusterClient& cluster, const std::vector<NodeProcess>& nodes) {
  std::vector<NodeProcess> stopped_nodes;
  // A process that was just killed needs a moment to release its ports.
  const TimePoint exit_deadline = Clock::now() + 1s;
  for (const NodeProcess& process : nodes) {
    if (!process.find_process(std::max<Duration>(exit_deadline - Clock::now(), 0s))) {
      stopped_nodes.push_back(process);
    } else if (const Status status = probe_node(cluster, process.get_node());
               may_be_version_mismatch(status)) {
      return make_error(StatusCode::kFailedPrecondition,
                        "{} runs with another version or secret, so run `baton down` first: {}",
                        process.get_node().id, status);
    }
  }
  Status status = start_and_wait(cluster, stopped_nodes);
  if (!status.ok()) stop_nodes(stopped_nodes).IgnoreError();
  return status;
}

Status stop_nodes(const std::vector<NodeProcess>& nodes) {
  const std::vector<std::vector<std::string>> stages = {
      {"controller", "proxy", "agent"}, {"pageserver", "keeper"}, {"blob", "etcd"}};
  Status status;
  for (const auto& roles : stages) {
    const auto is_in_stage = [&](const NodeProcess& process) {
      return std::ranges::count(roles, process.get_node().role) > 0;
    };
    for (const NodeProcess& process : nodes) {
      if (is_in_stage(process)) process.request_stop();
    }
    for (const NodeProcess& process : nodes) {
      if (is_in_stage(process)) status.Update(process.wait_until_stopped());
    }
  }
  return status;
}

}  // namespace baton::cli
