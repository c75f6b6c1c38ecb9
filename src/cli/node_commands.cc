#include <algorithm>
#include <thread>

#include "cli/commands.h"
#include "cli/local_cluster.h"
#include "protocol/controller.pb.h"
#include "protocol/keeper_disk.pb.h"

namespace baton::cli {
namespace {

StatusOr<NodeProcess> find_local_node(const ClusterClient& cluster, const std::string& id) {
  std::vector<std::string> ids;
  for (const NodeProcess& process : cluster.list_local_nodes()) {
    if (process.get_node().id == id) return process;
    ids.push_back(process.get_node().id);
  }
  return make_error(StatusCode::kNotFound, "node {:?} is not among this directory's local nodes: {}", id,
                    fmt::join(ids, ", "));
}

Status drain_node(ClusterClient& cluster, proto::DrainNodeRequest request) {
  for (uint32_t reported_count = 0;; std::this_thread::sleep_for(200ms)) {
    ASSIGN_OR_RETURN(const auto progress,
                     cluster.call_role<proto::DrainProgress>("controller", request, 30s));
    request.set_is_repetition(true);
    const uint32_t count = progress.remaining_tenant_count() + progress.remaining_session_count();
    if (request.cancel() || count == 0) return OkStatus();
    if (std::exchange(reported_count, count) != reported_count) {
      fmt::print(stderr, "{} {} remain on {}\n", count,
                 progress.remaining_session_count() > 0 ? "sessions" : "tenants", request.node_id());
    }
  }
}

Status confirm_disk(ClusterClient& cluster, const std::string& id) {
  ASSIGN_OR_RETURN(const std::vector<proto::NodeRecord> keepers, cluster.list_nodes("keeper"));
  const auto keeper = std::ranges::find_if(
      keepers, [&](const proto::NodeRecord& record) { return record.node().id() == id; });
  if (keeper == keepers.end()) return make_error(StatusCode::kNotFound, "the cluster has no keeper {:?}", id);
  proto::ConfirmDiskRequest request;
  request.set_keeper_id(id);
  const auto reply =
      cluster.run(cluster.get_client().call<proto::ConfirmDiskReply>(keeper->node().address(), request, 10s));
  RETURN_IF_ERROR(add_context(reply.status(), "cannot confirm the disk of " + id));
  fmt::print("{} has recorded the confirmation. Logs that lacked this proof: {}\n", id,
             reply->confirmed_log_count());
  if (reply->stale_log_count() > 0) {
    fmt::print(
        "Logs that are known to have lost data, and still need their peers or `baton tenant recover`: {}\n",
        reply->stale_log_count());
  }
  return OkStatus();
}

}  // namespace

void add_node_commands(CLI::App& app, CommandLine& command_line) {
  CLI::App& node = add_group(app, "node", "Start, stop, drain or confirm one node");
  const auto id = std::make_shared<std::string>();
  command_line
      .add_cluster_command(node, "start", "Start a local node",
                           [id](ClusterClient& cluster) -> Status {
                             ASSIGN_OR_RETURN(const NodeProcess process, find_local_node(cluster, *id));
                             return start_nodes(cluster, {process});
                           })
      ->add_option("ID", *id)
      ->required();
  command_line
      .add_cluster_command(node, "stop", "Stop a local node",
                           [id](ClusterClient& cluster) -> Status {
                             ASSIGN_OR_RETURN(const NodeProcess process, find_local_node(cluster, *id));
                             return stop_nodes({process});
                           })
      ->add_option("ID", *id)
      ->required();
  command_line
      .add_cluster_command(
          node, "confirm-disk",
          "State that a keeper's disk was not restored from a copy, so that it stops waiting for a lost peer",
          [id](ClusterClient& cluster) { return confirm_disk(cluster, *id); })
      ->add_option("ID", *id)
      ->required();

  const auto request = std::make_shared<proto::DrainNodeRequest>();
  CLI::App* drain = command_line.add_cluster_command(
      node, "drain", "Move every tenant off a node, or every session off a proxy",
      [request](ClusterClient& cluster) { return drain_node(cluster, *request); });
  drain->add_option("ID", *request->mutable_node_id())->required();
  drain->add_flag_callback(
      "--cancel", [request] { request->set_cancel(true); }, "Let the node take tenants again");
  drain
      ->add_flag_callback(
          "--unregister", [request] { request->set_unregister(true); },
          "Then remove the stopped node from the catalog")
      ->excludes("--cancel");
}

}  // namespace baton::cli
