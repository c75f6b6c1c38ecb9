#include "agent/tenant_supervisor.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "agent/environment/requirement_scans.h"
#include "agent/term/handover.h"
#include "catalog/candidates.h"
#include "catalog/upgrade_agent.h"
#include "common/crypto.h"
#include "consensus/term_check.h"
#include "node/role_reads.h"
#include "runtime/metrics.h"

namespace baton::agent {
namespace {

constexpr Duration kStartRequestTimeout = 30s;
/// A request lapses this soon after its sender stops renewing it.
constexpr Duration kRequestLifetime = 1s;
constexpr Duration kQuorumTimeout = 2s;
constexpr Duration kTermEndTimeout = 8s;
constexpr Duration kHandoverRetryDelay = 1s;
/// How long a drained agent waits for a moment at which its primary can move without interrupting a session.
constexpr Duration kMaxHandoverDeferral = 1min;
/// How long a draining agent leaves a requested start to the other candidates.
constexpr Duration kLastResortDelay = 1s;
constexpr Duration kBalancingRetryDelay = 30s;
constexpr Duration kStartRetryDelay = 30s;
constexpr Duration kRoleReadRetryDelay = 3s;
constexpr Duration kEnvironmentCheckInterval = 500ms;
constexpr Duration kCrashWindow = 1min;
constexpr size_t kMaxLocalRestartCount = 3;
/// Below that of every swap, and above those of replicas and trials of settings.
constexpr double kResumePriority = -0.25;

void count_term_end(const char* outcome) {
  metrics::get_counter("baton_agent_terms_total", "Terms of this agent that have ended",
                       {{"outcome", outcome}})
      .Increment();
}

Status check_upgrade_agent(const catalog::CatalogCache& catalog, const proto::TenantRecord& tenant) {
  const std::string agent_id = catalog::get_upgrade_agent_id(tenant);
  const catalog::NodePtr agent = catalog.find_node(agent_id);
  if (agent_id.empty() || (agent && agent->role() == "agent" && !agent->is_draining())) return OkStatus();
  return make_error(StatusCode::kInvalidArgument, "{}={:?} names no agent that accepts tenants",
                    environment::kUpgradeAgentParameter, agent_id);
}

}  // namespace

TenantSupervisor::TenantSupervisor(Context& context, catalog::TenantPtr tenant)
    : context_(context),
      tenant_(std::move(tenant)),
      timeline_(tenant_->timeline()),
      policy_(context.node.get_id(), static_cast<uint32_t>(generate_random_id()), context.policy_options),
      timer_(context.node.executor),
      changed_(context.node.executor) {}

void TenantSupervisor::update_tenant(catalog::TenantPtr tenant) {
  if (!shutdown_cause_.ok()) return;
  tenant_ = std::move(tenant);
  settings_fallback_.update_tenant(*tenant_);
  context_.watcher.watch(timeline_, tenant_->keepers());
  std::vector<std::string> candidates;
  for (const bool is_draining : {false, true}) {
    for (const std::string& agent_id : catalog::rank_candidates(*tenant_)) {
      const catalog::NodePtr agent = context_.node.catalog->find_node(agent_id);
      if ((agent && agent->is_draining()) == is_draining) candidates.push_back(agent_id);
    }
  }
  policy_.set_candidates(std::move(candidates));
  if (starting_) starting_->update_tenant(tenant_);
  if (running_) running_->update_tenant(tenant_);
  update_replicas();
  schedule_reconcile();
}

void TenantSupervisor::shut_down(const Status& cause) {
  if (!shutdown_cause_.ok()) return;
  shutdown_cause_ = cause;
  if (starting_) std::exchange(starting_, nullptr)->abandon(cause);
  if (running_) {
    running_->abandon(cause);
    std::exchange(running_, nullptr)->take_spare().reset();
  }
  for (const auto& replica : std::exchange(replicas_, {})) replica->stop();
  if (standby_) standby_->take_spare().reset();
  context_.watcher.unwatch(timeline_);
  changed_.notify_all();
}

std::shared_ptr<Primary> TenantSupervisor::release_unsaved_primary() {
  std::shared_ptr<Primary>& primary = starting_ && starting_->get_term() ? starting_ : running_;
  if (!primary || primary->get_end_cause() ||
      (primary->was_ready() && primary->get_clean_stop()->is_complete()) ||
      !primary->get_compute()->may_have_unlogged_relations())
    return nullptr;
  return std::exchange(primary, nullptr);
}

Task<> TenantSupervisor::settle_start(Status cause, TimePoint deadline) {
  if (starting_ && !starting_->get_term()) std::exchange(starting_, nullptr)->abandon(cause);
  co_await changed_.wait_until([this] { return !starting_; }, deadline);
}

bool TenantSupervisor::end_compute(const std::filesystem::path& directory, const Status& cause) {
  if (running_ && running_->get_compute()->get_directory() == directory) {
    running_->abandon(cause);
    return true;
  }
  const auto replica = std::ranges::find_if(replicas_, [&](const auto& candidate) {
    const std::optional<proto::ComputeInfo> info = candidate->get_info();
    return info && info->data_directory() == directory;
  });
  if (replica != replicas_.end()) (*replica)->end_compute(cause);
  return replica != replicas_.end();
}

Task<> TenantSupervisor::retire_replicas() {
  for (const auto& replica : std::vector(replicas_)) co_await Replica::retire(replica);
}

void TenantSupervisor::handle_view_change() {
  if (!shutdown_cause_.ok()) return;
  for (const auto& replica : replicas_) {
    if (const Status status = replica->check_log_is_open(); !status.ok()) replica->end_compute(status);
  }
  for (const auto& [keeper_id, state] : get_view().get_states()) {
    const Lsn flush_lsn(state.flush_lsn());
    if (Term(state.writer().term()) > writer_origin_.term) {
      writer_origin_ = {Term(state.writer().term()), flush_lsn, Clock::now()};
    } else if (state.is_writer_silent() && flush_lsn > writer_origin_.flush_lsn) {
      wal_bytes_per_second_ = static_cast<double>(flush_lsn - writer_origin_.flush_lsn) /
                              to_seconds(Clock::now() - writer_origin_.time);
    }
  }
  schedule_reconcile();
}

void TenantSupervisor::handle_requirements_notice(proto::Requirements requirements) {
  if (starting_ || running_) return;
  environment_->set_recorded_requirements(std::move(requirements));
  start_environment_watch();
}

Task<> TenantSupervisor::handle_degradation_report(std::shared_ptr<TenantSupervisor> self,
                                                   proto::DegradationReport report) {
  if (!self->check_can_elect().ok()) co_return;
  if (!self->degradation_detector_)
    self->degradation_detector_ = std::make_unique<DegradationDetector>(self->context_);
  if (const auto reason = co_await self->degradation_detector_->handle_report(report, self->tenant_))
    self->request_replacement(Term(report.term()), *reason, consensus::kUrgentDrain);
}

Task<StatusOr<proto::Writer>> TenantSupervisor::start_primary(Term replaces_term, std::string reason,
                                                              consensus::DrainOptions drain) {
  const TimePoint start_time = Clock::now();
  const uint64_t initial_error_count = start_error_count_;
  while (true) {
    CO_RETURN_IF_ERROR(shutdown_cause_);
    if (auto writer = find_serving_writer(replaces_term)) co_return *std::move(writer);
    CO_RETURN_IF_ERROR(admit_start_request());
    if (start_error_count_ != initial_error_count && !starting_) {
      co_return make_error(
          absl::IsDataLoss(last_start_error_) ? StatusCode::kDataLoss : StatusCode::kUnavailable,
          "{} cannot start a primary: {}", context_.node.get_id(), last_start_error_);
    }
    const TimePoint now = Clock::now();
    if (now >= start_time + kQuorumTimeout && !get_view().has_quorum([](const auto&) { return true; })) {
      co_return make_error(StatusCode::kUnavailable, "{} cannot reach a quorum of the keepers",
                           context_.node.get_id());
    }
    if (now >= start_time + kStartRequestTimeout) {
      co_return make_error(StatusCode::kDeadlineExceeded, "no primary above term {} became ready",
                           replaces_term);
    }
    if (starting_) starting_->expedite_swap(replaces_term, reason, drain);
    policy_.request_primary(replaces_term, reason, now + kRequestLifetime, drain);
    reconcile();
    co_await changed_.wait(now + kRequestLifetime / 2);
  }
}

Task<proto::TermEnd> TenantSupervisor::wait_for_term_end(Term term) {
  co_await changed_.wait_until([&] { return !running_ || running_->get_term() != term; },
                               Clock::now() + kTermEndTimeout);
  proto::TermEnd end;
  end.set_has_crashed(crashed_term_ == term);
  co_return end;
}

Status TenantSupervisor::keep_spare(const proto::KeepSpareRequest& request) {
  RETURN_IF_ERROR(check_can_elect());
  RETURN_IF_ERROR(environment_->get_error());
  // The spare has become this agent's primary.
  if (starting_ || running_) return OkStatus();
  if (!standby_) {
    standby_ = std::make_shared<Standby>(
        context_, [weak_self = weak_from_this()](Term term, const std::string& reason) {
          if (const auto self = weak_self.lock()) self->request_replacement(term, reason, {});
        });
  }
  return standby_->renew(tenant_, request);
}

bool TenantSupervisor::stop_spares() {
  const bool had_local_spare = running_ && running_->take_spare();
  return (standby_ && standby_->take_spare()) || had_local_spare;
}

Status TenantSupervisor::check_options_applied(const proto::CheckOptionsAppliedRequest& request) const {
  if (tenant_->options_version() < request.options_version()) {
    const bool has_compute = starting_ || running_ || !replicas_.empty();
    return has_compute ? absl::UnavailableError("the agent has not received the change") : OkStatus();
  }
  if (request.checks_settings()) {
    RETURN_IF_ERROR(check_upgrade_agent(*context_.node.catalog, *tenant_));
    RETURN_IF_ERROR(settings_fallback_.get_error());
    for (const auto& replica : replicas_)
      RETURN_IF_ERROR(replica->check_settings_applied(request.options_version()));
  }
  if (request.checks_settings() && running_ && absl::IsDataLoss(last_start_error_) &&
      !running_->check_options_applied(request).ok())
    return make_error(StatusCode::kUnavailable, "the restart is postponed: {}", last_start_error_.message());
  if (starting_ && (request.checks_settings() || request.credentials_version() > 0))
    return absl::UnavailableError("a primary is starting");
  return running_ ? running_->check_options_applied(request) : OkStatus();
}

Status TenantSupervisor::get_recent_start_error() const {
  return start_error_time_ ? last_start_error_ : OkStatus();
}

void TenantSupervisor::record_login_error(Status error) {
  has_only_login_errors_ |= !start_error_time_;
  last_start_error_ = std::move(error);
  set_start_error_time();
}

void TenantSupervisor::set_start_error_time() {
  start_error_time_ = Clock::now();
  if (!std::exchange(is_rechecking_start_error_, true))
    spawn(context_.node.executor, recheck_start_error(shared_from_this()));
}

Task<> TenantSupervisor::recheck_start_error(std::shared_ptr<TenantSupervisor> self) {
  while (true) {
    co_await sleep_for(kRoleReadRetryDelay);
    if (!self->shutdown_cause_.ok() || !self->start_error_time_) break;
    if (self->has_only_login_errors_) {
      const auto roles = co_await node::read_roles(&self->context_.node, self->tenant_, {},
                                                   Clock::now() + kRoleReadRetryDelay);
      if (roles.ok() && self->has_only_login_errors_) self->start_error_time_.reset();
    } else if (Clock::now() < *self->start_error_time_ + kStartRetryDelay) {
      continue;
    } else if (self->check_can_elect().ok()) {
      (co_await self->start_primary(Term(), "the previous start has failed", {})).IgnoreError();
    } else {
      self->start_error_time_.reset();
    }
  }
  self->is_rechecking_start_error_ = false;
}

Status TenantSupervisor::get_pageserver_error() const {
  return running_ && running_->get_term() == pageserver_access_.first ? pageserver_access_.second
                                                                      : OkStatus();
}

void TenantSupervisor::list_computes(proto::ComputeList& list) const {
  for (const Primary* primary : {running_.get(), starting_.get()}) {
    const Compute* compute = primary == nullptr ? nullptr : primary->get_compute();
    if (compute == nullptr || !primary->get_term() || compute->get_pid() == 0 ||
        !compute->get_end_cause().ok())
      continue;
    proto::ComputeInfo& info = *list.add_computes() = compute->get_info();
    info.set_is_ready(primary->is_serving());
  }
  for (const auto& replica : replicas_) {
    if (auto info = replica->get_info()) *list.add_computes() = *std::move(info);
  }
}

bool TenantSupervisor::is_unneeded() const {
  return !is_candidate() && replicas_.empty() && !starting_ && !running_;
}

void TenantSupervisor::schedule_reconcile() {
  if (std::exchange(is_reconcile_scheduled_, true)) return;
  asio::post(context_.node.executor, [self = shared_from_this()] {
    self->is_reconcile_scheduled_ = false;
    self->reconcile();
    self->changed_.notify_all();
  });
}

void TenantSupervisor::reconcile() {
  if (!shutdown_cause_.ok()) return;
  const absl::Cleanup release_spare = [this] { spare_.reset(); };
  // A start could wait for a failed disk for 30 times its timeout. A full one may still suffice.
  if (starting_ && !starting_->was_ready() && !context_.disk_status.ok() &&
      !absl::IsResourceExhausted(context_.disk_status))
    starting_->abandon(context_.disk_status);
  if (starting_) collect_starting_primary();
  if (running_) collect_running_primary();
  if (consensus::find_ready_writer(get_view()) != nullptr) {
    start_error_time_.reset();
    drain_refusal_time_.reset();
  }
  if (context_.is_stopping || is_moving_after_crash_) return;
  if (running_ || !replicas_.empty() || !environment_->get_error().ok()) start_environment_watch();
  if (should_hand_over() && !std::exchange(is_draining_, true)) {
    spawn(context_.node.executor, drain_primary(shared_from_this()));
  }
  if (auto decision = policy_.evaluate(get_view(), Clock::now())) launch_primary(*std::move(decision));
  timer_.expires_at(policy_.get_next_deadline());
  if (timer_.expiry() == TimePoint::max()) return;
  timer_.async_wait([weak_self = weak_from_this()](const boost::system::error_code& error) {
    if (const auto self = weak_self.lock(); self && !error) self->schedule_reconcile();
  });
}

void TenantSupervisor::collect_starting_primary() {
  const std::optional<Term> term = starting_->get_term();
  if (term && running_) {
    running_->abandon(make_error(StatusCode::kAborted, "replaced by term {}", *term));
    collect_running_primary();
  }
  if (starting_->was_ready()) {
    policy_.handle_start_success(*term);
    settings_fallback_.handle_success(starting_->get_fallback_settings());
    running_ = std::exchange(starting_, nullptr);
    last_start_error_ = OkStatus();
  } else if (const std::optional<Status> cause = starting_->get_end_cause()) {
    policy_.handle_start_failure(term, *cause, Clock::now());
    // A fenced compute also exits by itself.
    if (absl::IsInvalidArgument(*cause) &&
        starting_tenant_->options_version() == tenant_->options_version() &&
        !(term && consensus::get_highest_term(get_view()) > *term)) {
      settings_fallback_.handle_failure(starting_->get_fallback_settings(), *cause, Clock::now());
    }
    if (auto spare = starting_->take_unused_compute(); spare && standby_ && !running_)
      standby_->return_spare(std::move(spare));
    starting_.reset();
    if (term) count_term_end("failed_start");
    if (absl::IsAborted(*cause)) {
      spdlog::debug("{}: {}", tenant_->name(), *cause);
      return;
    }
    ++start_error_count_;
    has_only_login_errors_ = false;
    set_start_error_time();
    if (std::exchange(last_start_error_, *cause) != *cause || term) {
      spdlog::warn("{}: cannot start a primary{}: {}", tenant_->name(),
                   term ? fmt::format(" in term {}", *term) : "", *cause);
      context_.node.events->record_event(timeline_, "failed_swap", std::string(cause->message()),
                                         term.value_or(Term()));
    }
  }
}

void TenantSupervisor::collect_running_primary() {
  const Term term = *running_->get_term();
  if (consensus::is_term_fenced(get_view(), term)) {
    running_->abandon(
        make_error(StatusCode::kAborted, "fenced by term {}", consensus::get_highest_term(get_view())));
  }
  const std::optional<Status> cause = running_->get_end_cause();
  if (!cause) return;
  spdlog::info("{}: term {} ended: {}", tenant_->name(), term, cause->ok() ? "suspended" : cause->message());
  if (!cause->ok() && !absl::IsAborted(*cause)) handle_crash(term, *cause);
  count_term_end(cause->ok() ? "suspended" : (crashed_term_ == term ? "crashed" : "fenced"));
  context_.node.events->record_event(timeline_, cause->ok() ? "suspension" : "term_end",
                                     cause->ok() ? "no client was active" : std::string(cause->message()),
                                     term);
  policy_.handle_writer_end(term, *cause);
  ended_term_ = term;
  spare_ = std::exchange(running_, nullptr)->take_spare();
}

void TenantSupervisor::handle_crash(Term term, const Status& cause) {
  crashed_term_ = term;
  std::erase_if(crash_times_, [](TimePoint time) { return time + kCrashWindow < Clock::now(); });
  crash_times_.push_back(Clock::now());
  const ResourcePool& resources = context_.resources;
  const bool lacks_memory =
      resources.had_memory_shortage() || (resources.is_overcommitted() && crash_times_.size() > 1);
  // The disk stays full until the files are removed, and a new start may need the same ones.
  const bool lacks_disk = absl::IsResourceExhausted(cause);
  if (!lacks_memory && !lacks_disk && crash_times_.size() <= kMaxLocalRestartCount) return;
  const std::string reason =
      fmt::format("{}, and {} {}", cause.message(), context_.node.get_id(),
                  lacks_memory ? "is short of memory"
                               : (lacks_disk ? "is short of disk" : "has restarted the tenant repeatedly"));
  is_moving_after_crash_ = true;
  spawn(context_.node.executor,
        move_after_crash(shared_from_this(),
                         move_crashed_primary(&context_.node, tenant_, term,
                                              running_->get_compute()->get_shared_buffers_bytes(), reason)));
}

Task<> TenantSupervisor::move_after_crash(std::shared_ptr<TenantSupervisor> self, Task<> move) {
  co_await std::move(move);
  self->is_moving_after_crash_ = false;
  self->schedule_reconcile();
}

void TenantSupervisor::launch_primary(consensus::SwapPolicy::Decision decision) {
  const proto::Writer* writer = consensus::find_latest_writer(get_view());
  const bool is_resume = writer == nullptr || writer->phase() == proto::Writer::NONE ||
                         writer->phase() == proto::Writer::SUSPENDED;
  Primary::Parameters parameters{.decision = std::move(decision),
                                 .priority = is_resume ? kResumePriority : wal_bytes_per_second_,
                                 .is_resume = is_resume,
                                 .environment = environment_};
  parameters.spare = running_ ? running_->take_spare() : spare_;
  if (!parameters.spare && standby_) parameters.spare = standby_->take_spare();
  if (running_) parameters.replaced_buffers_bytes = running_->get_compute()->get_shared_buffers_bytes();
  parameters.fallback_settings = settings_fallback_.select_settings(Clock::now());
  if (parameters.fallback_settings) {
    parameters.decision.reason += fmt::format("; it uses the {} settings, because with the current ones {}",
                                              parameters.fallback_settings->empty() ? "default" : "previous",
                                              settings_fallback_.get_error());
  }
  const std::weak_ptr weak_self = weak_from_this();
  Primary::Handlers handlers;
  handlers.handle_change = [weak_self] {
    if (const auto self = weak_self.lock()) self->schedule_reconcile();
  };
  handlers.request_replacement = [weak_self](Term term, const std::string& reason) {
    if (const auto self = weak_self.lock()) self->replace_own_primary(term, reason, {});
  };
  handlers.request_restart = [weak_self](Term term) {
    if (const auto self = weak_self.lock()) self->request_restart(term);
  };
  starting_tenant_ = tenant_;
  starting_ = std::make_shared<Primary>(context_, tenant_, std::move(parameters), std::move(handlers));
  starting_->start();
  spawn(context_.node.executor,
        watch_pageserver_access(&context_.node, starting_, [weak_self](Term term, Status status) {
          if (const auto self = weak_self.lock(); self && term >= self->pageserver_access_.first)
            self->pageserver_access_ = {term, std::move(status)};
        }));
  spawn(context_.node.executor, report_degradation(&context_, starting_));
}

void TenantSupervisor::request_replacement(Term term, const std::string& reason,
                                           consensus::DrainOptions drain) {
  if (starting_) starting_->expedite_swap(term, reason, drain);
  policy_.request_primary(term, reason, Clock::now() + kRequestLifetime, drain);
  schedule_reconcile();
}

void TenantSupervisor::replace_own_primary(Term term, const std::string& reason,
                                           consensus::DrainOptions drain) {
  request_replacement(term, reason, drain);
  if (drain.is_optional || !running_ || running_->get_term() != term) return;
  own_request_time_ = Clock::now();
  if (!std::exchange(is_watching_local_replacement_, true))
    spawn(context_.node.executor, hand_over_after_local_failure(shared_from_this(), reason, drain));
}

Task<> TenantSupervisor::hand_over_after_local_failure(std::shared_ptr<TenantSupervisor> self,
                                                       std::string reason, consensus::DrainOptions drain) {
  const absl::Cleanup end_watch = [&] { self->is_watching_local_replacement_ = false; };
  const uint64_t initial_error_count = self->start_error_count_;
  const std::shared_ptr<const Primary> primary = self->running_;
  const auto has_failed = [&] { return self->start_error_count_ != initial_error_count; };
  const auto is_replaced = [&] {
    return !primary || self->running_ != primary || (self->starting_ && self->starting_->get_term());
  };
  co_await self->changed_.wait_until([&] { return is_replaced() || has_failed(); },
                                     Clock::now() + self->context_.policy_options.start_timeout);
  if (is_replaced() || Clock::now() >= self->own_request_time_ + kRequestLifetime) co_return;
  // A primary that only needs a restart still serves, and a successor avoids no failure but a lack of
  // resources.
  if (drain.timeout > 0s && !(has_failed() && absl::IsResourceExhausted(self->last_start_error_))) co_return;
  co_await hand_over_primary(&self->context_.node, primary, std::move(reason), drain);
}

void TenantSupervisor::request_restart(Term term) {
  if (settings_fallback_.select_settings(Clock::now())) return;
  // No operator waits for another try of settings that have failed.
  replace_own_primary(
      term, "a changed parameter needs a restart",
      settings_fallback_.get_error().ok() ? consensus::kForcedDrain : consensus::kOptionalDrain);
}

void TenantSupervisor::update_replicas() {
  const auto replica_count =
      static_cast<size_t>(std::ranges::count(tenant_->replica_agents(), context_.node.get_id()));
  for (; replicas_.size() > replica_count; replicas_.pop_back())
    spawn(context_.node.executor, Replica::retire(replicas_.back()));
  for (const auto& replica : replicas_) replica->update_tenant(tenant_);
  while (replicas_.size() < replica_count)
    replicas_.emplace_back(std::make_shared<Replica>(context_, tenant_, environment_))->start();
}

const consensus::QuorumView& TenantSupervisor::get_view() const {
  return *context_.watcher.find_view(timeline_);
}

bool TenantSupervisor::is_candidate() const {
  return std::ranges::count(tenant_->agents(), context_.node.get_id()) > 0;
}

bool TenantSupervisor::should_hand_over() const { return running_ && !check_can_elect().ok(); }

std::optional<proto::Writer> TenantSupervisor::find_serving_writer(Term replaces_term) const {
  if (running_ && running_->is_serving() && *running_->get_term() > replaces_term)
    return running_->get_writer();
  const proto::Writer* writer = consensus::find_ready_writer(get_view());
  // This agent knows its own computes better than the keepers do.
  if (writer == nullptr || Term(writer->term()) <= replaces_term ||
      writer->agent_id() == context_.node.get_id()) {
    return std::nullopt;
  }
  return Term(writer->term()) > ended_term_ ? std::optional(*writer) : std::nullopt;
}

Status TenantSupervisor::admit_start_request() {
  Status status = check_can_elect();
  if (status.ok() || consensus::find_ready_writer(get_view()) != nullptr ||
      !check_can_elect(/*is_last_resort=*/true).ok())
    return status;
  if (!drain_refusal_time_) drain_refusal_time_ = Clock::now();
  return Clock::now() >= *drain_refusal_time_ + kLastResortDelay ? OkStatus() : status;
}

Status TenantSupervisor::check_can_elect(bool is_last_resort) const {
  if (!context_.disk_status.ok()) {
    return make_error(StatusCode::kUnavailable, "{} cannot run computes: {}", context_.node.get_id(),
                      context_.disk_status);
  }
  const catalog::NodePtr agent = context_.node.catalog->find_node(context_.node.get_id());
  const bool is_draining =
      !is_last_resort && agent && agent->is_draining() && !list_successors(context_.node, *tenant_).empty();
  if (is_candidate() && !is_draining && !context_.is_stopping) return OkStatus();
  return make_error(
      StatusCode::kUnavailable, "{} is {}", context_.node.get_id(),
      context_.is_stopping ? "stopping" : (is_draining ? "draining" : "not a candidate of the tenant"));
}

Task<> TenantSupervisor::drain_primary(std::shared_ptr<TenantSupervisor> self) {
  TimePoint forced_time = TimePoint::max();
  bool has_tried_clean_stop = false;
  for (TimePoint retry_time; self->should_hand_over(); co_await sleep_for(kHandoverRetryDelay)) {
    // A move that only balances the load is never forced.
    const catalog::NodePtr agent = self->context_.node.catalog->find_node(self->context_.node.get_id());
    const bool is_required = (agent && agent->is_draining()) || !self->context_.disk_status.ok();
    if (!is_required && Clock::now() < retry_time) continue;
    retry_time = Clock::now() + kBalancingRetryDelay;
    forced_time = is_required ? std::min(forced_time, Clock::now() + kMaxHandoverDeferral) : TimePoint::max();
    consensus::DrainOptions drain =
        Clock::now() < forced_time ? consensus::kOptionalDrain : consensus::kForcedDrain;
    // A clean stop writes files, which only a disk that is short of space may still accept.
    if (const Status& disk_status = self->context_.disk_status; !disk_status.ok()) {
      const bool may_stop_cleanly =
          absl::IsResourceExhausted(disk_status) && !std::exchange(has_tried_clean_stop, true);
      drain = may_stop_cleanly ? consensus::kUrgentDrain : consensus::DrainOptions();
    }
    co_await hand_over_primary(&self->context_.node, self->running_,
                               std::string(self->check_can_elect().message()), drain);
  }
  self->is_draining_ = false;
}

void TenantSupervisor::start_environment_watch() {
  if (!std::exchange(is_watching_environment_, true))
    spawn(context_.node.executor, watch_environment(shared_from_this()));
}

Task<> TenantSupervisor::watch_environment(std::shared_ptr<TenantSupervisor> self) {
  do {
    co_await self->enforce_requirements();
    co_await sleep_for(kEnvironmentCheckInterval);
  } while (self->shutdown_cause_.ok() &&
           (self->running_ || !self->replicas_.empty() || !self->environment_->get_error().ok()));
  self->is_watching_environment_ = false;
}

/// Each new backend reads locales and libraries from the machine, which may change while a compute runs.
Task<> TenantSupervisor::enforce_requirements() {
  const std::shared_ptr<Primary> primary = running_ && running_->is_serving() ? running_ : nullptr;
  if (primary) {
    if (auto requirements = read_requirements(*primary->get_compute()); requirements.ok())
      environment_->publish_requirements(*tenant_, *std::move(requirements));
  }
  const Status status = co_await environment_->check_running_computes(tenant_);
  const std::string upgrade_agent_id = catalog::get_upgrade_agent_id(*tenant_);
  if (absl::IsFailedPrecondition(status)) {
    const std::string reason = fmt::format("on {}, {}", context_.node.get_id(), status);
    if (standby_) standby_->take_spare().reset();
    for (const auto& replica : replicas_) replica->end_compute(status);
    if (!primary) co_return;
    co_await hand_over_primary(&context_.node, primary, reason, consensus::kUrgentDrain);
    primary->abandon(absl::AbortedError(reason));
  } else if (primary && !upgrade_agent_id.empty() && upgrade_agent_id != context_.node.get_id()) {
    co_await hand_over_primary(&context_.node, primary,
                               fmt::format("{}={}", environment::kUpgradeAgentParameter, upgrade_agent_id),
                               consensus::kForcedDrain);
  }
}

}  // namespace baton::agent
