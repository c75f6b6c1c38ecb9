#include "cli/commands.h"
#include "cli/table.h"
#include "cluster_status/events.h"

namespace baton::cli {
namespace {

struct EventOptions {
  std::string name;
  bool is_json = false;
};

/// With a cluster directory, it needs no controller.
StatusOr<Json> fetch_events(ApiClient& api, const std::string& name) {
  if (ClusterClient* cluster = api.get_cluster()) {
    ASSIGN_OR_RETURN(const auto tenant, cluster->find_tenant(name));
    ASSIGN_OR_RETURN(const auto nodes, cluster->list_nodes());
    return cluster->run(cluster_status::fetch_events(&cluster->get_client(), nodes, tenant));
  }
  ASSIGN_OR_RETURN(Json result, api.send_request("GET", make_tenant_path(name, "/events")));
  return result["events"];
}

Status print_events(ApiClient& api, const EventOptions& options) {
  ASSIGN_OR_RETURN(const Json events, fetch_events(api, options.name));
  options.is_json ? print_json(events) : print_table(events, {"time", "kind", "term", "node", "description"});
  return OkStatus();
}

Status print_targets(ClusterClient& cluster) {
  ASSIGN_OR_RETURN(const auto* catalog, cluster.get_catalog());
  Json groups = Json::array();
  for (const proto::NodeRecord& record : catalog->nodes()) {
    if (record.http_address().empty()) continue;
    groups.push_back(
        {{"targets", Json::array({record.http_address()})},
         {"labels",
          {{"instance", record.node().id()}, {"role", record.role()}, {"zone", record.node().zone()}}}});
  }
  print_json(groups);
  return OkStatus();
}

Status print_authority(ClusterClient& cluster) {
  ASSIGN_OR_RETURN(const TlsIdentity identity, cluster.get_secret().get_http_identity());
  fmt::print("{}", identity.authority_certificate);
  return OkStatus();
}

}  // namespace

void add_monitoring_commands(CLI::App& app, CLI::App& tenant, CommandLine& command_line) {
  const auto options = std::make_shared<EventOptions>();
  CLI::App* events = command_line.add_api_command(
      tenant, "events", "Show when and why a tenant was swapped, throttled or repaired",
      [options](ApiClient& api) { return print_events(api, *options); });
  events->add_option("NAME", options->name)->required();
  events->add_flag("--json", options->is_json, "Print JSON, with the phases of each swap");
  add_logs_command(tenant, command_line);

  CLI::App& monitoring = add_group(app, "monitoring", "Print what Prometheus and the console need");
  command_line.add_cluster_command(monitoring, "targets", "Print the nodes for Prometheus's file_sd_configs",
                                   print_targets);
  command_line.add_cluster_command(monitoring, "token", "Print the token for metrics and the console",
                                   [](ClusterClient& cluster) {
                                     fmt::print("{}\n", cluster.get_secret().get_monitoring_token());
                                     return OkStatus();
                                   });
  command_line.add_cluster_command(monitoring, "authority",
                                   "Print the certificate authority of the HTTPS listeners", print_authority);
}

}  // namespace baton::cli
