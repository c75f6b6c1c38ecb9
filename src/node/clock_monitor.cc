#include "node/clock_monitor.h"

#include "common/cluster_time.h"

namespace baton::node {
namespace {

constexpr Duration kMinProbeInterval = 1s;
/// Limits the rate of probes in a large cluster.
constexpr Duration kProbeIntervalPerNode = 50ms;
constexpr Duration kProbeTimeout = 1s;

class ClockMonitor {
 public:
  explicit ClockMonitor(Node& node)
      : node_(node), client_(node.executor, node.secret.get_cluster_credential()) {
    node.catalog->add_node_listener([this](const catalog::NodePtr& record) {
      asio::post(node_.executor, [this, node_id = record->node().id()] {
        if (readings_.try_emplace(node_id).second) spawn(node_.executor, probe_periodically(node_id));
      });
    });
  }

 private:
  struct Reading {
    bool is_probed = false;
    NodeClock clock;
  };

  Task<> probe_periodically(std::string node_id) {
    while (const catalog::NodePtr record = node_.catalog->find_node(node_id)) {
      const TimePoint start_time = Clock::now();
      const int64_t local_offset_us = read_local_clock_offset_us();
      const auto status = co_await client_.call<proto::NodeStatus>(
          record->node().address(), proto::GetNodeStatusRequest(), kProbeTimeout);
      std::optional<ClockOffset> offset;
      // A timeout does not bound the duration of a call during which this process was frozen.
      if (const TimePoint now = Clock::now();
          status.ok() && status->time_us() != 0 && now - start_time <= kProbeTimeout)
        offset = ClockOffset::from_reading(status->time_us(), start_time, now);
      Reading& reading = readings_[node_id];
      reading.is_probed = true;
      reading.clock.update(offset, local_offset_us);
      compare_clocks();
      // Commits wait for the probes that follow a step of the local clock.
      const TimePoint probe_time = Clock::now() + kProbeIntervalPerNode * std::ssize(readings_);
      do {
        co_await sleep_for(kMinProbeInterval);
      } while (Clock::now() < probe_time && !has_local_clock_stepped(local_offset_us));
    }
    readings_.erase(node_id);
  }

  void compare_clocks() {
    std::vector<ClockOffset> offsets;
    size_t answer_count = 0;
    bool has_probed_all = true;
    for (const auto& [node_id, reading] : readings_) {
      if (reading.clock.offset && has_local_clock_stepped(reading.clock.local_offset_us)) return;
      // Only a majority of all nodes overrides the local clock, not one of those that have answered.
      offsets.push_back(reading.clock.offset.value_or(ClockOffset::make_unbounded()));
      answer_count += reading.clock.offset ? 1 : 0;
      has_probed_all &= reading.is_probed;
    }
    // The first replies come from this machine, whose clock may be the wrong one.
    if (2 * answer_count > readings_.size() || has_probed_all) set_node_clocks(std::move(offsets));
  }

  Node& node_;
  /// A timeout closes the connection, so probes do not share the node's client.
  rpc::Client client_;
  std::map<std::string, Reading> readings_;
};

}  // namespace

void start_clock_monitor(Node& node) { static auto* const monitor [[maybe_unused]] = new ClockMonitor(node); }

}  // namespace baton::node
