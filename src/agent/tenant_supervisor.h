#pragma once

#include <memory>
#include <string>
#include <vector>

#include "agent/health/degradation.h"
#include "agent/replica.h"
#include "agent/term/primary.h"
#include "agent/term/standby.h"

namespace baton::agent {

/// Everything that this agent does for one tenant: it applies the SwapPolicy's decisions, runs the
/// tenant's replicas and hands its primary over. A tenant without a compute uses no timer.
class TenantSupervisor : public std::enable_shared_from_this<TenantSupervisor> {
 public:
  TenantSupervisor(Context& context, catalog::TenantPtr tenant);

  /// Also call it when a node's record has changed, and once after construction.
  void update_tenant(catalog::TenantPtr tenant);
  /// Kills all computes and stops watching the log, for good.
  void shut_down(const Status& cause);
  /// Gives up and returns the primary whose end would empty unlogged tables, or null. Call shut_down next.
  std::shared_ptr<Primary> release_unsaved_primary();
  /// Abandons a start that has not won its election, and waits until `deadline` for one that has: that term
  /// has taken over the state of the previous clean stop.
  Task<> settle_start(Status cause, TimePoint deadline);
  /// Kills the running primary, if there is one.
  void end_primary(const Status& cause) {
    if (running_) running_->abandon(cause);
  }
  /// Kills the running primary or the replica that has this data directory, and returns whether there is one.
  bool end_compute(const std::filesystem::path& directory, const Status& cause);
  Task<> retire_replicas();
  void handle_view_change();
  void handle_requirements_notice(proto::Requirements requirements);
  static Task<> handle_degradation_report(std::shared_ptr<TenantSupervisor> self,
                                          proto::DegradationReport report);

  Task<StatusOr<proto::Writer>> start_primary(Term replaces_term, std::string reason,
                                              consensus::DrainOptions drain);
  Task<proto::TermEnd> wait_for_term_end(Term term);
  Status keep_spare(const proto::KeepSpareRequest& request);
  /// Returns whether there was a spare.
  bool stop_spares();
  /// Returns the error of the last start, unless some agent's primary has been ready since.
  [[nodiscard]] Status get_recent_start_error() const;
  /// A login that cannot read the roles requests no start, so its `error` is reported as that of one.
  void record_login_error(Status error);
  /// Returns why the running primary's machine cannot use the page servers.
  [[nodiscard]] Status get_pageserver_error() const;
  [[nodiscard]] Status check_options_applied(const proto::CheckOptionsAppliedRequest& request) const;

  void list_computes(proto::ComputeList& list) const;
  /// Null unless a primary has become READY.
  [[nodiscard]] std::shared_ptr<const Primary> get_primary() const { return running_; }
  [[nodiscard]] const catalog::TenantPtr& get_tenant() const { return tenant_; }
  [[nodiscard]] const TenantEnvironment& get_environment() const { return *environment_; }
  /// Whether the catalog gives this agent no part in the tenant and no primary is left.
  [[nodiscard]] bool is_unneeded() const;

 private:
  void schedule_reconcile();
  void reconcile();
  void collect_starting_primary();
  void collect_running_primary();
  /// Starts to move the tenant if a further crash on this machine is likely.
  void handle_crash(Term term, const Status& cause);
  static Task<> move_after_crash(std::shared_ptr<TenantSupervisor> self, Task<> move);
  void launch_primary(consensus::SwapPolicy::Decision decision);
  void request_replacement(Term term, const std::string& reason, consensus::DrainOptions drain);
  /// Requests a replacement of the running primary here, and from a successor if that fails.
  void replace_own_primary(Term term, const std::string& reason, consensus::DrainOptions drain);
  static Task<> hand_over_after_local_failure(std::shared_ptr<TenantSupervisor> self, std::string reason,
                                              consensus::DrainOptions drain);
  void request_restart(Term term);
  void update_replicas();

  [[nodiscard]] const consensus::QuorumView& get_view() const;
  [[nodiscard]] bool is_candidate() const;
  [[nodiscard]] bool should_hand_over() const;
  [[nodiscard]] std::optional<proto::Writer> find_serving_writer(Term replaces_term) const;
  [[nodiscard]] Status check_can_elect(bool is_last_resort = false) const;
  /// Like check_can_elect, but a draining agent accepts a tenant that no other candidate has started.
  Status admit_start_request();
  static Task<> drain_primary(std::shared_ptr<TenantSupervisor> self);
  void set_start_error_time();
  /// Nothing else repeats the start of a suspended tenant without a client, so its error would become
  /// outdated.
  static Task<> recheck_start_error(std::shared_ptr<TenantSupervisor> self);
  void start_environment_watch();
  static Task<> watch_environment(std::shared_ptr<TenantSupervisor> self);
  Task<> enforce_requirements();

  Context& context_;
  catalog::TenantPtr tenant_;
  TimelineId timeline_;
  consensus::SwapPolicy policy_;
  std::shared_ptr<TenantEnvironment> environment_ = std::make_shared<TenantEnvironment>(context_);
  /// Created by the first report.
  std::unique_ptr<DegradationDetector> degradation_detector_;
  /// Created by the first keep_spare.
  std::shared_ptr<Standby> standby_;
  SettingsFallback settings_fallback_;
  /// The record that `starting_` was launched with.
  catalog::TenantPtr starting_tenant_;
  /// Both are set while this agent replaces its own primary.
  std::shared_ptr<Primary> starting_;
  std::shared_ptr<Primary> running_;
  /// Passes from an ended primary to its successor, within one call of `reconcile`.
  std::shared_ptr<Compute> spare_;
  std::vector<std::shared_ptr<Replica>> replicas_;
  asio::steady_timer timer_;
  AsyncCondition changed_;
  /// The highest term of this agent that has ended. The keepers may still report its writer as live.
  Term ended_term_;
  /// The highest of those terms whose compute failed by itself.
  Term crashed_term_;
  /// Those of the last minute.
  std::vector<TimePoint> crash_times_;
  /// While it is set, this agent leaves the election to a successor.
  bool is_moving_after_crash_ = false;
  Status last_start_error_;
  uint64_t start_error_count_ = 0;
  /// Set if no primary has been ready since the last start failed.
  std::optional<TimePoint> start_error_time_;
  /// While start_error_time_ is set: no start has failed, but only logins, which must not resume the tenant.
  bool has_only_login_errors_ = false;
  bool is_rechecking_start_error_ = false;
  /// The last report of watch_pageserver_access.
  std::pair<Term, Status> pageserver_access_;
  /// The first flush position seen of the current writer, from which its WAL rate follows.
  struct {
    Term term;
    Lsn flush_lsn;
    TimePoint time;
  } writer_origin_;
  double wal_bytes_per_second_ = 0;
  /// When replace_own_primary was last called.
  TimePoint own_request_time_;
  bool is_watching_local_replacement_ = false;
  /// When this agent first refused a start because it is draining. Unset if a primary has been ready since.
  std::optional<TimePoint> drain_refusal_time_;
  bool is_reconcile_scheduled_ = false;
  bool is_draining_ = false;
  bool is_watching_environment_ = false;
  Status shutdown_cause_;
};

}  // namespace baton::agent
