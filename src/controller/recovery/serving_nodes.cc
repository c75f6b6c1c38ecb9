#include "controller/recovery/serving_nodes.h"

#include "cluster_status/events.h"
#include "controller/recovery/log_sealing.h"

namespace baton::controller {
namespace {

using proto::CatalogSnapshot;
using proto::TenantRecord;

constexpr const char* kProxy = "proxy";
constexpr Duration kKeeperTimeout = 3s;
constexpr Duration kConfirmationTimeout = 5s;

Task<Status> check_catalog_copy(Cluster* cluster, std::string node_id, SnapshotPredicate is_current) {
  CO_ASSIGN_OR_RETURN(const auto snapshot, co_await cluster->call_node<CatalogSnapshot>(
                                               node_id, proto::GetCatalogRequest(), kConfirmationTimeout));
  co_return is_current(snapshot) ? OkStatus() : absl::UnavailableError("the node's catalog is outdated");
}

/// Returns the unconfirmed proxies and agents if there are some of each role, and otherwise none. Every agent
/// counts, because the repairer takes an unreachable one out of the record while it may run the primary.
Task<NodeIds> list_possible_writers(Cluster* cluster, NodeIds stopped_ids, SnapshotPredicate is_current) {
  NodeIds writer_ids;
  for (const char* role : {kProxy, kAgent}) {
    NodeIds node_ids;
    for (const catalog::NodePtr& record : cluster->node.catalog->list_nodes(role)) {
      if (std::ranges::count(stopped_ids, record->node().id()) == 0) node_ids.push_back(record->node().id());
    }
    node_ids = co_await list_unconfirmed_nodes(cluster, node_ids, is_current);
    if (node_ids.empty()) co_return node_ids;
    writer_ids.insert(writer_ids.end(), node_ids.begin(), node_ids.end());
  }
  co_return writer_ids;
}

}  // namespace

Task<NodeIds> list_unconfirmed_nodes(Cluster* cluster, NodeIds node_ids, SnapshotPredicate is_current) {
  std::vector<Task<Status>> checks;
  for (const std::string& node_id : node_ids) {
    checks.push_back(retry_until(Clock::now() + kConfirmationTimeout,
                                 std::bind_front(check_catalog_copy, cluster, node_id, is_current)));
  }
  const std::vector<Status> results = co_await await_all(std::move(checks));
  NodeIds unconfirmed_ids;
  for (size_t index = 0; index < results.size(); ++index) {
    if (!results[index].ok()) unconfirmed_ids.push_back(node_ids[index]);
  }
  co_return unconfirmed_ids;
}

NodeIds list_serving_nodes(const Cluster& cluster, const TenantRecord& tenant) {
  NodeIds node_ids;
  for (const char* role : {kProxy, kAgent}) {
    for (const catalog::NodePtr& record : cluster.node.catalog->list_nodes(role)) {
      if (record->role() != kAgent || cluster_status::is_tenant_agent(tenant, record->node().id()))
        node_ids.push_back(record->node().id());
    }
  }
  return node_ids;
}

Task<Status> check_writers_can_be_stopped(Cluster* cluster, TenantRecord tenant, TimelineId successor,
                                          NodeIds stopped_ids) {
  proto::GetLogStateRequest request;
  request.set_timeline(tenant.timeline());
  const NodeIds keeper_ids = list_ids(consensus::list_keepers(tenant.keepers()));
  const auto states = co_await cluster->call_live_nodes<proto::LogState>(keeper_ids, request, kKeeperTimeout);
  NodeIds unreachable_ids;
  for (size_t index = 0; index < keeper_ids.size(); ++index) {
    if (!states[index].ok() && std::ranges::count(stopped_ids, keeper_ids[index]) == 0)
      unreachable_ids.push_back(keeper_ids[index]);
  }
  const auto can_be_fenced = [&](const std::string& id) {
    return std::ranges::count(unreachable_ids, id) == 0;
  };
  if (consensus::has_quorum(tenant.keepers(), can_be_fenced)) co_return OkStatus();

  const NodeIds writer_ids =
      co_await list_possible_writers(cluster, stopped_ids, [successor](const CatalogSnapshot& snapshot) {
        return std::ranges::any_of(snapshot.tenants(), [&](const TenantRecord& record) {
          return record.pending_successor().timeline() == successor.value;
        });
      });
  if (writer_ids.empty()) co_return OkStatus();
  co_return make_error(StatusCode::kFailedPrecondition,
                       "tenant {:?} is unchanged, because it may still accept writes behind a partition: {} "
                       "are unreachable, and "
                       "{} do not follow the catalog. Reconnect them, or stop the keepers, the proxies or "
                       "the agents among them and "
                       "name those in `baton tenant recover --stopped`",
                       tenant.name(), fmt::join(unreachable_ids, ", "), fmt::join(writer_ids, ", "));
}

Task<StatusOr<NodeIds>> stop_writers(Cluster* cluster, TenantRecord tenant, NodeIds stopped_ids) {
  // A proxy ends a timeline's sessions, and an agent kills its computes, when it leaves their catalog.
  const auto is_dropped = [timeline = tenant.timeline()](const CatalogSnapshot& snapshot) {
    return std::ranges::count(snapshot.tenants(), timeline, &TenantRecord::timeline) == 0;
  };
  if (const Status status = co_await fence_writers(cluster, tenant, stopped_ids); !status.ok()) {
    const NodeIds writer_ids = co_await list_possible_writers(cluster, stopped_ids, is_dropped);
    if (!writer_ids.empty()) {
      co_return make_error(StatusCode::kFailedPrecondition,
                           "tenant {:?} has a new timeline, but {} may still acknowledge writes on the "
                           "replaced one, whose log "
                           "cannot be sealed yet ({}); stop these nodes or let them reach etcd",
                           tenant.name(), fmt::join(writer_ids, ", "), status.message());
    }
  }
  co_return co_await list_unconfirmed_nodes(cluster, list_serving_nodes(*cluster, tenant), is_dropped);
}

}  // namespace baton::controller
