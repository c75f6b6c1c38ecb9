#pragma once

#include <functional>
#include <memory>
#include <string>

#include "agent/environment/tenant_environment.h"
#include "agent/health/health_probe.h"
#include "agent/process/compute.h"
#include "agent/term/clean_stop.h"
#include "agent/term/provisioning.h"
#include "agent/term/spare_coordinator.h"
#include "agent/term/term_driver.h"

namespace baton::agent {

/// One attempt to run a tenant's primary: admission, election, start, supervision and suspension.
class Primary : public std::enable_shared_from_this<Primary> {
 public:
  struct Handlers {
    /// One of the getters changed. Must not call back synchronously.
    std::function<void()> handle_change;
    /// The READY compute should be replaced. Repeated while the reason persists.
    std::function<void(Term term, const std::string& reason)> request_replacement;
    /// A changed parameter needs a new postmaster. Also repeated.
    std::function<void(Term term)> request_restart;
  };
  struct Parameters {
    consensus::SwapPolicy::Decision decision;
    /// For the StartQueue.
    double priority = 0;
    /// The tenant is suspended or new, so the start replaces no primary.
    bool is_resume = false;
    /// Set if this agent runs the primary that is being replaced.
    std::optional<uint64_t> replaced_buffers_bytes;
    /// The previous primary's take_spare.
    std::shared_ptr<Compute> spare;
    FallbackSettings fallback_settings;
    std::shared_ptr<TenantEnvironment> environment;
  };

  Primary(Context& context, catalog::TenantPtr tenant, Parameters parameters, Handlers handlers);

  void start();
  /// Kills the compute and gives up the term.
  void abandon(const Status& cause);
  void update_tenant(catalog::TenantPtr tenant);
  /// Applies a later request for the same swap, if that gives the old primary less time.
  void expedite_swap(Term replaces_term, const std::string& reason, consensus::DrainOptions drain);

  /// Requires was_ready.
  [[nodiscard]] std::shared_ptr<CleanStop> get_clean_stop() const { return clean_stop_; }
  /// As in CheckOptionsAppliedRequest. Requires was_ready.
  [[nodiscard]] Status check_options_applied(const proto::CheckOptionsAppliedRequest& request) const;

  /// Returns the compute of an attempt that ended before it won a term, or null.
  std::shared_ptr<Compute> take_unused_compute() { return std::exchange(parameters_.spare, nullptr); }
  /// Returns the prestarted compute that a busy primary keeps for its successor, or null.
  std::shared_ptr<Compute> take_spare() { return spares_.take_local_spare(); }

  [[nodiscard]] const catalog::TenantPtr& get_tenant() const { return tenant_; }
  [[nodiscard]] const FallbackSettings& get_fallback_settings() const {
    return parameters_.fallback_settings;
  }
  /// Unset until the election is won.
  [[nodiscard]] std::optional<Term> get_term() const;
  /// Whether a quorum stored the phase READY; stays true after the end.
  [[nodiscard]] bool was_ready() const { return was_ready_; }
  /// Whether clients can use the compute now.
  [[nodiscard]] bool is_serving() const;
  /// Requires was_ready.
  [[nodiscard]] const proto::Writer& get_writer() const {
    return driver_->get_sequence().get_attach_request().writer();
  }
  /// Unset while the attempt lasts, OK after a suspension.
  [[nodiscard]] const std::optional<Status>& get_end_cause() const { return end_cause_; }
  /// Null until the attempt has been admitted.
  [[nodiscard]] proto::Writer describe_writer() const;
  [[nodiscard]] const Compute* get_compute() const { return compute_.get(); }

 private:
  using Phase = TermDriver::Phase;

  static Task<> run(std::shared_ptr<Primary> self);
  Task<Status> start_term();
  /// Whether nothing on this machine keeps the compute from starting.
  [[nodiscard]] bool can_compute_progress() const;
  static Task<> watch_prestart_progress(std::shared_ptr<Primary> self);
  static Task<> watch_start_progress(std::shared_ptr<Primary> self);
  static Task<> announce_swap(std::shared_ptr<Primary> self);
  Task<Status> adopt_newer_options();
  Task<Status> check_environment(std::string requirements_file);
  Task<Status> admit_compute();
  Status create_compute();
  void adopt_compute(std::shared_ptr<Compute> compute);
  void start_election();
  Task<Status> start_compute();
  Task<Status> install_archive(std::string archive, Lsn start_lsn);
  Task<Status> provision_compute();
  Task<> supervise_compute();
  static Task<> maintain_compute(std::shared_ptr<Primary> self);
  void republish_writer();
  static Task<> publish_credentials_version(std::shared_ptr<Primary> self);
  void handle_phase_change(Phase previous_phase);
  void record_step(std::string_view name);

  Context& context_;
  catalog::TenantPtr tenant_;
  Parameters parameters_;
  Handlers handlers_;
  std::shared_ptr<TermDriver> driver_;
  std::shared_ptr<Compute> compute_;
  SpareCoordinator spares_;
  /// As of the attempt's beginning.
  std::string upgrade_agent_id_;
  std::optional<HealthProbe> probe_;
  std::optional<Provisioner> provisioner_;
  std::shared_ptr<CleanStop> clean_stop_;
  StartQueue::Permit start_permit_;
  TimePoint start_time_ = Clock::now();
  TimePoint step_time_ = start_time_;
  /// The duration of each step of the start, for the log.
  std::string step_summary_;
  google::protobuf::RepeatedPtrField<proto::Event::Step> steps_;
  bool is_from_spare_ = false;
  bool was_ready_ = false;
  /// A quorum of keepers has stored it, once the primary is ready.
  uint64_t published_credentials_version_ = 0;
  bool is_publishing_credentials_ = false;
  std::optional<Status> end_cause_;
};

}  // namespace baton::agent
