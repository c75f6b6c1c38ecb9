#include "agent/term/primary.h"

#include "agent/environment/requirement_scans.h"
#include "agent/health/proposer_starvation.h"
#include "agent/term/maintenance.h"
#include "agent/term/pageserver_client.h"
#include "agent/term/predecessor.h"
#include "agent/term/slot_protection.h"
#include "catalog/upgrade_agent.h"
#include "common/crypto.h"
#include "consensus/term_check.h"
#include "node/tenant_exchange.h"
#include "runtime/metrics.h"

namespace baton::agent {
namespace {

constexpr Duration kPageserverCheckTimeout = 3s;
constexpr Duration kOptionsCheckTimeout = 2s;
constexpr Duration kSwapNoticeInterval = 500ms;
/// The notices continue for this long after READY, while the first backends read their catalogs.
constexpr Duration kFirstRequestsDuration = 2s;
constexpr Duration kRepublishTimeout = 400ms;
constexpr Duration kCredentialsPublicationTimeout = 2s;
/// While a test write has been outstanding for this long, a start makes no progress.
constexpr Duration kDiskStallTimeout = 1s;
constexpr int kProgressChecksPerTimeout = 8;

/// Uses its own connection, because a keeper sends every acknowledgement to all attached connections.
Task<StatusOr<proto::LogState>> call_attach(rpc::Credential credential, std::string address,
                                            proto::AttachRequest request, Duration timeout) {
  CO_ASSIGN_OR_RETURN(const auto connection,
                      co_await rpc::Connection::connect(std::move(address), std::move(credential), timeout));
  StatusOr<proto::LogState> state = co_await connection->call<proto::LogState>(std::move(request), timeout);
  connection->close(absl::CancelledError("the request is complete"));
  co_return state;
}

Task<> send_attach_request(rpc::Credential credential, std::string address, proto::AttachRequest request) {
  (co_await call_attach(std::move(credential), std::move(address), std::move(request), kRepublishTimeout))
      .IgnoreError();
}

}  // namespace

Primary::Primary(Context& context, catalog::TenantPtr tenant, Parameters parameters, Handlers handlers)
    : context_(context),
      tenant_(std::move(tenant)),
      parameters_(std::move(parameters)),
      handlers_(std::move(handlers)),
      spares_(context),
      upgrade_agent_id_(catalog::get_upgrade_agent_id(*tenant_)) {}

void Primary::start() {
  if (!parameters_.is_resume) spawn(context_.node.executor, announce_swap(shared_from_this()));
  spawn(context_.node.executor, run(shared_from_this()));
}

void Primary::abandon(const Status& cause) {
  if (end_cause_) return;
  end_cause_ = cause;
  start_permit_.reset();
  if (compute_ && is_from_spare_ && !get_term()) {
    parameters_.spare = compute_;
  } else if (compute_) {
    compute_->kill(cause);
  }
  if (driver_) driver_->abandon(cause);
  handlers_.handle_change();
}

void Primary::update_tenant(catalog::TenantPtr tenant) {
  tenant_ = std::move(tenant);
  // The checks of the environment and the postmaster must see the same value.
  if (!was_ready_ && catalog::get_upgrade_agent_id(*tenant_) != upgrade_agent_id_)
    abandon(make_error(StatusCode::kAborted, "{} has changed", environment::kUpgradeAgentParameter));
  if (compute_) compute_->update_tenant(tenant_);
}

void Primary::expedite_swap(Term replaces_term, const std::string& reason, consensus::DrainOptions drain) {
  consensus::SwapPolicy::Decision& decision = parameters_.decision;
  if (driver_ || replaces_term < decision.replaces_term || drain.timeout >= decision.drain.timeout) return;
  decision.drain = drain;
  decision.reason += ", then " + reason;
}

std::optional<Term> Primary::get_term() const {
  if (!driver_ || !driver_->get_sequence().is_elected()) return std::nullopt;
  return driver_->get_sequence().get_term();
}

bool Primary::is_serving() const {
  return was_ready_ && driver_->get_sequence().get_phase() == Phase::kReady;
}

Task<> Primary::run(std::shared_ptr<Primary> self) {
  if (const Status status = co_await self->start_term(); !status.ok()) {
    self->abandon(status);
    co_return;
  }
  spawn(self->context_.node.executor, maintain_compute(self));
  spawn(self->context_.node.executor,
        cover_proposer_starvation(&self->context_, self->compute_,
                                  self->driver_->get_sequence().get_attach_request()));
  co_await self->supervise_compute();
  // Keeps the handlers alive until a suspension has ended.
  (co_await self->driver_->wait_for_phase(Phase::kSuspended)).IgnoreError();
}

Task<Status> Primary::start_term() {
  CO_RETURN_IF_ERROR(context_.disk_status);
  proto::TimelineStatus timeline_status;
  const auto read_timeline_status = [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(timeline_status,
                        co_await check_pageservers(&context_.node, tenant_, kPageserverCheckTimeout));
    co_return OkStatus();
  };
  std::vector<Task<Status>> checks;
  checks.push_back(read_timeline_status());
  checks.push_back(adopt_newer_options());
  for (const Status& status : co_await await_all(std::move(checks))) CO_RETURN_IF_ERROR(status);
  record_step("pageserver_check");
  // The page server may lag, so start_compute repeats this check for the end of the log.
  CO_RETURN_IF_ERROR(co_await check_environment(timeline_status.requirements_file()));
  CO_RETURN_IF_ERROR(co_await admit_compute());
  record_step("admission");
  // An election that replaces no live writer may be refused, so it comes before the costly prestart.
  if (parameters_.decision.is_planned) {
    compute_->prestart();
    spawn(context_.node.executor, watch_prestart_progress(shared_from_this()));
    CO_RETURN_IF_ERROR(co_await compute_->wait_for_start_gate(
        Clock::now() + consensus::TermSequence::kMaxStartTimeoutCount * parameters_.decision.start_timeout));
    if (end_cause_) co_return *end_cause_;
    record_step("prestart");
    // Waiting for the old primary's transactions must not delay other starts.
    start_permit_.reset();
  }
  DiskReservation disk_reservation(context_);
  CO_ASSIGN_OR_RETURN(
      parameters_.decision.replaces_term,
      co_await stop_predecessor(&context_, tenant_, &parameters_.decision, &disk_reservation));
  if (end_cause_) co_return *end_cause_;
  if (parameters_.decision.is_planned) record_step("clean_stop");
  start_election();
  CO_RETURN_IF_ERROR(co_await driver_->wait_for_phase(Phase::kCommittingTail));
  spawn(context_.node.executor, watch_start_progress(shared_from_this()));
  compute_->prestart();
  CO_RETURN_IF_ERROR(co_await start_compute());
  CO_RETURN_IF_ERROR(co_await record_upgrade_state(compute_, !upgrade_agent_id_.empty()));
  CO_RETURN_IF_ERROR(co_await provision_compute());
  proto::Writer writer = describe_writer();
  writer.set_address(compute_->get_info().address());
  writer.set_pid(compute_->get_pid());
  driver_->publish_compute(writer);
  published_credentials_version_ = writer.credentials_version();
  co_return co_await driver_->wait_for_phase(Phase::kReady);
}

bool Primary::can_compute_progress() const {
  const std::optional<TimePoint>& check_time = context_.disk_check_start_time;
  return (!check_time || Clock::now() < *check_time + kDiskStallTimeout) && !compute_->has_stopped_process();
}

Task<> Primary::watch_prestart_progress(std::shared_ptr<Primary> self) {
  const Duration timeout = self->parameters_.decision.start_timeout;
  for (TimePoint progress_time = Clock::now();
       !self->end_cause_ && !self->driver_ && !self->compute_->has_reached_start_gate();
       co_await sleep_for(self->context_.policy_options.start_timeout / kProgressChecksPerTimeout)) {
    if (self->can_compute_progress()) progress_time = Clock::now();
    if (Clock::now() >= progress_time + timeout)
      self->compute_->kill(
          absl::DeadlineExceededError("the postmaster did not initialize its shared memory in time"));
  }
}

/// A new attempt would wait for the same keepers and page servers, and repeat the same work. Successors
/// therefore end a slow start only if their machine is better, and the timeout ends only one that is stuck.
Task<> Primary::watch_start_progress(std::shared_ptr<Primary> self) {
  const Duration interval = self->context_.policy_options.start_timeout / kProgressChecksPerTimeout;
  for (; !self->was_ready_ && !self->end_cause_; co_await sleep_for(interval)) {
    if (self->driver_->get_sequence().has_heard_quorum(Clock::now() - interval) &&
        self->can_compute_progress())
      self->driver_->report_progress();
  }
}

Task<> Primary::announce_swap(std::shared_ptr<Primary> self) {
  for (TimePoint end_time = TimePoint::max(); !self->end_cause_ && Clock::now() < end_time;
       co_await sleep_for(kSwapNoticeInterval)) {
    // The old primary of a planned swap serves until the election.
    if (self->driver_ || !self->parameters_.decision.is_planned)
      send_swap_notices(self->context_.node, *self->tenant_);
    if (self->was_ready_) end_time = std::min(end_time, Clock::now() + kFirstRequestsDuration);
  }
}

Task<Status> Primary::adopt_newer_options() {
  const consensus::QuorumView* view = context_.watcher.find_view(TimelineId(tenant_->timeline()));
  if (end_cause_ || view == nullptr) co_return end_cause_.value_or(OkStatus());
  proto::TenantRecord known;
  known.set_timeline(tenant_->timeline());
  known.set_options_version(tenant_->options_version());
  *known.mutable_keepers() = view->get_configuration();
  const auto newest = co_await node::exchange_tenant(&context_.node, known, /*requires_adoption=*/false,
                                                     kOptionsCheckTimeout);
  // Like an election without a quorum, this is repeated without backoff.
  if (!newest.ok()) co_return absl::AbortedError(newest.status().message());
  if (newest->options_version() <= tenant_->options_version()) co_return OkStatus();
  context_.node.catalog->adopt_tenant(*newest);
  update_tenant(std::make_shared<proto::TenantRecord>(*newest));
  co_return OkStatus();
}

Task<Status> Primary::check_environment(std::string requirements_file) {
  return parameters_.environment->check_start(tenant_, std::move(requirements_file), /*is_replica=*/false);
}

Task<Status> Primary::admit_compute() {
  StartQueue::Permit permit = co_await context_.start_queue.acquire(parameters_.priority);
  if (end_cause_) co_return *end_cause_;
  start_permit_ = std::move(permit);
  std::shared_ptr<Compute> spare = std::exchange(parameters_.spare, nullptr);
  if (spare && !parameters_.fallback_settings && spare->can_serve(*tenant_)) {
    spare->update_tenant(tenant_);
    is_from_spare_ = true;
    adopt_compute(std::move(spare));
    co_return OkStatus();
  }
  spare.reset();
  co_return create_compute();
}

Status Primary::create_compute() {
  ASSIGN_OR_RETURN(auto reservation, context_.resources.reserve(
                                         find_initial_buffers_bytes(*tenant_, parameters_.fallback_settings),
                                         parameters_.replaced_buffers_bytes));
  adopt_compute(std::make_shared<Compute>(context_, tenant_, std::move(reservation), false,
                                          parameters_.fallback_settings));
  return OkStatus();
}

void Primary::adopt_compute(std::shared_ptr<Compute> compute) {
  compute_ = std::move(compute);
  compute_->set_end_handler([weak_self = weak_from_this()](const Status& cause) {
    const auto self = weak_self.lock();
    if (self && !absl::IsCancelled(cause)) self->abandon(cause);
  });
}

void Primary::start_election() {
  const TimelineId timeline(tenant_->timeline());
  const consensus::QuorumView& view = *context_.watcher.find_view(timeline);
  consensus::TermSequence sequence({.timeline = timeline,
                                    .configuration = view.get_configuration(),
                                    .nonce = generate_random_id(),
                                    .known_term = consensus::get_highest_term(view),
                                    .replaces_term = parameters_.decision.replaces_term},
                                   context_.node.get_id(), parameters_.decision.start_timeout, Clock::now());
  driver_ = std::make_shared<TermDriver>(context_.node, std::move(sequence),
                                         [weak_self = weak_from_this()](Phase previous_phase) {
                                           if (const auto self = weak_self.lock())
                                             self->handle_phase_change(previous_phase);
                                         });
  driver_->start();
}

Task<Status> Primary::start_compute() {
  CO_RETURN_IF_ERROR(co_await driver_->wait_for_phase(Phase::kFetchingArchive));
  const consensus::TermSequence& sequence = driver_->get_sequence();
  CO_ASSIGN_OR_RETURN(
      auto startup, co_await fetch_startup_archive(
                        &context_.node, tenant_, sequence.get_term_start_lsn(), false,
                        consensus::TermSequence::kMaxStartTimeoutCount * parameters_.decision.start_timeout));
  CO_RETURN_IF_ERROR(co_await check_environment(startup.message.requirements_file()));
  CO_RETURN_IF_ERROR(sequence.get_error());
  const Lsn start_lsn(startup.message.start_lsn());
  if (start_lsn != sequence.get_term_start_lsn() + startup.message.term_start_wal().size()) {
    co_return make_error(StatusCode::kInternal,
                         "the archive's start_lsn={} does not follow {} bytes of WAL at {}", start_lsn,
                         startup.message.term_start_wal().size(), sequence.get_term_start_lsn());
  }
  driver_->append_term_start(std::move(*startup.message.mutable_term_start_wal()));
  CO_RETURN_IF_ERROR(co_await install_archive(std::move(startup.payload), start_lsn));
  CO_RETURN_IF_ERROR(co_await driver_->wait_for_phase(Phase::kStartingCompute));
  record_step("data_directory");
  CO_RETURN_IF_ERROR(co_await compute_->start());
  record_step("postmaster");
  start_confirming_settings(&context_.node, compute_);
  co_return OkStatus();
}

Task<Status> Primary::install_archive(std::string archive, Lsn start_lsn) {
  const proto::AttachRequest attach = driver_->get_sequence().get_attach_request();
  CO_RETURN_IF_ERROR(co_await compute_->install_archive(archive, attach, start_lsn));
  const PrimaryLimits limits = compute_->find_exceeded_limits();
  const bool keeps_slots = co_await would_drop_slots_unconfirmed(&context_.node, compute_);
  if ((limits.empty() && !keeps_slots) || end_cause_) co_return OkStatus();
  // Otherwise the tenant could never start to finish them.
  for (const auto& [name, value] : limits)
    spdlog::warn("{}: raising {} to {} for the prepared transactions", tenant_->name(), name, value);
  compute_->kill(absl::CancelledError("the parameters do not suit the prepared transactions or slots"));
  CO_RETURN_IF_ERROR(create_compute());
  compute_->set_minimums(limits);
  if (keeps_slots) keep_slots_until_confirmed(*compute_);
  compute_->prestart();
  co_return co_await compute_->install_archive(std::move(archive), attach, start_lsn);
}

Task<Status> Primary::provision_compute() {
  probe_.emplace(context_, compute_, [this](const std::string& reason) {
    if (was_ready_) handlers_.request_replacement(*get_term(), reason);
  });
  clean_stop_ = std::make_shared<CleanStop>(context_, compute_);
  provisioner_.emplace(compute_, driver_->get_sequence().get_attach_request().writer().credentials_version());
  const Status status = co_await provisioner_->provision_tenant();
  // A password change is repeated while the primary serves. Only a new timeline depends on its success.
  if (provisioner_->get_applied_version() == 0)
    co_return make_error(StatusCode::kInvalidArgument, "cannot provision the tenant: {}", status);
  co_return parameters_.fallback_settings ? co_await probe_->reload_tenant_settings() : OkStatus();
}

Task<> Primary::supervise_compute() {
  while (is_serving()) {
    if (!co_await probe_->run_once() || !is_serving()) continue;
    republish_writer();
    if (provisioner_->get_applied_version() > published_credentials_version_ &&
        !std::exchange(is_publishing_credentials_, true))
      spawn(context_.node.executor, publish_credentials_version(shared_from_this()));
    if (probe_->is_restart_needed()) handlers_.request_restart(*get_term());
    co_await spares_.update_spares(compute_, &*probe_);
  }
}

Task<> Primary::maintain_compute(std::shared_ptr<Primary> self) {
  auto stop_lsn = co_await maintain_primary(&self->context_, self->compute_, self->clean_stop_,
                                            &*self->provisioner_, &self->spares_);
  if (!stop_lsn) co_return;
  self->context_.usage_meter.record_stop(*self->compute_, *stop_lsn);
  self->compute_->kill(absl::CancelledError("the tenant is being suspended"));
  self->driver_->suspend(*stop_lsn, self->describe_writer());
}

Status Primary::check_options_applied(const proto::CheckOptionsAppliedRequest& request) const {
  if (request.checks_settings() && (!probe_->is_configuration_in_effect() || compute_->keeps_logical_wal()))
    return absl::UnavailableError("the primary runs with the previous settings");
  if (published_credentials_version_ >= request.credentials_version()) return OkStatus();
  if (provisioner_->get_applied_version() >= request.credentials_version())
    return absl::UnavailableError("no quorum of keepers has stored the version of the passwords");
  const Status& result = provisioner_->get_last_result();
  return result.ok() ? absl::UnavailableError("the primary has the previous passwords") : result;
}

proto::Writer Primary::describe_writer() const {
  proto::Writer writer;
  writer.set_credentials_version(provisioner_->get_applied_version());
  return writer;
}

void Primary::republish_writer() {
  // A keeper that missed the publication learns the term from the compute, which says STARTING.
  const consensus::QuorumView* view = context_.watcher.find_view(TimelineId(tenant_->timeline()));
  if (view == nullptr) return;
  for (const proto::NodeAddress& keeper : consensus::list_keepers(view->get_configuration())) {
    const proto::LogState* state = view->find_eligible_state(keeper.id());
    if (state == nullptr || state->term() != get_writer().term() || state->writer().term() != state->term() ||
        state->writer().phase() != proto::Writer::STARTING) {
      continue;
    }
    proto::AttachRequest request = driver_->get_sequence().get_attach_request();
    *request.mutable_configuration() = view->get_configuration();
    spawn(context_.node.executor,
          send_attach_request(context_.node.client->get_credential(), keeper.address(), std::move(request)));
  }
}

/// From this version, a catalog that is restored from an older backup learns that its passwords are replaced.
Task<> Primary::publish_credentials_version(std::shared_ptr<Primary> self) {
  const consensus::QuorumView* current_view =
      self->context_.watcher.find_view(TimelineId(self->tenant_->timeline()));
  if (!self->is_serving() || current_view == nullptr) co_return;
  const uint64_t version = self->provisioner_->get_applied_version();
  proto::AttachRequest request = self->driver_->get_sequence().get_attach_request();
  *request.mutable_configuration() = current_view->get_configuration();
  request.mutable_writer()->set_credentials_version(version);
  std::vector<Task<StatusOr<proto::LogState>>> calls;
  for (const proto::NodeAddress& keeper : consensus::list_keepers(request.configuration())) {
    calls.push_back(call_attach(self->context_.node.client->get_credential(), keeper.address(), request,
                                kCredentialsPublicationTimeout));
  }
  consensus::QuorumView view(request.configuration());
  for (const auto& state : co_await await_all(std::move(calls))) {
    if (state.ok()) view.update_state(*state);
  }
  if (view.has_quorum(
          [&](const proto::LogState& state) { return state.writer().credentials_version() >= version; }))
    self->published_credentials_version_ = version;
  self->is_publishing_credentials_ = false;
}

void Primary::handle_phase_change(Phase previous_phase) {
  const consensus::TermSequence& sequence = driver_->get_sequence();
  if (sequence.get_phase() == Phase::kAbandoned) {
    abandon(driver_->get_error());
    return;
  }
  if (!was_ready_ && previous_phase != Phase::kStartingCompute) record_step(get_phase_name(previous_phase));
  if (sequence.get_phase() == Phase::kReady) {
    was_ready_ = true;
    compute_->confirm_ready_term();
    start_permit_.reset();
    const Duration duration = Clock::now() - start_time_;
    metrics::get_latency_histogram("baton_agent_swap_seconds", "Time from the decision to elect to READY")
        .Observe(to_seconds(duration));
    spdlog::info("{}: term {} is ready after {} ms; reason: {}; steps in ms:{}", compute_->get_label(),
                 *get_term(), to_milliseconds(duration), parameters_.decision.reason, step_summary_);
    const std::string description =
        fmt::format("ready after {} ms; reason: {}", to_milliseconds(duration), parameters_.decision.reason);
    context_.node.events->record_event(TimelineId(tenant_->timeline()), "swap", description, *get_term())
        .mutable_steps()
        ->Swap(&steps_);
  } else if (sequence.get_phase() == Phase::kSuspended) {
    end_cause_ = OkStatus();
  }
  handlers_.handle_change();
}

void Primary::record_step(std::string_view name) {
  const TimePoint now = Clock::now();
  const double seconds = to_seconds(now - std::exchange(step_time_, now));
  metrics::get_latency_histogram("baton_agent_swap_step_seconds", "Time of each step of a primary's start",
                                 {{"step", std::string(name)}})
      .Observe(seconds);
  proto::Event::Step& step = *steps_.Add();
  step.set_name(std::string(name));
  step.set_seconds(seconds);
  step_summary_ += fmt::format(" {}={:.1f}", name, seconds * 1000);
}

}  // namespace baton::agent
