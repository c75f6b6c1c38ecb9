#pragma once

#include <deque>
#include <map>
#include <set>

#include "cluster_status/node_reports.h"
#include "node/node.h"

namespace baton::console {

/// Observes the active tenants every second, whether or not a page is open. It keeps their samples, which
/// thereby outlive an agent, and records an event at the end of each outage. It belongs to the event loop of
/// `client`.
class TenantHistory {
 public:
  using SamplesByTerm = std::map<uint64_t, std::deque<proto::ComputeActivity::Sample>>;

  TenantHistory(node::Node& node, rpc::Client& client) : node_(node), client_(client) {}

  /// Never returns.
  Task<> observe_tenants();

  [[nodiscard]] SamplesByTerm get_samples(TimelineId timeline) const;
  /// Returns how long the current outage has lasted, if there is one.
  [[nodiscard]] std::optional<Duration> find_outage_duration(TimelineId timeline) const;
  /// Whether this controller reaches neither etcd nor a majority of the nodes. It then cannot tell their
  /// failure from its own partition, and records no outage.
  [[nodiscard]] bool is_isolated() const { return isolation_.has_value(); }

 private:
  struct Outage {
    TimePoint start_time;
    /// For each cause, the number of observations in which it was the most severe.
    std::map<std::string, int> cause_counts;
    /// This controller has missed its start or its end.
    bool is_partial = false;
  };
  struct Isolation {
    TimePoint start_time;
    TimePoint last_observation_time;
    /// The tenants that seemed unavailable.
    std::set<TimelineId> timelines;
  };
  using CausesByTimeline = std::map<TimelineId, std::string>;

  Task<cluster_status::NodeReports> query_nodes(cluster_status::LogSelection selection);
  Task<> replace_log_states(const CausesByTimeline* causes, cluster_status::NodeReports* reports);
  [[nodiscard]] CausesByTimeline find_unavailable_tenants(const cluster_status::NodeReports& reports) const;
  void update_isolation(const cluster_status::NodeReports& reports, const CausesByTimeline& causes);
  void update_outages(const CausesByTimeline& causes, bool should_record_events);
  void record_outage(TimelineId timeline, const Outage& outage, TimePoint end_time, TimePoint now);
  void load_outages();
  void save_outages() const;
  void update_samples(const cluster_status::NodeReports& reports);

  node::Node& node_;
  rpc::Client& client_;
  std::map<TimelineId, SamplesByTerm> samples_;
  std::map<TimelineId, Outage> outages_;
  /// Whether the previous observation has updated outages_.
  bool is_observing_ = false;
  std::optional<Isolation> isolation_;
  /// Set while at most half of the nodes answer.
  std::optional<TimePoint> minority_start_time_;
  /// Until the first observation after a restart: the time of the last one before it.
  std::optional<TimePoint> interruption_time_;
};

}  // namespace baton::console
