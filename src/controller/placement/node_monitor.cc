#include "controller/placement/node_monitor.h"

namespace baton::controller {
namespace {

constexpr Duration kProbeInterval = 250ms;
constexpr Duration kProbeTimeout = 2s;

}  // namespace

NodeMonitor::NodeMonitor(node::Node& node) : node_(node) {
  node.catalog->add_node_listener([this](const catalog::NodePtr& record) {
    asio::post(node_.executor, [this, node_id = record->node().id()] {
      if (health_by_id_.try_emplace(node_id).second) spawn(node_.executor, probe_node(node_id));
    });
  });
}

NodeHealth NodeMonitor::get_health(const std::string& node_id) const {
  const auto health = health_by_id_.find(node_id);
  return health == health_by_id_.end() ? NodeHealth() : health->second;
}

Task<> NodeMonitor::probe_node(std::string node_id) {
  TimePoint previous_time = Clock::now();
  while (const catalog::NodePtr record = node_.catalog->find_node(node_id)) {
    const auto status = co_await node_.client->call<proto::NodeStatus>(
        record->node().address(), proto::GetNodeStatusRequest(), kProbeTimeout);
    const bool is_live = status.ok() && status->id() == node_id && status->health_error().empty();
    const TimePoint now = Clock::now();
    NodeHealth& health = health_by_id_[node_id];
    if (health.is_live == is_live) {
      // A longer gap means that this controller was stalled, which says nothing about the node.
      health.duration += std::min(now - previous_time, kProbeInterval + kProbeTimeout);
    } else {
      health = {.is_live = is_live};
      is_live ? spdlog::info("{} is reachable", node_id)
              : spdlog::warn("{} is {}: {}", node_id, status.ok() ? "unhealthy" : "unreachable",
                             status.ok() ? status->health_error() : status.status().message());
    }
    previous_time = now;
    co_await sleep_for(kProbeInterval);
  }
  health_by_id_.erase(node_id);
}

}  // namespace baton::controller
