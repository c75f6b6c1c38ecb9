#include <cstdlib>

#include "cli/commands.h"
#include "cli/tenant_access.h"

namespace baton::cli {
namespace {

using tenant_client::kUrlFormats;

struct Options {
  std::string name;
  UrlOptions url;
  std::string format = "plain";
};

/// With a cluster directory, it needs no controller.
StatusOr<std::string> get_url(ApiClient& api, const Options& options) {
  if (ClusterClient* cluster = api.get_cluster()) {
    ASSIGN_OR_RETURN(const auto tenant, cluster->find_tenant(options.name));
    ASSIGN_OR_RETURN(const auto nodes, cluster->list_nodes());
    return format_tenant_url(nodes, tenant, options.url, kUrlFormats.at(options.format));
  }
  const Json arguments = {
      {"admin", options.url.is_admin}, {"replica", options.url.is_replica}, {"format", options.format}};
  ASSIGN_OR_RETURN(const Json result,
                   api.send_request("GET", make_tenant_path(options.name, "/url"), arguments));
  return result.value("url", "");
}

Status print_url(ApiClient& api, const Options& options) {
  ASSIGN_OR_RETURN(const std::string url, get_url(api, options));
  fmt::print("{}\n", url);
  return OkStatus();
}

Status run_psql(ClusterClient& cluster, const Options& options,
                const std::vector<std::string>& extra_arguments) {
  ASSIGN_OR_RETURN(const auto tenant, cluster.find_tenant(options.name));
  // The password goes through the environment, because other users can read a command line.
  ASSIGN_OR_RETURN(const std::string url,
                   make_tenant_url(cluster, tenant, options.url, /*has_password=*/false));
  setenv("PGPASSWORD", (options.url.is_admin ? tenant.admin_password() : tenant.owner_password()).c_str(), 1);
  // With this option, \c also reaches a database that has the name of another tenant.
  const char* inherited_options = getenv("PGOPTIONS");
  setenv(
      "PGOPTIONS",
      fmt::format("-c baton.tenant={} {}", tenant.name(), inherited_options ? inherited_options : "").c_str(),
      1);
  std::vector<std::string> arguments = {get_postgres_bin_directory() / "psql", "--dbname=" + url};
  std::ranges::copy_if(extra_arguments, std::back_inserter(arguments),
                       [](const std::string& argument) { return argument != "--"; });
  return replace_process(arguments);
}

void add_url_options(CLI::App* command, Options& options) {
  command->add_option("NAME", options.name)->required();
  command->add_flag("--replica", options.url.is_replica, "Connect to a read replica");
  command->add_flag("--admin", options.url.is_admin, "Connect as the superuser");
}

}  // namespace

void add_connection_commands(CLI::App& app, CLI::App& tenant, CommandLine& command_line) {
  const auto options = std::make_shared<Options>();
  CLI::App* url =
      command_line.add_api_command(tenant, "url", "Print a tenant's connection URL",
                                   [options](ApiClient& api) { return print_url(api, *options); });
  add_url_options(url, *options);
  url->add_option(
         "--format", options->format,
         "libpq, rails and jdbc add timeouts that skip a dead proxy; node and list print one URL per proxy")
      ->check(CLI::IsMember(kUrlFormats));
  CLI::App* psql = command_line.add_cluster_command(
      app, "psql", "Open psql on a tenant; further arguments go to psql",
      [options, &app](ClusterClient& cluster) {
        return run_psql(cluster, *options, app.get_subcommand("psql")->remaining());
      });
  add_url_options(psql->fallthrough(false)->allow_extras(), *options);
  psql->add_option("--dir", command_line.directory, "The cluster's directory");
  command_line.add_command(app, "pg-bindir", "Print the directory of the bundled PostgreSQL programs", [] {
    fmt::print("{}\n", get_postgres_bin_directory().string());
    return OkStatus();
  });
}

}  // namespace baton::cli
