#include <map>

#include "catalog/etcd_client.h"
#include "cli/commands.h"
#include "cli/table.h"
#include "cluster_status/node_reports.h"

namespace baton::cli {
namespace {

using cluster_status::kNodeTimeout;
using cluster_status::NodeReports;

Task<Status> query_etcd(Executor blocking_executor, proto::NodeAddress member, std::string endpoint,
                        http::TlsOptions tls, NodeReports* reports) {
  CO_RETURN_IF_ERROR(co_await run_blocking(blocking_executor, [&] {
    return catalog::EtcdClient({endpoint}, kNodeTimeout, tls).get("probe").status();
  }));
  reports->node_statuses[member.id()];
  co_return OkStatus();
}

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
  for (size_t index = 0; index < cluster.get_etcd_endpoints().size(); ++index) {
    const std::string& endpoint = cluster.get_etcd_endpoints()[index];
    add_record(fmt::format("etcd-{}", index + 1), "etcd", endpoint);
  }
  for (const auto& record : catalog.nodes()) records[record.node().id()] = record;
  std::vector<proto::NodeRecord> nodes;
  nodes.reserve(records.size());
  for (auto& [id, record] : records) nodes.push_back(std::move(record));
  return nodes;
}

NodeReports query_nodes(ClusterClient& cluster, const std::vector<proto::NodeRecord>& nodes) {
  NodeReports reports;
  asio::thread_pool pool(cluster.get_etcd_endpoints().size());
  std::vector<Task<Status>> tasks;
  tasks.reserve(nodes.size());
  for (const auto& record : nodes) {
    tasks.push_back(record.role() == "etcd"
                        ? query_etcd(pool.get_executor(), record.node(), record.node().address(),
                                     cluster.get_etcd_tls(), &reports)
                        : cluster_status::query_node(&cluster.get_client(), record, &reports));
  }
  cluster.run(await_all(std::move(tasks)));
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

Status print_status(ClusterClient& cluster, bool is_json) {
  const Json document = make_status_document(cluster);
  if (is_json) {
    print_json(document);
  } else {
    print_table(document["nodes"], {"id", "role", "zone", "state", "pid", "address"});
    fmt::print("\n");
    print_table(document["tenants"],
                {"name", "state", "term", "commit_lsn", "primary", "replicas", "keepers", "pageservers"});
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
