#include <map>

#include "catalog/etcd_client.h"
#include "cli/commands.h"
#include "cli/table.h"
#include "consensus/quorum.h"
#include "protocol/agent.pb.h"

namespace baton::cli {
namespace {

constexpr Duration kNodeTimeout = 1s;

/// What the nodes answered.
struct Survey {
  std::map<std::string, proto::NodeStatus> node_statuses;
  std::multimap<uint64_t, proto::LogState> log_states;
  /// By timeline: the agent and its compute.
  std::multimap<uint64_t, std::pair<std::string, proto::ComputeInfo>> computes;
};

Task<Status> survey_node(rpc::Client* client, proto::NodeRecord record, Survey* survey) {
  const TimePoint deadline = Clock::now() + kNodeTimeout;
  const std::string address = record.node().address();
  CO_ASSIGN_OR_RETURN(auto status, co_await client->call<proto::NodeStatus>(
                                       address, proto::GetNodeStatusRequest(), kNodeTimeout));
  if (record.role() == "keeper") {
    CO_ASSIGN_OR_RETURN(auto list, co_await client->call<proto::LogStateList>(
                                       address, proto::ListLogsRequest(), deadline - Clock::now()));
    for (auto& state : *list.mutable_logs()) survey->log_states.emplace(state.timeline(), std::move(state));
  } else if (record.role() == "agent") {
    CO_ASSIGN_OR_RETURN(const auto list, co_await client->call<proto::ComputeList>(
                                             address, proto::ListComputesRequest(), deadline - Clock::now()));
    for (const auto& compute : list.computes())
      survey->computes.emplace(compute.timeline(), std::pair(status.id(), compute));
  }
  survey->node_statuses[record.node().id()] = std::move(status);
  co_return OkStatus();
}

Task<Status> survey_etcd(Executor blocking_executor, proto::NodeAddress member, std::string endpoint,
                         http::TlsOptions tls, Survey* survey) {
  CO_RETURN_IF_ERROR(co_await run_blocking(blocking_executor, [&] {
    return catalog::EtcdClient({endpoint}, kNodeTimeout, tls).get("probe").status();
  }));
  survey->node_statuses[member.id()];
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

Survey survey_nodes(ClusterClient& cluster, const std::vector<proto::NodeRecord>& nodes) {
  Survey survey;
  asio::thread_pool pool(cluster.get_etcd_endpoints().size());
  std::vector<Task<Status>> tasks;
  tasks.reserve(nodes.size());
  for (const auto& record : nodes) {
    tasks.push_back(record.role() == "etcd"
                        ? survey_etcd(pool.get_executor(), record.node(), record.node().address(),
                                      cluster.get_etcd_tls(), &survey)
                        : survey_node(&cluster.get_client(), record, &survey));
  }
  cluster.run(await_all(std::move(tasks)));
  return survey;
}

Json describe_node(const proto::NodeRecord& record, const Survey& survey,
                   const std::vector<NodeProcess>& local_nodes) {
  const std::string& address = record.node().address();
  Json node = {{"id", record.node().id()},
               {"role", record.role()},
               {"state", "down"},
               {"pid", nullptr},
               {"address", address.substr(address.rfind('/') + 1)},
               {"data_dir", nullptr},
               {"zone", record.node().zone().empty() ? Json() : Json(record.node().zone())},
               {"is_draining", record.is_draining()}};
  if (const auto status = survey.node_statuses.find(record.node().id());
      status != survey.node_statuses.end()) {
    node["state"] = status->second.is_recovering() ? "recovering" : "up";
    if (status->second.pid() != 0)
      node.update({{"pid", status->second.pid()}, {"data_dir", status->second.data_directory()}});
  }
  for (const NodeProcess& local_node : local_nodes) {
    if (local_node.get_node().id != record.node().id() || !node["pid"].is_null()) continue;
    node["data_dir"] = local_node.get_data_directory();
    if (const auto process = local_node.find_process()) node["pid"] = process->pid;
  }
  return node;
}

/// Fills in what the keepers know. A term counts once its history is on a quorum.
void describe_log(const proto::TenantRecord& record, const Survey& survey, Json& tenant) {
  consensus::QuorumView view(record.keepers());
  const auto [first, last] = survey.log_states.equal_range(record.timeline());
  uint64_t commit_lsn = 0;
  for (auto entry = first; entry != last; ++entry) {
    view.update_state(entry->second);
    commit_lsn = std::max(commit_lsn, entry->second.commit_lsn());
  }
  if (commit_lsn != 0) tenant["commit_lsn"] = to_string(Lsn(commit_lsn));
  for (const auto& keeper : view.get_configuration().members()) tenant["keepers"].push_back(keeper.id());

  const auto term = consensus::get_quorum_value(view.get_configuration(), [&](const std::string& keeper_id) {
    const proto::LogState* state = view.find_counting_state(keeper_id);
    return state == nullptr ? std::nullopt : std::optional(state->last_log_term());
  });
  if (!term) return;
  tenant["term"] = *term;
  if (view.has_quorum([](const proto::LogState& state) { return state.is_writer_silent(); })) return;
  for (const auto& [keeper_id, state] : view.get_states()) {
    const proto::Writer& writer = state.writer();
    // An agent that answered is the better source: it knows at once that its compute has died.
    if (writer.term() == *term && writer.phase() == proto::Writer::READY &&
        !survey.node_statuses.contains(writer.agent_id())) {
      tenant["primary"] = {{"agent", writer.agent_id()},
                           {"pid", writer.pid()},
                           {"address", writer.address()},
                           {"data_dir", nullptr}};
    }
  }
}

Json describe_tenant(const proto::TenantRecord& record, const Survey& survey) {
  Json tenant = {{"name", record.name()},        {"term", nullptr},
                 {"commit_lsn", nullptr},        {"primary", nullptr},
                 {"replicas", Json::array()},    {"keepers", Json::array()},
                 {"pageservers", Json::array()}, {"timeline", to_string(TimelineId(record.timeline()))}};
  describe_log(record, survey, tenant);
  uint64_t primary_term = tenant["term"].is_null() ? 0 : tenant["term"].get<uint64_t>();
  const auto [first, last] = survey.computes.equal_range(record.timeline());
  for (auto entry = first; entry != last; ++entry) {
    const auto& [agent_id, info] = entry->second;
    if (!info.is_ready()) continue;
    Json compute = {{"agent", agent_id},
                    {"pid", info.pid()},
                    {"address", info.address()},
                    {"data_dir", info.data_directory()}};
    if (info.is_replica()) {
      tenant["replicas"].push_back(std::move(compute));
    } else if (info.term() >= primary_term) {
      primary_term = info.term();
      tenant["primary"] = std::move(compute);
      // The keepers may have answered just before this primary's term was committed.
      if (!tenant["term"].is_null()) tenant["term"] = primary_term;
    }
  }
  Json& pageservers = tenant["pageservers"];
  for (const auto& shard : record.shards()) {
    for (const std::string& id : shard.pageservers()) {
      if (std::find(pageservers.begin(), pageservers.end(), id) == pageservers.end())
        pageservers.push_back(id);
    }
  }
  return tenant;
}

Status print_status(ClusterClient& cluster, bool is_json) {
  const proto::CatalogSnapshot& catalog =
      *cluster.get_catalog().value_or(&proto::CatalogSnapshot::default_instance());
  const auto nodes = list_all_nodes(cluster, catalog);
  const Survey survey = survey_nodes(cluster, nodes);
  const auto local_nodes = cluster.list_local_nodes();
  Json document = {{"nodes", Json::array()}, {"tenants", Json::array()}};
  for (const auto& record : nodes) document["nodes"].push_back(describe_node(record, survey, local_nodes));
  for (const auto& record : catalog.tenants()) {
    if (record.state() == proto::TenantRecord::ACTIVE)
      document["tenants"].push_back(describe_tenant(record, survey));
  }
  if (is_json) {
    print_json(document);
  } else {
    print_table(document["nodes"], {"id", "role", "zone", "state", "pid", "address"});
    fmt::print("\n");
    print_table(document["tenants"],
                {"name", "term", "commit_lsn", "primary", "replicas", "keepers", "pageservers"});
  }
  return OkStatus();
}

}  // namespace

void add_status_command(CLI::App& app, CommandLine& command_line) {
  const auto is_json = std::make_shared<bool>();
  command_line
      .add_cluster_command(app, "status", "Show nodes and tenants",
                           [is_json](ClusterClient& cluster) { return print_status(cluster, *is_json); })
      ->add_flag("--json", *is_json, "Print JSON");
}

}  // namespace baton::cli
