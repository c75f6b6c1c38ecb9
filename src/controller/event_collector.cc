#include "controller/event_collector.h"

namespace baton::controller {
namespace {

constexpr Duration kCollectionInterval = 1s;
constexpr Duration kRequestTimeout = 2s;

Task<Status> copy_events(Cluster* cluster, std::string node_id) {
  proto::ListEventsRequest request;
  request.set_after_time_us(cluster->node.events->get_latest_time_us(node_id));
  CO_ASSIGN_OR_RETURN(const auto list,
                      co_await cluster->call_node<proto::EventList>(node_id, request, kRequestTimeout));
  for (const proto::Event& event : list.events()) cluster->node.events->copy_event(event);
  co_return OkStatus();
}

}  // namespace

Task<> collect_events(Cluster* cluster) {
  while (true) {
    co_await sleep_for(kCollectionInterval);
    std::vector<Task<Status>> copies;
    for (const char* role : {kAgent, "controller"}) {
      for (const catalog::NodePtr& record : cluster->node.catalog->list_nodes(role)) {
        const std::string& node_id = record->node().id();
        if (node_id != cluster->node.get_id() && cluster->is_live(node_id))
          copies.push_back(copy_events(cluster, node_id));
      }
    }
    co_await await_all(std::move(copies));
  }
}

}  // namespace baton::controller
