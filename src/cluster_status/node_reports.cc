#include "cluster_status/node_reports.h"

#include "cluster_status/tenant_health.h"
#include "consensus/quorum.h"
#include "protocol/fleet.pb.h"

namespace baton::cluster_status {
namespace {

Task<StatusOr<proto::LogStateList>> list_logs(rpc::Client* client, std::string address, TimelineId timeline,
                                              Duration timeout) {
  if (timeline == TimelineId())
    co_return co_await client->call<proto::LogStateList>(address, proto::ListLogsRequest(), timeout);
  proto::GetLogStateRequest request;
  request.set_timeline(timeline.value);
  proto::LogStateList list;
  CO_ASSIGN_OR_RETURN(*list.add_logs(), co_await client->call<proto::LogState>(address, request, timeout));
  co_return list;
}

consensus::QuorumView make_quorum_view(const proto::TenantRecord& record, const NodeReports& reports) {
  consensus::QuorumView view(record.keepers());
  for (auto [entry, last] = reports.log_states.equal_range(record.timeline()); entry != last; ++entry)
    view.update_state(entry->second);
  return view;
}

/// Fills in what the keepers know. A term is reported only if the logs of a quorum end in it: otherwise
/// it may have been abandoned, or fenced by keepers that did not answer.
void describe_log(const consensus::QuorumView& view, const NodeReports& reports, Json& tenant) {
  const auto& states = view.get_states();
  uint64_t commit_lsn = 0;
  for (const auto& [keeper_id, state] : states) commit_lsn = std::max(commit_lsn, state.commit_lsn());
  if (commit_lsn != 0) tenant["commit_lsn"] = to_string(Lsn(commit_lsn));
  for (const auto& keeper : view.get_configuration().members()) tenant["keepers"].push_back(keeper.id());

  const auto term = consensus::get_quorum_value(view.get_configuration(), [&](const std::string& keeper_id) {
    const proto::LogState* state = view.find_eligible_state(keeper_id);
    return state == nullptr ? std::nullopt : std::optional(state->last_log_term());
  });
  tenant["state"] = term ? "no primary" : "no quorum";
  if (std::ranges::any_of(
          states, [](const auto& entry) { return entry.second.status() == proto::LogState::DIVERGED; })) {
    tenant["state"] = "diverged";
    return;
  }
  if (!term) return;
  if (view.has_quorum([&](const proto::LogState& state) { return state.last_log_term() == *term; }))
    tenant["term"] = *term;
  if (view.has_quorum([](const proto::LogState& state) { return state.is_writer_silent(); })) return;
  const proto::Writer& writer = *consensus::find_latest_writer(view);
  if (writer.phase() != proto::Writer::READY) {
    tenant["state"] = writer.phase() == proto::Writer::STARTING ? "starting" : "suspended";
  } else if (!tenant["term"].is_null() && writer.term() == *term &&
             !reports.node_statuses.contains(writer.agent_id())) {
    // An agent that answered is the better source: it knows at once that its compute has died.
    tenant["primary"] = {{"agent", writer.agent_id()},
                         {"pid", writer.pid()},
                         {"address", writer.address()},
                         {"data_dir", nullptr}};
  }
}

Task<Status> query_keeper(rpc::Client* client, proto::NodeAddress keeper, NodeReports* reports,
                          TimelineId timeline, LogSelection selection, TimePoint deadline) {
  if (selection == LogSelection::kAll) {
    CO_ASSIGN_OR_RETURN(auto list,
                        co_await list_logs(client, keeper.address(), timeline, deadline - Clock::now()));
    for (auto& state : *list.mutable_logs()) reports->log_states.emplace(state.timeline(), std::move(state));
  }
  proto::ListLogHealthRequest request;
  request.set_timeline(timeline.value);
  const auto list =
      co_await client->call<proto::LogHealthList>(keeper.address(), request, deadline - Clock::now());
  // The keeper has reported its status, so it is up.
  if (!list.ok()) co_return OkStatus();
  for (const proto::LogHealth& health : list->logs()) {
    reports->log_health.emplace(health.state().timeline(), health);
    if (selection == LogSelection::kBusy)
      reports->log_states.emplace(health.state().timeline(), health.state());
    if (!health.upload_error().empty())
      reports->upload_errors.try_emplace(keeper.id(), health.upload_error());
  }
  co_return OkStatus();
}

Task<Status> query_agent(rpc::Client* client, proto::NodeAddress agent, NodeReports* reports,
                         TimelineId timeline, TimePoint deadline) {
  proto::ListComputesRequest request;
  request.set_timeline(timeline.value);
  CO_ASSIGN_OR_RETURN(const auto list, co_await client->call<proto::ComputeList>(agent.address(), request,
                                                                                 deadline - Clock::now()));
  for (const auto& compute : list.computes())
    reports->computes.emplace(compute.timeline(), std::pair(agent.id(), compute));
  proto::ListPrimaryLoadRequest load_request;
  load_request.set_timeline(timeline.value);
  const auto loads =
      co_await client->call<proto::PrimaryLoadList>(agent.address(), load_request, deadline - Clock::now());
  if (!loads.ok()) co_return OkStatus();
  for (const auto& load : loads->primaries()) reports->primary_loads.emplace(load.timeline(), load);
  for (const auto& load : loads->replicas()) reports->replica_loads.emplace(load.timeline(), load);
  for (const auto& start : loads->failed_starts())
    reports->start_errors.emplace(start.timeline(), start.error());
  for (const auto& tenant : loads->declined_tenants())
    reports->unmet_requirements[tenant.timeline()][agent.id()] = tenant.error();
  for (const auto& tenant : loads->pageserver_errors())
    reports->pageserver_errors[tenant.timeline()][agent.id()] = tenant.error();
  co_return OkStatus();
}

Task<> query_controller(rpc::Client* client, std::string address, NodeReports* reports, TimelineId timeline,
                        TimePoint deadline) {
  proto::ListTenantSizesRequest request;
  request.set_timeline(timeline.value);
  const auto list = co_await client->call<proto::TenantSizeList>(address, request, deadline - Clock::now());
  if (!list.ok()) co_return;
  for (const proto::SizeSample& size : list->sizes()) {
    proto::SizeSample& latest_size = reports->sizes[size.timeline()];
    if (size.time_us() > latest_size.time_us()) latest_size = size;
  }
}

std::string format_wait(const std::string& node_id, const proto::WaitGroup& group) {
  return fmt::format("{} awaits {} to {}{}{}", node_id, fmt::join(group.awaited_nodes(), ", "),
                     group.purpose(), group.remedy().empty() ? "" : "; ", group.remedy());
}

Task<Status> query_waits(rpc::Client* client, proto::NodeAddress node, NodeReports* reports,
                         TimelineId timeline, TimePoint deadline) {
  proto::ListWaitsRequest request;
  request.set_timeline(timeline.value);
  CO_ASSIGN_OR_RETURN(const auto list, co_await client->call<proto::WaitList>(node.address(), request,
                                                                              deadline - Clock::now()));
  for (const proto::WaitGroup& group : list.groups()) {
    reports->node_waits.emplace(node.id(), group);
    const TimelineWait wait{.description = format_wait(node.id(), group),
                            .awaited_nodes = {group.awaited_nodes().begin(), group.awaited_nodes().end()},
                            .blocks_requests = group.blocks_requests()};
    for (const uint64_t waiting_timeline : group.timelines())
      reports->timeline_waits.emplace(waiting_timeline, wait);
  }
  co_return OkStatus();
}

Json describe_waits(const std::string& node_id, const NodeReports& reports) {
  Json waits = Json::array();
  for (auto [entry, last] = reports.node_waits.equal_range(node_id); entry != last; ++entry) {
    const proto::WaitGroup& group = entry->second;
    Json timelines = Json::array();
    for (const uint64_t timeline : group.timelines()) timelines.push_back(to_string(TimelineId(timeline)));
    waits.push_back({{"description", format_wait(node_id, group)},
                     {"awaited_nodes", group.awaited_nodes()},
                     {"timelines", std::move(timelines)}});
  }
  return waits;
}

}  // namespace

Task<Status> query_node(rpc::Client* client, proto::NodeRecord record, NodeReports* reports,
                        TimelineId timeline, LogSelection selection) {
  reports->add_registration(record);
  const TimePoint deadline = Clock::now() + kNodeTimeout;
  CO_ASSIGN_OR_RETURN(auto status, co_await client->call<proto::NodeStatus>(
                                       record.node().address(), proto::GetNodeStatusRequest(), kNodeTimeout));
  if (status.id() != record.node().id()) {
    co_return make_error(StatusCode::kUnavailable, "{} answers at the address of {}", status.id(),
                         record.node().id());
  }
  CO_RETURN_IF_ERROR(co_await query_waits(client, record.node(), reports, timeline, deadline));
  if (record.role() == "keeper") {
    CO_RETURN_IF_ERROR(co_await query_keeper(client, record.node(), reports, timeline, selection, deadline));
  } else if (record.role() == "agent") {
    CO_RETURN_IF_ERROR(co_await query_agent(client, record.node(), reports, timeline, deadline));
  } else if (record.role() == "controller") {
    co_await query_controller(client, record.node().address(), reports, timeline, deadline);
  } else if (record.role() == "proxy") {
    reports->has_serving_proxy |= !record.is_draining() && status.health_error().empty();
  }
  if (record.role() == "keeper" || record.role() == "pageserver" || record.role() == "agent") {
    const auto disk = co_await client->call<proto::DiskHealth>(
        record.node().address(), proto::GetDiskHealthRequest(), deadline - Clock::now());
    if (disk.ok() && !disk->slow_reason().empty())
      reports->slow_reasons[record.node().id()] = disk->slow_reason();
  }
  reports->node_statuses[record.node().id()] = std::move(status);
  co_return OkStatus();
}

Json describe_node(const proto::NodeRecord& record, const NodeReports& reports) {
  const std::string& address = record.node().address();
  Json node = {{"id", record.node().id()},
               {"role", record.role()},
               {"state", "down"},
               {"pid", nullptr},
               {"address", address.substr(address.rfind('/') + 1)},
               {"data_dir", nullptr},
               {"zone", record.node().zone().empty() ? Json() : Json(record.node().zone())},
               {"is_draining", record.is_draining()},
               {"waits", describe_waits(record.node().id(), reports)},
               {"version", nullptr},
               {"feature_level", nullptr}};
  if (!record.version().empty())
    node.update({{"version", record.version()}, {"feature_level", record.feature_level()}});
  if (const auto status = reports.node_statuses.find(record.node().id());
      status != reports.node_statuses.end()) {
    node["state"] = status->second.is_recovering() ? "recovering" : "up";
    if (!status->second.health_error().empty()) node["error"] = status->second.health_error();
    if (status->second.pid() != 0)
      node.update({{"pid", status->second.pid()}, {"data_dir", status->second.data_directory()}});
  }
  if (const auto error = reports.upload_errors.find(record.node().id()); error != reports.upload_errors.end())
    node["upload_error"] = error->second;
  if (const auto reason = reports.slow_reasons.find(record.node().id()); reason != reports.slow_reasons.end())
    node.emplace("error", reason->second);
  return node;
}

Json describe_tenant(const proto::TenantRecord& record, const NodeReports& reports) {
  Json tenant = {{"name", record.name()},        {"term", nullptr},
                 {"commit_lsn", nullptr},        {"primary", nullptr},
                 {"replicas", Json::array()},    {"keepers", Json::array()},
                 {"pageservers", Json::array()}, {"timeline", to_string(TimelineId(record.timeline()))}};
  const consensus::QuorumView view = make_quorum_view(record, reports);
  describe_log(view, reports, tenant);
  const bool has_usable_log = tenant["state"] != "no quorum" && tenant["state"] != "diverged";
  // A writer attaches only after its election has fenced all earlier terms.
  const proto::Writer* latest_writer = consensus::find_latest_writer(view);
  uint64_t primary_term = latest_writer == nullptr ? 0 : latest_writer->term();
  const auto [first, last] = reports.computes.equal_range(record.timeline());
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
      if (has_usable_log) tenant["term"] = primary_term;
    }
  }
  if (!tenant["primary"].is_null() && !tenant["term"].is_null()) tenant["state"] = "running";
  Json& pageservers = tenant["pageservers"];
  for (const auto& shard : record.shards()) {
    for (const std::string& id : shard.pageservers()) {
      if (std::find(pageservers.begin(), pageservers.end(), id) == pageservers.end())
        pageservers.push_back(id);
    }
  }
  describe_health(record, reports, tenant);
  return tenant;
}

}  // namespace baton::cluster_status
