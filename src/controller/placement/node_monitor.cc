#include "controller/placement/node_monitor.h"

#include "protocol/fleet.pb.h"

namespace baton::controller {
namespace {

constexpr Duration kProbeInterval = 250ms;
constexpr Duration kProbeTimeout = 2s;
constexpr int kProbesPerDiskProbe = 8;

}  // namespace

bool NodeMonitor::Observation::is_silent() const {
  return !health.is_live && end_time - start_time >= kProbeInterval;
}

NodeMonitor::NodeMonitor(node::Node& node) : node_(node) {
  node.catalog->add_node_listener([this](const catalog::NodePtr& record) {
    asio::post(node_.executor, [this, node_id = record->node().id()] {
      if (observations_.try_emplace(node_id).second) spawn(node_.executor, probe_periodically(node_id));
    });
  });
}

NodeHealth NodeMonitor::get_health(const std::string& node_id) const {
  const auto observation = observations_.find(node_id);
  return observation == observations_.end() ? NodeHealth() : observation->second.health;
}

Task<bool> NodeMonitor::check_liveness(std::string node_id) {
  // A second probe of a silent node would delay the caller by kProbeTimeout.
  if (!get_health(node_id).is_live && !observations_.at(node_id).is_silent()) co_await probe_node(node_id);
  co_return get_health(node_id).is_live;
}

Task<int64_t> NodeMonitor::read_cluster_time_us() {
  while (!has_compared_clocks_) co_await sleep_for(kProbeInterval);
  co_return get_cluster_time_us();
}

Task<> NodeMonitor::recheck_down_nodes() {
  std::vector<Task<bool>> checks;
  for (const auto& [node_id, observation] : observations_) {
    if (!observation.health.is_live) checks.push_back(check_liveness(node_id));
  }
  co_await await_all(std::move(checks));
}

Task<> NodeMonitor::probe_periodically(std::string node_id) {
  for (uint64_t probe_count = 1; node_.catalog->find_node(node_id); ++probe_count) {
    if (probe_count % kProbesPerDiskProbe == 0) spawn(node_.executor, probe_disk(node_id));
    // The interval includes the probe, so a silent node always has one outstanding.
    const TimePoint next_time = Clock::now() + kProbeInterval;
    co_await probe_node(node_id);
    co_await sleep_for(next_time - Clock::now());
  }
  observations_.erase(node_id);
}

Task<> NodeMonitor::probe_disk(std::string node_id) {
  const catalog::NodePtr record = node_.catalog->find_node(node_id);
  if (!record || (record->role() != "keeper" && record->role() != "pageserver" && record->role() != "agent"))
    co_return;
  const auto disk = co_await node_.client->call<proto::DiskHealth>(
      record->node().address(), proto::GetDiskHealthRequest(), kProbeTimeout);
  const auto entry = observations_.find(node_id);
  if (entry == observations_.end() || !disk.ok()) co_return;
  NodeHealth& health = entry->second.health;
  const bool is_slow = !disk->slow_reason().empty();
  if (is_slow && !health.is_slow()) spdlog::warn("{} is slow: {}", node_id, disk->slow_reason());
  health.slow_duration = is_slow ? health.slow_duration + kProbesPerDiskProbe * kProbeInterval : 0s;
}

Task<> NodeMonitor::probe_node(std::string node_id) {
  const catalog::NodePtr record = node_.catalog->find_node(node_id);
  if (!record) co_return;
  const TimePoint start_time = Clock::now();
  const int64_t local_offset_us = read_local_clock_offset_us();
  const auto status = co_await node_.client->call<proto::NodeStatus>(
      record->node().address(), proto::GetNodeStatusRequest(), kProbeTimeout);
  const auto entry = observations_.find(node_id);
  if (entry == observations_.end() || entry->second.start_time > start_time) co_return;

  Observation& observation = entry->second;
  const bool is_live = status.ok() && status->id() == node_id && status->health_error().empty();
  const TimePoint now = Clock::now();
  if (observation.health.is_live == is_live) {
    // A longer gap means that this controller was stalled, which says nothing about the node.
    observation.health.duration += std::min(now - observation.end_time, kProbeInterval + kProbeTimeout);
  } else {
    observation.health = {.is_live = is_live};
    is_live ? spdlog::info("{} is reachable", node_id)
            : spdlog::warn("{} is {}: {}", node_id, status.ok() ? "unhealthy" : "unreachable",
                           status.ok() ? status->health_error() : status.status().message());
  }
  observation.start_time = start_time;
  observation.end_time = now;
  std::optional<ClockOffset> clock_offset;
  if (status.ok()) clock_offset = ClockOffset::from_reading(status->time_us(), start_time, now);
  observation.clock.update(clock_offset, local_offset_us);
  if (!has_compared_clocks_ || now >= comparison_time_ + kProbeInterval) compare_clocks();
}

void NodeMonitor::compare_clocks() {
  std::vector<ClockOffset> offsets;
  bool has_probed_all = true;
  for (const auto& [node_id, observation] : observations_) {
    if (observation.clock.offset) offsets.push_back(*observation.clock.offset);
    has_probed_all &= observation.start_time != TimePoint();
  }
  set_node_clocks(std::move(offsets));
  comparison_time_ = Clock::now();
  has_compared_clocks_ |= has_probed_all;
}

}  // namespace baton::controller
