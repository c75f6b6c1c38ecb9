#include "cli/commands.h"
#include "tenant_client/tenant_log.h"

namespace baton::cli {
namespace {

struct LogOptions {
  std::string name;
  uint32_t max_line_count = UINT32_MAX;
};

/// With a cluster directory, it needs no controller.
StatusOr<Json> fetch_log(ApiClient& api, const LogOptions& options) {
  ClusterClient* cluster = api.get_cluster();
  if (cluster == nullptr)
    return api.send_request("GET", make_tenant_path(options.name, "/logs"),
                            {{"tail", options.max_line_count}});
  ASSIGN_OR_RETURN(const auto tenant, cluster->find_tenant(options.name));
  ASSIGN_OR_RETURN(const auto nodes, cluster->list_nodes());
  return cluster->run(
      tenant_client::fetch_log(&cluster->get_client(), nodes, tenant, options.max_line_count));
}

Status print_log(ApiClient& api, const LogOptions& options) {
  ASSIGN_OR_RETURN(Json log, fetch_log(api, options));
  for (const Json& warning : log["warnings"]) fmt::print(stderr, "baton: {}\n", warning.get<std::string>());
  for (const Json& line : log["lines"]) fmt::print("{}\n", line.get<std::string>());
  return OkStatus();
}

}  // namespace

void add_logs_command(CLI::App& tenant, CommandLine& command_line) {
  const auto options = std::make_shared<LogOptions>();
  CLI::App* logs = command_line.add_api_command(
      tenant, "logs", "Print the PostgreSQL log of a tenant's current and earlier computes",
      [options](ApiClient& api) { return print_log(api, *options); });
  logs->add_option("NAME", options->name)->required();
  logs->add_option("--tail", options->max_line_count, "Print only the last N lines")
      ->check(CLI::PositiveNumber);
}

}  // namespace baton::cli
