#include <thread>

#include "cli/commands.h"
#include "cli/local_cluster.h"
#include "cli/tenant_access.h"
#include "protocol/controller.pb.h"

namespace baton::cli {
namespace {

constexpr const char* kDefaultTenant = "main";
constexpr Duration kRegistrationTimeout = 60s;

/// Placement sees only registered nodes.
Status wait_for_registration(ClusterClient& cluster) {
  const TimePoint deadline = Clock::now() + kRegistrationTimeout;
  for (const NodeProcess& process : cluster.list_local_nodes()) {
    const LocalNode& node = process.get_node();
    const auto is_node = [&](const proto::NodeRecord& record) { return record.node().id() == node.id; };
    while (node.role != "etcd" &&
           std::ranges::none_of(cluster.list_nodes(node.role).value_or(std::vector<proto::NodeRecord>()),
                                is_node)) {
      if (Clock::now() > deadline) return process.make_start_error("is not registered in the catalog");
      std::this_thread::sleep_for(20ms);
      cluster.invalidate_catalog();
    }
  }
  return OkStatus();
}

StatusOr<proto::TenantRecord> find_or_create_default_tenant(ClusterClient& cluster) {
  auto tenant = cluster.find_tenant(kDefaultTenant);
  if (!absl::IsNotFound(tenant.status())) return tenant;
  proto::CreateTenantRequest request;
  request.set_name(kDefaultTenant);
  return cluster.call_role<proto::TenantRecord>("controller", request, kControllerTimeout);
}

}  // namespace

StatusOr<std::string> start_cluster(const std::filesystem::path& directory, const UpOptions& options) {
  // Pid files name the directory by its canonical path.
  std::error_code error;
  const auto canonical_directory = weakly_canonical(std::filesystem::absolute(directory), error);
  if (error) return make_errno_error(error.value(), "cannot resolve " + directory.string());
  RETURN_IF_ERROR(configure_local_cluster(canonical_directory, options));
  ASSIGN_OR_RETURN(const auto lock, lock_file(directory / "up.lock"));
  ASSIGN_OR_RETURN(const auto cluster, ClusterClient::open(directory));
  RETURN_IF_ERROR(start_nodes(*cluster, cluster->list_local_nodes()));
  RETURN_IF_ERROR(wait_for_registration(*cluster));
  ASSIGN_OR_RETURN(const auto tenant, find_or_create_default_tenant(*cluster));
  RETURN_IF_ERROR(wait_until_serving(*cluster, tenant));
  // This saves the copy that `status` shows after `down`.
  cluster->invalidate_catalog();
  cluster->get_catalog().IgnoreError();
  ASSIGN_OR_RETURN(const auto controllers, cluster->list_nodes("controller"));
  if (!controllers.empty() && !controllers.front().http_address().empty())
    fmt::print(stderr, "Console: {}/\n", make_http_url(controllers.front().http_address()));
  return make_tenant_url(*cluster, tenant, {});
}

void add_address_options(CLI::App& command, UpOptions& options) {
  const LocalLayout defaults;
  command
      .add_option("--base-port", options.base_port,
                  fmt::format("First of the cluster's 1,000 ports (default {})",
                              options.base_port.value_or(defaults.base_port)))
      ->check(CLI::Range(1024, 65536 - LocalLayout::kPortCount));
  command.add_option("--host", options.host, fmt::format("Address to listen on (default {})", defaults.host));
}

void add_cluster_commands(CLI::App& app, CommandLine& command_line) {
  const auto options = std::make_shared<UpOptions>();
  CLI::App* up = command_line.add_command(app, "up", "Start a local cluster and print the URL of tenant main",
                                          [options, &command_line]() -> Status {
                                            ASSIGN_OR_RETURN(const std::string url,
                                                             start_cluster(command_line.directory, *options));
                                            fmt::print("{}\n", url);
                                            return OkStatus();
                                          });
  const LocalLayout defaults;
  for (const auto& [role, count] : defaults.node_counts) {
    const std::string plural = role == "proxy" ? "proxies" : role + "s";
    up->add_option("--" + plural, options->node_counts[role],
                   fmt::format("Number of {} (default {})", plural, count))
        ->check(CLI::Range(1, LocalLayout::kMaxNodeCounts.at(role)));
  }
  add_address_options(*up, *options);
  up->add_option("--node-option", options->node_options, "Store a setting of a role or of one node")
      ->type_name("ROLE.KEY=VALUE")
      ->allow_extra_args(false);

  command_line.add_cluster_command(
      app, "down", "Stop the local cluster and keep its data", [](ClusterClient& cluster) {
        if (!cluster.get_local_layout())
          return absl::FailedPreconditionError("`down` stops only a cluster that `up` started");
        return stop_nodes(cluster.list_local_nodes());
      });
}

}  // namespace baton::cli
