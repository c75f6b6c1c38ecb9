#pragma once

#include <functional>
#include <memory>
#include <string>

#include "agent/process/compute.h"

namespace baton::agent {

/// Judges a compute by how a control session responds, which no SQL of the tenant can block.
/// A crash kills the compute. A hang is only reported, repeatedly while it lasts. Time without CPU,
/// keepers or page servers does not count as a hang, because a swap would not end it.
class HealthProbe {
 public:
  using HangHandler = std::function<void(const std::string& reason)>;

  HealthProbe(Context& context, std::shared_ptr<Compute> compute, HangHandler handle_hang);

  /// Waits for one probe interval, except the first time, and checks the compute. Returns whether it
  /// answered.
  Task<bool> run_once();

  /// Has a compute that started with fallback settings reload the tenant's own, and waits until it has.
  Task<Status> reload_tenant_settings();

  /// The last answer.
  [[nodiscard]] const proto::ControlStatus& get_status() const { return status_; }
  /// Whether the compute has reloaded its latest configuration and needs a new postmaster for it.
  [[nodiscard]] bool is_restart_needed() const { return is_reloaded() && is_restart_pending(); }
  [[nodiscard]] bool is_configuration_in_effect() const { return is_reloaded() && !is_restart_pending(); }
  /// For other commands between probes; their stalls count like a probe's.
  [[nodiscard]] SqlConnection& get_connection() { return connection_; }

 private:
  /// Shared with storage checks, which may outlive the probe.
  struct Stall {
    int unexplained_interval_count = 0;
    int stopped_interval_count = 0;
    Lsn keeper_flush_lsn;
  };

  Task<Status> query_compute();
  [[nodiscard]] bool is_reloaded() const {
    return status_.configuration_version() == compute_->get_configuration_version();
  }
  [[nodiscard]] bool is_restart_pending() const;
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
  bool has_probed_ = false;
  bool has_stopped_system_process_ = false;
  int failed_probe_count_ = 0;
  proto::ControlStatus status_;
  /// The values with which the pooled backends start.
  catalog::Parameters backend_parameters_;
};

}  // namespace baton::agent
