#include "controller/repair/node_drain.h"

#include <algorithm>

#include "consensus/quorum.h"
#include "controller/tenant/deletion_records.h"
#include "controller/tenant/timeline_archival.h"
#include "protocol/agent.pb.h"
#include "protocol/proxy.pb.h"

namespace baton::controller {
namespace {

constexpr const char* kProxy = "proxy";
/// Written together with the start of each drain, which orders the drains of all controllers.
constexpr const char* kLastDrainKey = "/baton/v1/last_drain";

bool has_assignment(const proto::TenantRecord& tenant, const std::string& node_id) {
  bool is_assigned = consensus::is_listed(tenant.keepers(), node_id) ||
                     std::ranges::count(tenant.keeper_change().removed_keepers(), node_id) > 0;
  for (const proto::TenantRecord* record : {&tenant.abandoned_record(), &tenant.pending_successor()})
    is_assigned |= consensus::is_listed(record->keepers(), node_id);
  visit_assignments(tenant,
                    [&](const std::string& assigned_id, bool) { is_assigned |= assigned_id == node_id; });
  return is_assigned;
}

/// A tenant may end up with fewer page servers or agents, but never with fewer keepers.
Status check_remaining_nodes(const Cluster& cluster, const proto::NodeRecord& record) {
  const std::string& node_id = record.node().id();
  const auto is_other_live_node = [&](const catalog::NodePtr& other) {
    return other->node().id() != node_id && !other->is_draining() && cluster.is_live(other->node().id());
  };
  const bool is_last_live_node =
      cluster.is_live(node_id) &&
      std::ranges::none_of(cluster.node.catalog->list_nodes(record.role()), is_other_live_node);
  if (record.role() == kProxy && is_last_live_node) {
    return make_error(StatusCode::kFailedPrecondition, "cannot drain {}: no other proxy accepts clients",
                      node_id);
  }
  const size_t remaining_count =
      is_last_live_node ? 0 : cluster.make_inventory().count_nodes(record.role()) - 1;
  for (const catalog::TenantPtr& tenant : cluster.node.catalog->list_tenants()) {
    const size_t required_count = record.role() == kKeeper ? tenant->keepers().members_size() : 1;
    if (remaining_count >= required_count || !has_assignment(*tenant, node_id)) continue;
    return make_error(
        StatusCode::kFailedPrecondition,
        "cannot drain {}: tenant {:?} needs {} nodes of role {}, and {} would remain; add one first", node_id,
        tenant->name(), required_count, record.role(), remaining_count);
  }
  return OkStatus();
}

/// Returns whether a majority of the keepers of a retained log are unregistered, or are up without having
/// recovered it, which they are only if their peers cannot complete it.
Task<bool> has_lost_quorum(Cluster* cluster, proto::TenantRecord tenant) {
  const NodeIds keeper_ids = list_ids(consensus::list_keepers(tenant.keepers()));
  const auto statuses =
      co_await cluster->call_live_nodes<proto::NodeStatus>(keeper_ids, proto::GetNodeStatusRequest(), 5s);
  proto::GetLogStateRequest request;
  request.set_timeline(tenant.timeline());
  const auto states = co_await cluster->call_live_nodes<proto::LogState>(keeper_ids, request, 5s);
  co_return !consensus::has_quorum(tenant.keepers(), [&](const std::string& keeper_id) {
    const size_t index = std::ranges::find(keeper_ids, keeper_id) - keeper_ids.begin();
    const bool has_lost_log = statuses[index].ok() && !statuses[index]->is_recovering() &&
                              states[index].ok() && states[index]->status() == proto::LogState::RECOVERING;
    return !has_lost_log && cluster->node.catalog->find_node(keeper_id) != nullptr;
  });
}

/// Counts the SEALED timelines that await this node, or whose end is only in a log of which it may have a
/// copy.
Task<StatusOr<size_t>> count_sealed_timelines(Cluster* cluster, std::string node_id) {
  CO_ASSIGN_OR_RETURN(const auto states, co_await list_deletions(cluster));
  size_t timeline_count = 0;
  for (const auto& [deletion, is_retained] : states) {
    const proto::TenantRecord& tenant = deletion.tenant();
    if (!is_retained) continue;
    if (tenant.history_end().lsn() != 0 || !consensus::is_listed(tenant.keepers(), node_id)) {
      timeline_count += std::ranges::count(list_awaited_nodes(*cluster, deletion), node_id);
      continue;
    }
    proto::GetLogStateRequest request;
    request.set_timeline(tenant.timeline());
    const auto replies = co_await cluster->call_live_nodes<proto::LogState>(NodeIds(1, node_id), request, 5s);
    const StatusOr<proto::LogState>& state = replies[0];
    if (state.ok() && state->status() == proto::LogState::REMOVED) continue;
    // The end of a history without a quorum is unknown, and object storage serves its earlier points.
    const bool is_uploaded =
        state.ok() && std::max(state->uploaded_lsn(), state->start_lsn()) >= state->commit_lsn();
    if (!is_uploaded || !co_await has_lost_quorum(cluster, tenant)) ++timeline_count;
  }
  co_return timeline_count;
}

Task<StatusOr<size_t>> count_remaining_tenants(Cluster* cluster, catalog::NodePtr record) {
  const std::string& node_id = record->node().id();
  const size_t tenant_count =
      std::ranges::count_if(cluster->node.catalog->list_tenants(),
                            [&](const auto& tenant) { return has_assignment(*tenant, node_id); });
  if (tenant_count == 0 && (record->role() == kKeeper || record->role() == kPageServer))
    co_return co_await count_sealed_timelines(cluster, node_id);
  if (tenant_count > 0 || record->role() != kAgent || !cluster->is_live(node_id)) co_return tenant_count;
  CO_ASSIGN_OR_RETURN(const auto list, co_await cluster->call_node<proto::ComputeList>(
                                           node_id, proto::ListComputesRequest(), 5s));
  co_return list.computes_size();
}

/// The monitor notices a node that was just stopped only at its next probe.
Task<bool> is_storage_node_down(Cluster* cluster, catalog::NodePtr record) {
  if (record->role() != kKeeper && record->role() != kPageServer) co_return false;
  const auto status =
      co_await cluster->call_node<proto::NodeStatus>(record->node().id(), proto::GetNodeStatusRequest(), 5s);
  co_return !status.ok() || status->id() != record->node().id() || !status->health_error().empty();
}

Task<Status> modify_node(Cluster* cluster, std::string node_id,
                         std::function<void(std::optional<proto::NodeRecord>&)> modify) {
  co_return co_await cluster->call_etcd([&](catalog::EtcdClient& etcd) {
    return catalog::modify_record<proto::NodeRecord>(etcd, catalog::get_node_key(node_id),
                                                     [&](auto& current) {
                                                       if (current) modify(current);
                                                       return OkStatus();
                                                     })
        .status();
  });
}

/// Returns Aborted if another drain has started since the check of the remaining nodes.
Task<Status> try_start_drain(Cluster* cluster, std::string node_id) {
  const std::string key = catalog::get_node_key(node_id);
  CO_ASSIGN_OR_RETURN(const auto last_drain, co_await cluster->call_etcd([](catalog::EtcdClient& etcd) {
    return etcd.get(kLastDrainKey);
  }));
  CO_RETURN_IF_ERROR(co_await cluster->refresh_catalog());
  CO_ASSIGN_OR_RETURN(auto current, co_await cluster->call_etcd([&](catalog::EtcdClient& etcd) {
    return catalog::read_record<proto::NodeRecord>(etcd, key);
  }));
  if (!current.record) co_return make_error(StatusCode::kNotFound, "node {:?} is not registered", node_id);
  if (current.record->is_draining()) co_return OkStatus();
  CO_RETURN_IF_ERROR(check_remaining_nodes(*cluster, *current.record));
  current.record->set_is_draining(true);
  co_return co_await cluster->call_etcd([&](catalog::EtcdClient& etcd) {
    return etcd.commit_writes({{key, encode_stored_message(*current.record), current.revision},
                               {kLastDrainKey, "", last_drain ? last_drain->revision : 0}});
  });
}

Task<Status> start_drain(Cluster* cluster, std::string node_id) {
  Status status;
  do {
    status = co_await try_start_drain(cluster, node_id);
  } while (absl::IsAborted(status));
  co_return status;
}

}  // namespace

Task<StatusOr<proto::DrainProgress>> drain_node(Cluster* cluster, proto::DrainNodeRequest request) {
  const std::string& node_id = request.node_id();
  CO_RETURN_IF_ERROR(co_await cluster->refresh_catalog());
  const catalog::NodePtr record = cluster->node.catalog->find_node(node_id);
  if (!record) co_return make_error(StatusCode::kNotFound, "node {:?} is not registered", node_id);
  // The monitor notices a node that was just stopped only at its next probe.
  const TimePoint stop_deadline = Clock::now() + 1s;
  while (request.unregister() && cluster->is_live(node_id) && Clock::now() < stop_deadline)
    co_await sleep_for(50ms);
  if (request.unregister() && cluster->is_live(node_id)) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "cannot unregister {}: it is running; drain and stop it first", node_id);
  }
  const bool should_drain = !request.cancel();
  if (record->is_draining() != should_drain) {
    if (should_drain) {
      CO_RETURN_IF_ERROR(co_await start_drain(cluster, node_id));
    } else {
      CO_RETURN_IF_ERROR(
          co_await modify_node(cluster, node_id, [](auto& current) { current->set_is_draining(false); }));
    }
    spdlog::info("{} is {}", node_id, should_drain ? "draining" : "no longer draining");
  }
  if (!request.is_repetition() || (record->is_retired() && cluster->is_live(node_id))) {
    const bool should_retire = should_drain && co_await is_storage_node_down(cluster, record);
    if (should_retire != record->is_retired()) {
      CO_RETURN_IF_ERROR(co_await modify_node(
          cluster, node_id, [&](auto& current) { current->set_is_retired(should_retire); }));
    }
  }
  CO_ASSIGN_OR_RETURN(const size_t tenant_count, co_await count_remaining_tenants(cluster, record));
  if (should_drain && request.unregister() && tenant_count == 0) {
    CO_RETURN_IF_ERROR(co_await modify_node(cluster, node_id, [](auto& current) { current.reset(); }));
    spdlog::info("{} is unregistered", node_id);
  }
  proto::DrainProgress progress;
  if (record->role() == kProxy && cluster->is_live(node_id)) {
    CO_ASSIGN_OR_RETURN(const auto count, co_await cluster->call_node<proto::SessionCount>(
                                              node_id, proto::CountSessionsRequest(), 5s));
    progress.set_remaining_session_count(count.session_count());
  }
  progress.set_remaining_tenant_count(tenant_count);
  co_return progress;
}

}  // namespace baton::controller
