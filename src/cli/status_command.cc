#include <map>

#include "cli/commands.h"
#include "cli/table.h"
#include "cluster_status/etcd_members.h"

namespace baton::cli {
namespace {

using cluster_status::NodeReports;

/// Returns the registered nodes and etcd members, and local nodes that have never registered.
std::vector<proto::NodeRecord> list_all_nodes(const ClusterClient& cluster,
                                              const proto::CatalogSnapshot& catalog) {
  std::map<std::string, proto::NodeRecord> records;
  const auto add_record = [&](const std::string& id, const std::string& role, const std::string& address) {
    records[id].set_role(role);
    records[id].mutable_node()->set_id(id);
    records[id].mutable_node()->set_address(address);
  };
  for (const NodeProcess& process : cluster.list_local_nodes()) {
    add_record(process.get_node().id, process.get_node().role, process.get_node().address);
  }
  for (const auto& record : cluster_status::make_etcd_records(cluster.get_etcd_endpoints()))
    records[record.node().id()] = record;
  for (const auto& record : catalog.nodes()) records[record.node().id()] = record;
  std::vector<proto::NodeRecord> nodes;
  nodes.reserve(records.size());
  for (auto& [id, record] : records) nodes.push_back(std::move(record));
  return nodes;
}

/// The cause may then be this program's version or secret.
void warn_if_no_node_answers(const std::vector<proto::NodeRecord>& nodes,
                             const std::vector<Status>& results) {
  Status error;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (nodes[index].role() == "etcd") continue;
    if (results[index].ok()) return;
    error.Update(results[index]);
  }
  if (!error.ok()) fmt::print(stderr, "warning: no node answers: {}\n", error);
}

NodeReports query_nodes(ClusterClient& cluster, const std::vector<proto::NodeRecord>& nodes) {
  NodeReports reports;
  asio::thread_pool pool(cluster.get_etcd_endpoints().size());
  std::vector<Task<Status>> tasks;
  tasks.reserve(nodes.size());
  for (const auto& record : nodes) {
    tasks.push_back(
        record.role() == "etcd"
            ? cluster_status::query_etcd(pool.get_executor(), record.node(), cluster.get_etcd_tls(), &reports)
            : cluster_status::query_node(&cluster.get_client(), record, &reports));
  }
  warn_if_no_node_answers(nodes, cluster.run(await_all(std::move(tasks))));
  return reports;
}

Json describe_local_node(const proto::NodeRecord& record, const NodeReports& reports,
                         const std::vector<NodeProcess>& local_nodes) {
  Json node = cluster_status::describe_node(record, reports);
  for (const NodeProcess& local_node : local_nodes) {
    if (local_node.get_node().id != record.node().id() || !node["pid"].is_null()) continue;
    node["data_dir"] = local_node.get_data_directory();
    const auto process = local_node.find_process();
    if (!process) continue;
    // `baton serve etcd` supervises the etcd process, which is the one that signals should reach.
    const auto child_pids =
        record.role() == "etcd" ? list_child_processes(process->pid) : std::vector<pid_t>();
    node["pid"] = child_pids.empty() ? process->pid : child_pids.front();
  }
  return node;
}

/// Prints each distinct problem once, with the first few of its tenants.
void print_problems(const Json& document) {
  constexpr size_t kMaxNameCount = 5;
  std::map<std::string, std::vector<std::string>> names_by_problem;
  std::map<std::string, size_t> health_counts;
  for (const Json& tenant : document["tenants"]) {
    ++health_counts[tenant["health"].get<std::string>()];
    for (const Json& problem : tenant["problems"])
      names_by_problem[problem.get<std::string>()].push_back(tenant["name"].get<std::string>());
  }
  if (names_by_problem.empty()) return;
  fmt::print("\nTenants: {} unavailable, {} degraded\n", health_counts["unavailable"],
             health_counts["degraded"]);
  for (auto& [problem, names] : names_by_problem) {
    if (const size_t name_count = names.size(); name_count > kMaxNameCount) {
      names.resize(kMaxNameCount);
      names.push_back(fmt::format("{} more", name_count - kMaxNameCount));
    }
    fmt::print("  {} ({})\n", problem, fmt::join(names, ", "));
  }
  for (const Json& node : document["nodes"]) {
    if (node.contains("upload_error"))
      fmt::print("  {} cannot upload: {}\n", node.value("id", ""), node.value("upload_error", ""));
  }
}

void print_waits(const Json& nodes) {
  std::vector<std::string> lines;
  for (const Json& node : nodes) {
    for (const Json& wait : node["waits"]) {
      lines.push_back(wait["description"].get<std::string>());
      if (!wait["timelines"].empty())
        lines.back() += fmt::format(" (timelines: {})", wait["timelines"].size());
    }
  }
  if (!lines.empty()) fmt::print("\nWaits:\n  {}\n", fmt::join(lines, "\n  "));
}

Json sort_by_health(const Json& tenants) {
  Json sorted_tenants = Json::array();
  for (const char* health : {"unavailable", "degraded", "ok"}) {
    std::copy_if(tenants.begin(), tenants.end(), std::back_inserter(sorted_tenants),
                 [&](const Json& tenant) { return tenant["health"] == health; });
  }
  return sorted_tenants;
}

Status print_status(ClusterClient& cluster, bool is_json) {
  const Json document = make_status_document(cluster);
  if (is_json) {
    print_json(document);
  } else {
    print_table(document["nodes"], {"id", "role", "zone", "state", "pid", "address", "version"});
    fmt::print("\n");
    print_table(sort_by_health(document["tenants"]), {"name", "state", "term", "commit_lsn", "primary",
                                                      "replicas", "keepers", "pageservers", "health"});
    print_problems(document);
    print_waits(document["nodes"]);
  }
  return OkStatus();
}

}  // namespace

Json make_status_document(ClusterClient& cluster) {
  const proto::CatalogSnapshot& catalog =
      *cluster.get_catalog().value_or(&proto::CatalogSnapshot::default_instance());
  const auto nodes = list_all_nodes(cluster, catalog);
  const NodeReports reports = query_nodes(cluster, nodes);
  const auto local_nodes = cluster.list_local_nodes();
  Json document = {{"nodes", Json::array()}, {"tenants", Json::array()}};
  const std::optional<uint32_t> level = cluster.get_feature_level();
  document["cluster_feature_level"] = level ? Json(*level) : Json();
  for (const auto& record : nodes)
    document["nodes"].push_back(describe_local_node(record, reports, local_nodes));
  for (const auto& record : catalog.tenants()) {
    if (record.state() == proto::TenantRecord::ACTIVE)
      document["tenants"].push_back(describe_tenant(record, reports));
  }
  return document;
}

void add_status_command(CLI::App& app, CommandLine& command_line) {
  const auto is_json = std::make_shared<bool>();
  command_line
      .add_cluster_command(app, "status", "Show nodes and tenants",
                           [is_json](ClusterClient& cluster) { return print_status(cluster, *is_json); })
      ->add_flag("--json", *is_json, "Print JSON");
}

}  // namespace baton::cli
