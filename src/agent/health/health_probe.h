#pragma once

#include <functional>
#include <memory>
#include <string>

#include "agent/process/compute.h"

namespace baton::agent {

/// Owns the agent's connection to a compute and judges the compute by how that connection responds.
/// A crash kills the compute. A hang is only reported, repeatedly while it lasts. Time without CPU,
/// keepers or page servers does not count as a hang, because a swap would not end it.
class HealthProbe {
 public:
  using HangHandler = std::function<void(const std::string& reason)>;

  HealthProbe(Context& context, std::shared_ptr<Compute> compute, HangHandler handle_hang);

  /// Waits for one probe interval and checks the compute. Returns whether it answered.
  Task<bool> run_once();

  /// Returns whether a recently reloaded parameter needs a new postmaster.
  Task<bool> is_restart_needed();

  /// A primary's flush position at the last answered probe.
  [[nodiscard]] Lsn get_flush_lsn() const { return flush_lsn_; }

  /// For other statements between probes; their stalls count like a probe's.
  [[nodiscard]] SqlConnection& get_connection() { return connection_; }

 private:
  /// Shared with storage checks, which may outlive the probe.
  struct Stall {
    int unexplained_interval_count = 0;
    int stopped_interval_count = 0;
    Lsn keeper_flush_lsn;
  };

  Task<Status> query_compute();
  Task<> sample_statistics();
  Status handle_stall(int interval_count);
  void handle_error(const Status& error);
  void check_postmaster();
  void check_system_processes();
  static Task<> check_storage(node::Node* node, std::shared_ptr<Compute> compute,
                              std::shared_ptr<Stall> stall);

  Context& context_;
  std::shared_ptr<Compute> compute_;
  HangHandler handle_hang_;
  SqlConnection connection_;
  std::shared_ptr<Stall> stall_ = std::make_shared<Stall>();
  TimePoint reconnect_time_;
  bool has_stopped_system_process_ = false;
  int failed_probe_count_ = 0;
  Lsn flush_lsn_;
  bool has_unflushed_wal_ = false;
  std::optional<TimePoint> checked_reload_time_;
  bool is_restart_needed_ = false;
};

/// Commits everything that the primary behind `connection` has logged, and returns its flush position.
Task<StatusOr<Lsn>> flush_wal(SqlConnection* connection);

}  // namespace baton::agent
