#pragma once

#include <deque>
#include <map>
#include <string>

#include "node/node.h"
#include "protocol/agent.pb.h"
#include "protocol/tenant_health.pb.h"

namespace baton::agent {

class Compute;

/// Turns the statistics of this agent's computes into metrics, recent samples and throttle events. A
/// tenant without a compute costs nothing once its samples have expired.
class ComputeMonitor {
 public:
  explicit ComputeMonitor(node::Node& node) : node_(node) {}

  /// Whether `compute` is due for `record_statistics`.
  [[nodiscard]] bool is_due(const Compute& compute) const;
  /// `serialized` is a ComputeStatistics message, which a tenant's superuser can forge.
  void record_statistics(const std::shared_ptr<const Compute>& compute, const std::string& serialized);
  /// Stores the age of the oldest unfrozen transaction or multixact id, and the WAL that slots retain.
  void record_horizons(const Compute& compute, double id_age, double slot_lag_bytes);
  /// Forgets the computes that ended long ago.
  void expire_entries();

  void collect_metrics(metrics::Snapshot& snapshot) const;
  [[nodiscard]] proto::ComputeActivityList list_activity(TimelineId timeline) const;
  [[nodiscard]] proto::TrafficList list_traffic(Duration window) const;
  /// Timeline 0 selects all primaries.
  [[nodiscard]] proto::PrimaryLoadList list_primary_load(TimelineId timeline) const;

 private:
  struct Entry {
    [[nodiscard]] bool is_running() const;

    std::weak_ptr<const Compute> compute;
    std::string tenant_name;
    TimelineId timeline;
    /// 0 for a replica.
    Term term;
    proto::ComputeStatistics statistics;
    TimePoint sample_time;
    std::deque<proto::ComputeActivity::Sample> samples;
    /// The positions at which the latest few samples began.
    std::deque<uint64_t> recent_lsns;
    /// Set while a period of throttling lasts.
    std::optional<TimePoint> throttle_start_time;
    TimePoint last_throttle_time;
    bool has_reported_rejection = false;
    double id_age = 0;
    double slot_lag_bytes = 0;
  };

  void report_throttling(Entry& entry, const proto::ComputeStatistics& current);

  node::Node& node_;
  /// By the compute's label.
  std::map<std::string, Entry> entries_;
};

}  // namespace baton::agent
