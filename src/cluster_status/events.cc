#include "cluster_status/events.h"

#include <fmt/chrono.h>

#include <map>

#include "protocol/monitoring.pb.h"

namespace baton::cluster_status {
namespace {

Json describe_event(const proto::Event& event) {
  Json steps = Json::array();
  for (const auto& step : event.steps())
    steps.push_back({{"name", step.name()}, {"seconds", step.seconds()}});
  return {{"time", fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(event.time_us() / 1'000'000),
                               event.time_us() / 1000 % 1000)},
          {"kind", event.kind()},
          {"term", event.term() == 0 ? Json() : Json(event.term())},
          {"node", event.node_id()},
          {"description", event.description()},
          {"steps", std::move(steps)}};
}

/// Each controller that has observed a part of an outage can record it. The longest record stands for all.
bool is_superseded_by(const proto::Event& event, const proto::Event& other) {
  if (event.kind() != "outage" || other.kind() != "outage" || event.node_id() == other.node_id())
    return false;
  const auto get_duration_us = [](const proto::Event& outage) {
    return outage.steps().empty() ? 0 : static_cast<int64_t>(outage.steps(0).seconds() * 1e6);
  };
  const int64_t duration_us = get_duration_us(event), other_duration_us = get_duration_us(other);
  return event.time_us() - duration_us < other.time_us() &&
         other.time_us() - other_duration_us < event.time_us() &&
         std::tie(duration_us, event.node_id()) < std::tie(other_duration_us, other.node_id());
}

}  // namespace

Task<StatusOr<Json>> fetch_events(rpc::Client* client, std::vector<proto::NodeRecord> nodes,
                                  proto::TenantRecord tenant) {
  proto::ListEventsRequest request;
  *request.mutable_timelines() = tenant.former_timelines();
  request.add_timelines(tenant.timeline());
  std::vector<Task<StatusOr<proto::EventList>>> calls;
  for (const proto::NodeRecord& record : nodes) {
    if (record.role() == "controller" || is_tenant_agent(tenant, record.node().id()))
      calls.push_back(client->call<proto::EventList>(record.node().address(), request, kNodeTimeout));
  }
  const auto lists = co_await await_all(std::move(calls));
  if (std::ranges::none_of(lists, [](const auto& list) { return list.ok(); }))
    co_return absl::UnavailableError("no controller and none of the tenant's agents answers");

  std::map<std::pair<int64_t, std::string>, const proto::Event*> events;
  for (const auto& list : lists) {
    if (!list.ok()) continue;
    for (const proto::Event& event : list->events()) events[{event.time_us(), event.node_id()}] = &event;
  }
  Json descriptions = Json::array();
  for (const auto& [identity, event] : events) {
    if (std::ranges::none_of(events,
                             [&](const auto& other) { return is_superseded_by(*event, *other.second); }))
      descriptions.push_back(describe_event(*event));
  }
  co_return descriptions;
}

bool is_tenant_agent(const proto::TenantRecord& tenant, const std::string& node_id) {
  return std::ranges::count(tenant.agents(), node_id) + std::ranges::count(tenant.replica_agents(), node_id) >
         0;
}

}  // namespace baton::cluster_status
