#pragma once

#include <map>

#include "agent/health/kernel_counters.h"
#include "consensus/degradation_policy.h"
#include "node/node.h"

namespace baton::agent {

/// Measures this machine's latency to keepers and to its disk. All tenants share one probe per keeper. Probes
/// run only while their results are requested, so an agent without primaries sends none.
class MachineMonitor {
 public:
  explicit MachineMonitor(node::Node& node) : node_(node) {}

  /// Returns nullopt until a quorum of `keepers` has been probed. `is_urgent` raises the rate of the probes.
  std::optional<consensus::MachineLatency> measure_latency(const proto::Configuration& keepers,
                                                           bool is_urgent);

  /// Per second, as of the last measure_latency.
  [[nodiscard]] const TransferCounters& get_transfer_rates() const { return rates_; }

 private:
  struct Probe {
    consensus::LatencyWindow window;
    TimePoint end_time = TimePoint::min();
    TimePoint urgency_end_time = TimePoint::min();
    bool is_running = false;

    /// Returns whether the caller has to start the probe's task.
    bool renew(bool is_urgent);
    /// Returns false when the task has to end.
    Task<bool> wait_for_next_round();
  };

  Task<> probe_keeper(std::string address, Probe* probe);
  Task<> probe_disk();
  void update_rates();

  node::Node& node_;
  /// By address.
  std::map<std::string, Probe> keeper_probes_;
  Probe disk_probe_;
  /// A slow disk must not occupy the node's threads.
  asio::thread_pool disk_thread_{1};
  TransferCounters counters_;
  TimePoint counters_time_;
  TransferCounters rates_;
};

}  // namespace baton::agent
