#pragma once

#include <memory>

#include "agent/environment/tenant_environment.h"
#include "agent/health/health_probe.h"

namespace baton::agent {

/// Keeps one read replica of a tenant running: it starts a new compute whenever the last one has ended,
/// hangs, or needs a restart for a changed parameter.
class Replica : public std::enable_shared_from_this<Replica> {
 public:
  Replica(Context& context, catalog::TenantPtr tenant, std::shared_ptr<TenantEnvironment> environment)
      : context_(context), tenant_(std::move(tenant)), environment_(std::move(environment)) {}

  void start();
  /// Kills the compute and starts no other.
  void stop();
  /// The same, after its open transactions have ended and its sessions have returned to their proxies.
  static Task<> retire(std::shared_ptr<Replica> self);
  /// Kills the current compute, after which another one starts.
  void end_compute(const Status& cause);
  void update_tenant(catalog::TenantPtr tenant);

  /// Returns the compute while its postmaster runs.
  [[nodiscard]] std::optional<proto::ComputeInfo> get_info() const;
  /// As in CheckOptionsAppliedRequest.
  [[nodiscard]] Status check_settings_applied(uint64_t options_version) const;
  /// Fails once a keeper reports the log as sealed. An agent without etcd learns of a restore only that way.
  [[nodiscard]] Status check_log_is_open() const;

 private:
  struct LimitsConfirmation {
    std::optional<Term> term;
    /// The WAL before it contains the limits of the primary of `term`.
    Lsn lsn;
    bool is_replayed = false;
  };

  static Task<> run(std::shared_ptr<Replica> self);
  Task<Status> start_compute(FallbackSettings fallback_settings);
  /// Asks the primary for a checkpoint, after which a replica needs no earlier WAL or pages.
  Task<> request_checkpoint(std::vector<proto::LogState> states);
  Task<Status> supervise_compute();
  Task<> hand_over_sessions();
  Status follow_primary_limits();
  /// Returns whether a compute that starts now would need lower limits, because the primary has lowered them.
  Task<bool> can_lower_limits();
  /// Updates limits_confirmation_. Precondition: since the last probe, pg_control has shown no lowered limit.
  Task<> confirm_limits();
  /// Returns whether the ready primary needs limits_ too, as it does for prepared transactions.
  [[nodiscard]] bool are_limits_confirmed() const;
  [[nodiscard]] std::optional<Term> find_ready_term() const;
  /// Returns whether limits_ overrides a value that the latest change of the settings has lowered.
  [[nodiscard]] bool exceeds_changed_setting() const;
  /// Also while one is starting.
  [[nodiscard]] bool has_primary() const;

  Context& context_;
  catalog::TenantPtr tenant_;
  std::shared_ptr<TenantEnvironment> environment_;
  std::shared_ptr<Compute> compute_;
  /// The highest values seen. They outlive a compute, whose successor may replay the same records.
  PrimaryLimits limits_;
  /// Not 0 while limits_ is higher than necessary: the WAL from here on needs only the primary's current
  /// ones.
  Lsn lower_limits_lsn_;
  /// Prevents a series of restarts if prepared transactions need the higher limits.
  bool has_tried_lower_limits_ = false;
  LimitsConfirmation limits_confirmation_;
  std::optional<HealthProbe> probe_;
  SettingsFallback settings_fallback_;
  /// The options_version with which `compute_` was created.
  uint64_t start_options_version_ = 0;
  /// Where the latest computes began to replay, and how many in a row did so.
  Lsn replay_start_lsn_;
  int replay_start_count_ = 0;
  TimePoint next_checkpoint_request_time_;
  bool is_ready_ = false;
  bool is_stopped_ = false;
};

}  // namespace baton::agent
