#pragma once

#include <map>
#include <memory>

#include "agent/usage/statement_profile.h"
#include "node/node.h"
#include "protocol/compute_control.pb.h"

namespace baton::agent {

class Compute;

/// Measures what this agent's computes use, and answers the requests of usage.proto.
class UsageMeter {
 public:
  explicit UsageMeter(node::Node& node);
  UsageMeter(const UsageMeter&) = delete;

  /// Takes the result of each probe, which a tenant's superuser can forge.
  void record_status(const std::shared_ptr<const Compute>& compute, const proto::ControlStatus& status);
  /// Counts the WAL of a clean stop before the tenant appears as suspended.
  void record_stop(const Compute& compute, Lsn stop_lsn);
  void expire_entries();
  void collect_metrics(metrics::Snapshot& snapshot) const;

 private:
  struct ComputeState {
    std::weak_ptr<const Compute> compute;
    TimePoint probe_time = Clock::now();
    TimePoint measurement_time = probe_time;
    Lsn flush_lsn;
    /// 0 for a replica.
    uint64_t term = 0;
    /// As of the latest probe.
    catalog::TenantPtr tenant;
    double cpu_seconds = 0;
    uint64_t memory_bytes = 0;
  };

  Task<> measure_compute(std::shared_ptr<const Compute> compute, std::shared_ptr<ComputeState> state);
  void count_wal(ComputeState& state, Lsn end_lsn);
  /// Counts the WAL between the last probe of an ended primary and the end of its term.
  Task<> count_final_wal(std::shared_ptr<ComputeState> state);
  /// Returns the counters of the current hour, and marks them as changed.
  proto::ComputeUsage& update_usage(const proto::TenantRecord& tenant);
  [[nodiscard]] proto::UsageList list_usage(int64_t after_time_us) const;

  node::Node& node_;
  const uint64_t process_id_;
  /// Strictly increases, also if the clock is set back.
  int64_t update_time_us_ = 0;
  /// By the compute's label.
  std::map<std::string, std::shared_ptr<ComputeState>> computes_;
  std::map<int64_t, proto::HourlyUsage> hours_;
  std::map<TimelineId, StatementProfile> profiles_;
};

}  // namespace baton::agent
