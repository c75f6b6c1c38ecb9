#include <absl/synchronization/notification.h>

#include <future>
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

/// By address: the error of a node that has not answered within kNodeTimeout.
using TimeoutErrors = std::map<std::string, Status>;

Task<Status> probe_node(const ClusterClient* cluster, rpc::Client* client, Executor blocking_executor,
                        proto::NodeRecord record, TimeoutErrors* errors) {
  const TimePoint deadline = Clock::now() + cluster_status::kNodeTimeout;
  Status status;
  if (record.role() == "etcd") {
    NodeReports reports;
    status = co_await cluster_status::query_etcd(blocking_executor, record.node(), cluster->get_etcd_tls(),
                                                 &reports);
  } else {
    status = (co_await client->call<proto::NodeStatus>(record.node().address(), proto::GetNodeStatusRequest(),
                                                       cluster_status::kNodeTimeout))
                 .status();
  }
  if (!status.ok() && Clock::now() >= deadline) (*errors)[record.node().address()] = status;
  co_return status;
}

/// Probes the nodes that are known without the current catalog. Thread-safe.
TimeoutErrors find_unresponsive_nodes(const ClusterClient& cluster) {
  std::vector<proto::NodeRecord> nodes =
      list_all_nodes(cluster, cluster.read_catalog_copy().value_or(proto::CatalogSnapshot()));
  for (const std::string& address : cluster.get_catalog_peers())
    nodes.emplace_back().mutable_node()->set_address(address);
  asio::io_context context(1);
  rpc::Client client(context.get_executor(), cluster.get_secret().get_cluster_credential());
  asio::thread_pool pool(cluster.get_etcd_endpoints().size());
  TimeoutErrors errors;
  std::vector<Task<Status>> tasks;
  tasks.reserve(nodes.size());
  for (const auto& record : nodes)
    tasks.push_back(probe_node(&cluster, &client, pool.get_executor(), record, &errors));
  run_until_complete(context, await_all(std::move(tasks)));
  return errors;
}

/// A frozen machine delays both the catalog and its own nodes' answers. If the catalog is late, this waits
/// for both at the same time.
std::pair<StatusOr<const proto::CatalogSnapshot*>, TimeoutErrors> load_catalog_and_probe_nodes(
    ClusterClient& cluster) {
  constexpr Duration kProbeDelay = 100ms;
  absl::Notification catalog_loaded;
  std::future<TimeoutErrors> errors = std::async(std::launch::async, [&] {
    return catalog_loaded.WaitForNotificationWithTimeout(absl::FromChrono(kProbeDelay))
               ? TimeoutErrors()
               : find_unresponsive_nodes(cluster);
  });
  auto catalog = cluster.get_catalog();
  catalog_loaded.Notify();
  return {std::move(catalog), errors.get()};
}

NodeReports query_nodes(ClusterClient& cluster, const std::vector<proto::NodeRecord>& nodes,
                        const TimeoutErrors& timeout_errors) {
  NodeReports reports;
  asio::thread_pool pool(cluster.get_etcd_endpoints().size());
  const auto query = [&](proto::NodeRecord record) -> Task<Status> {
    if (const auto error = timeout_errors.find(record.node().address()); error != timeout_errors.end()) {
      reports.add_registration(record);
      co_return error->second;
    }
    if (record.role() != "etcd")
      co_return co_await cluster_status::query_node(&cluster.get_client(), record, &reports);
    co_return co_await cluster_status::query_etcd(pool.get_executor(), record.node(), cluster.get_etcd_tls(),
                                                  &reports);
  };
  std::vector<Task<Status>> tasks;
  tasks.reserve(nodes.size());
  for (const auto& record : nodes) tasks.push_back(query(record));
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
  Status catalog_error;
  const Json document = make_status_document(cluster, &catalog_error);
  if (cluster.is_catalog_local_copy()) {
    fmt::print(stderr,
               "warning: neither etcd nor a node has sent the catalog; the copy in {} may lack later nodes "
               "and tenants\n",
               cluster.get_directory().string());
  }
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
  return add_context(catalog_error, "the tenants and the registered nodes are unknown");
}

}  // namespace

Json make_status_document(ClusterClient& cluster, Status* catalog_error) {
  const auto [loaded_catalog, timeout_errors] = load_catalog_and_probe_nodes(cluster);
  if (catalog_error != nullptr) *catalog_error = loaded_catalog.status();
  const proto::CatalogSnapshot& catalog =
      *loaded_catalog.value_or(&proto::CatalogSnapshot::default_instance());
  const auto nodes = list_all_nodes(cluster, catalog);
  const NodeReports reports = query_nodes(cluster, nodes, timeout_errors);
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
