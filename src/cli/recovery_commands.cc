#include <thread>

#include "catalog/records.h"
#include "cli/commands.h"
#include "cli/table.h"
#include "cli/tenant_access.h"
#include "common/lost_data.h"
#include "protocol/disaster_recovery.pb.h"

namespace baton::cli {
namespace {

constexpr Duration kRegistrationTimeout = 10s;
constexpr Duration kFirstStartTimeout = 30s;
constexpr Duration kRecoveryTimeout = 1h;

struct RecoveryOptions {
  std::string name;
  bool accepts_data_loss = false;
  std::vector<std::string> stopped_ids;
  bool skips_unreachable_keepers = false;
};

/// Returns once the new cluster answers.
Status start_new_etcd_cluster(ClusterClient& cluster) {
  catalog::EtcdClient etcd = cluster.make_etcd_client(5s);
  RETURN_IF_ERROR(
      add_context(etcd.request_first_start(cluster.get_secret().derive_secret(catalog::kFirstStartPurpose)),
                  "a new etcd cluster needs every member running with an empty data_dir"));
  for (const TimePoint deadline = Clock::now() + kFirstStartTimeout;; std::this_thread::sleep_for(100ms)) {
    if (Status status = etcd.get(catalog::kIdentityKey).status(); status.ok() || Clock::now() >= deadline)
      return status;
  }
}

/// A controller that started before etcd repeats its registration every second.
void wait_for_controller_record(catalog::EtcdClient& etcd) {
  for (const TimePoint deadline = Clock::now() + kRegistrationTimeout; Clock::now() < deadline;
       std::this_thread::sleep_for(100ms)) {
    const auto snapshot = catalog::read_catalog(etcd);
    if (snapshot.ok() && std::ranges::count(snapshot->nodes(), "controller", &proto::NodeRecord::role) > 0)
      return;
  }
}

Status restore_catalog(ClusterClient& cluster, const RecoveryOptions& options) {
  if (catalog::EtcdClient etcd = cluster.make_etcd_client(2s);
      !etcd.get(catalog::kIdentityKey).ok() && etcd.has_empty_member()) {
    RETURN_IF_ERROR(start_new_etcd_cluster(cluster));
    wait_for_controller_record(etcd);
  }
  proto::RestoreCatalogRequest request;
  request.set_skips_unreachable_keepers(options.skips_unreachable_keepers);
  ASSIGN_OR_RETURN(const auto result,
                   cluster.call_role<proto::CatalogRestoration>("controller", request, kRecoveryTimeout));
  fmt::print("Restored {} tenants and {} nodes from {}.\n", result.tenant_count(), result.node_count(),
             result.source());
  for (const std::string& correction : result.corrections()) fmt::print("  {}\n", correction);
  return OkStatus();
}

void warn_of_unconfirmed_nodes(const proto::TenantRecovery& recovery) {
  if (recovery.unconfirmed_nodes().empty()) return;
  fmt::print(
      "Unreachable: {}. Keep these nodes or the lost keepers stopped until they reach etcd again;\n"
      "together they could still serve the old timeline.\n",
      fmt::join(recovery.unconfirmed_nodes(), ", "));
}

void print_plan(const std::string& name, const proto::TenantRecovery& plan) {
  fmt::print("Tenant {} has no quorum of keepers, or damaged WAL. What remains of timeline {}:\n\n", name,
             TimelineId(plan.old_timeline()));
  Json sources = Json::array();
  for (const auto& source : plan.sources()) {
    sources.push_back({{"source", source.name()},
                       {"wal_end", source.lsn() == 0 ? Json() : Json(to_string(Lsn(source.lsn())))},
                       {"remark", source.remark()}});
  }
  print_table(sources, {"source", "wal_end", "remark"});
  fmt::print("\nKept: all WAL up to {}.\n", Lsn(plan.end_lsn()));
  if (plan.fork_lsn() != 0) {
    fmt::print("  Two histories diverge at {}. The commits of the other one after that position are lost.\n",
               Lsn(plan.fork_lsn()));
  }
  if (plan.end_lsn() > plan.committed_lsn()) {
    fmt::print("  Its last {} bytes may hold transactions that were never acknowledged.\n",
               plan.end_lsn() - plan.committed_lsn());
  }
  fmt::print(
      "May be lost: acknowledged commits after {}. Only the lost keepers or a backup can have any.\n"
      "Lost: branching at earlier times. Keepers that return discard their copy of the old log.\n",
      Lsn(plan.end_lsn()));
  warn_of_unconfirmed_nodes(plan);
  std::fflush(stdout);
}

Status recover_tenant(ClusterClient& cluster, const RecoveryOptions& options) {
  proto::RecoverTenantRequest request;
  request.mutable_stopped_nodes()->Assign(options.stopped_ids.begin(), options.stopped_ids.end());
  request.set_name(options.name);
  ASSIGN_OR_RETURN(const auto plan,
                   cluster.call_role<proto::TenantRecovery>("controller", request, kRecoveryTimeout));
  print_plan(options.name, plan);
  if (!options.accepts_data_loss) {
    return absl::FailedPreconditionError(
        "the tenant is unchanged; if the keepers cannot return, repeat the command with --accept-data-loss");
  }
  request.set_abandoned_timeline(plan.old_timeline());
  ASSIGN_OR_RETURN(const auto result,
                   cluster.call_role<proto::TenantRecovery>("controller", request, kRecoveryTimeout));
  fmt::print("\nTenant {} continues on timeline {} from {}.\n", options.name,
             TimelineId(result.new_timeline()), Lsn(result.end_lsn()));
  fmt::print("Once its clients have resolved their tokens, run: baton tenant set {} --reset {}\n",
             options.name, kDataLostAfterParameter);
  warn_of_unconfirmed_nodes(result);
  cluster.invalidate_catalog();
  ASSIGN_OR_RETURN(const auto tenant, cluster.find_tenant(options.name));
  return wait_until_serving(cluster, tenant);
}

}  // namespace

void add_recovery_commands(CLI::App& app, CLI::App& tenant, CommandLine& command_line) {
  const auto options = std::make_shared<RecoveryOptions>();
  command_line.add_cluster_command(add_group(app, "etcd", "Manage etcd"), "init",
                                   "Let etcd members that are all empty form a new cluster",
                                   start_new_etcd_cluster);
  command_line
      .add_cluster_command(add_group(app, "catalog", "Repair the catalog"), "restore",
                           "Rebuild the catalog in an etcd that lost its data",
                           [options](ClusterClient& cluster) { return restore_catalog(cluster, *options); })
      ->add_flag("--skip-unreachable", options->skips_unreachable_keepers,
                 "Proceed without keepers that are lost, or a backup that cannot be read");
  CLI::App* recover = command_line.add_cluster_command(
      tenant, "recover", "Continue on a new timeline after the loss of a keeper majority",
      [options](ClusterClient& cluster) { return recover_tenant(cluster, *options); });
  recover->add_option("NAME", options->name)->required();
  recover->add_flag("--accept-data-loss", options->accepts_data_loss,
                    "Recover the tenant; without it, only print what may be lost");
  recover
      ->add_option("--stopped", options->stopped_ids,
                   "Unreachable nodes that are known to be stopped, and stay so until they can reach etcd")
      ->type_name("NODE,...")
      ->delimiter(',')
      ->allow_extra_args(false);
}

}  // namespace baton::cli
