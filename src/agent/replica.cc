#include "agent/replica.h"

#include <algorithm>

#include "agent/term/pageserver_client.h"
#include "consensus/election.h"
#include "consensus/swap_policy.h"
#include "log_client/log_reader.h"
#include "protocol/agent.pb.h"
#include "protocol/monitoring.pb.h"
#include "runtime/metrics.h"

namespace baton::agent {
namespace {

constexpr Duration kKeeperTimeout = 2s;
constexpr Duration kArchiveTimeout = 30s;
/// Replay from the last checkpoint, or waiting for a usable snapshot, can take long.
constexpr Duration kStartTimeout = 5min;
constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 3s;
/// Below every primary.
constexpr double kStartPriority = -1;
/// Exceeds the time for which a keeper tries object storage.
constexpr Duration kWalCheckTimeout = 15s;
/// After this many starts from one checkpoint, the WAL since then may have a gap.
constexpr int kMaxReplayStartCount = 3;
/// Limits the checkpoints for a replica that fails for another reason.
constexpr Duration kCheckpointRequestInterval = 1min;
constexpr Duration kCheckpointRequestTimeout = 2s;
constexpr int kDefaultMaxLocksPerTransaction = 64;

/// Of the PrimaryLimits, only max_locks_per_transaction has PostgreSQL's default, which `parameters` omits.
double get_numeric_value(const catalog::Parameters& parameters, const std::string& name) {
  if (parameters.contains(name)) return std::strtod(parameters.at(name).c_str(), nullptr);
  return name == "max_locks_per_transaction" ? kDefaultMaxLocksPerTransaction : 0;
}

/// A started replica would wait for this WAL, while the next attempt gets a later checkpoint.
Task<Status> check_wal_readable(rpc::Client* client, catalog::TenantPtr tenant,
                                std::vector<proto::LogState> states, Lsn lsn) {
  proto::ReadWalRequest request;
  request.set_timeline(tenant->timeline());
  request.set_start_lsn(lsn.value);
  request.set_max_bytes(1);
  Status status;
  for (const proto::LogState& state : states) {
    if (lsn >= Lsn(state.uploaded_lsn())) co_return OkStatus();
    for (const proto::NodeAddress& keeper : state.configuration().members()) {
      if (keeper.id() != state.keeper_id()) continue;
      status =
          (co_await client->call<proto::ReadWalReply>(keeper.address(), request, kWalCheckTimeout)).status();
      if (status.ok()) co_return status;
    }
  }
  co_return add_context(status, fmt::format("cannot read the WAL of the checkpoint at {}", lsn));
}

}  // namespace

void Replica::start() { spawn(context_.node.executor, run(shared_from_this())); }

void Replica::stop() {
  is_stopped_ = true;
  end_compute(absl::CancelledError("the replica is no longer needed"));
}

void Replica::end_compute(const Status& cause) {
  if (compute_) compute_->kill(cause);
}

Task<> Replica::retire(std::shared_ptr<Replica> self) {
  self->is_stopped_ = true;
  co_await self->hand_over_sessions();
  self->stop();
}

void Replica::update_tenant(catalog::TenantPtr tenant) {
  if (tenant->options_version() != tenant_->options_version()) {
    lower_limits_lsn_ = Lsn();
    has_tried_lower_limits_ = false;
    limits_confirmation_ = {};
  }
  tenant_ = std::move(tenant);
  settings_fallback_.update_tenant(*tenant_);
  if (compute_) compute_->update_tenant(tenant_);
}

std::optional<proto::ComputeInfo> Replica::get_info() const {
  if (!compute_ || compute_->get_pid() == 0 || !compute_->get_end_cause().ok()) return std::nullopt;
  proto::ComputeInfo info = compute_->get_info();
  info.set_is_ready(is_ready_);
  return info;
}

Status Replica::check_settings_applied(uint64_t options_version) const {
  // A replica also exits because of the WAL that it reads, so only a start with other settings is proof.
  if (is_ready_) RETURN_IF_ERROR(settings_fallback_.get_error());
  // Only a running primary writes lower limits to the WAL.
  if (exceeds_changed_setting() && has_primary() && !are_limits_confirmed())
    return absl::UnavailableError("a replica needs its previous limits for the WAL of the primary");
  const bool is_applied = !compute_ || start_options_version_ >= options_version ||
                          (is_ready_ && probe_->is_configuration_in_effect());
  return is_applied ? OkStatus() : absl::UnavailableError("a replica runs with the previous settings");
}

Task<> Replica::run(std::shared_ptr<Replica> self) {
  Duration retry_delay = kMinRetryDelay;
  while (!self->is_stopped_) {
    self->settings_fallback_.update_tenant(*self->tenant_);
    const FallbackSettings fallback_settings = self->settings_fallback_.select_settings(Clock::now());
    Status cause = co_await self->start_compute(fallback_settings);
    if (cause.ok()) {
      self->settings_fallback_.handle_success(fallback_settings);
      retry_delay = kMinRetryDelay;
      cause = co_await self->supervise_compute();
    }
    // A replica that is not yet consistent exits at such a limit instead of pausing.
    const PrimaryLimits previous_limits = self->limits_;
    if (self->compute_) self->follow_primary_limits().IgnoreError();
    if (absl::IsInvalidArgument(cause) && self->limits_ == previous_limits && retry_delay > kMinRetryDelay)
      self->settings_fallback_.handle_failure(fallback_settings, cause, Clock::now());
    self->probe_.reset();
    if (self->compute_) std::exchange(self->compute_, nullptr)->kill(cause);
    self->is_ready_ = false;
    if (self->is_stopped_) break;
    spdlog::warn("{}: restarting a replica: {}", self->tenant_->name(), cause);
    if (retry_delay == kMinRetryDelay) {
      self->context_.node.events->record_event(TimelineId(self->tenant_->timeline()), "repair",
                                               fmt::format("restarting a replica: {}", cause));
    }
    metrics::get_counter("baton_agent_replica_restarts_total", "Replicas that ended or failed to start")
        .Increment();
    co_await sleep_for(std::exchange(retry_delay, std::min(retry_delay * 2, kMaxRetryDelay)));
  }
}

Task<Status> Replica::start_compute(FallbackSettings fallback_settings) {
  CO_RETURN_IF_ERROR(context_.disk_status);
  CO_RETURN_IF_ERROR(check_log_is_open());
  const TimePoint start_time = Clock::now();
  CO_ASSIGN_OR_RETURN(const auto states, co_await log_client::read_quorum_states(
                                             context_.node.client.get(), TimelineId(tenant_->timeline()),
                                             tenant_->keepers(), kKeeperTimeout));
  // Until it is provisioned, a branch has the passwords of its source.
  if (std::ranges::all_of(states,
                          [](const auto& state) { return state.writer().credentials_version() == 0; }))
    co_return absl::FailedPreconditionError("no primary has provisioned the timeline yet");
  // Any committed position will do: each connection waits for the position that it needs.
  Lsn commit_lsn(tenant_->start_lsn());
  for (const proto::LogState& state : states) commit_lsn = std::max(commit_lsn, Lsn(state.commit_lsn()));

  const StartQueue::Permit permit = co_await context_.start_queue.acquire(kStartPriority);
  CO_ASSIGN_OR_RETURN(auto reservation,
                      context_.resources.reserve(find_initial_buffers_bytes(*tenant_, fallback_settings)));
  CO_ASSIGN_OR_RETURN(auto startup, co_await fetch_startup_archive(&context_.node, tenant_, commit_lsn, true,
                                                                   kArchiveTimeout));
  if (is_stopped_) co_return absl::CancelledError();
  if (startup.message.start_lsn() < tenant_->start_lsn()) {
    co_return absl::FailedPreconditionError("the timeline has no checkpoint until its first primary starts");
  }
  CO_RETURN_IF_ERROR(
      co_await environment_->check_start(tenant_, startup.message.requirements_file(), /*is_replica=*/true));
  const Lsn start_lsn(startup.message.start_lsn());
  replay_start_count_ =
      std::exchange(replay_start_lsn_, start_lsn) == start_lsn ? replay_start_count_ + 1 : 1;
  const Status wal_status =
      co_await check_wal_readable(context_.node.client.get(), tenant_, states, start_lsn);
  if (!wal_status.ok() || replay_start_count_ > kMaxReplayStartCount) co_await request_checkpoint(states);
  CO_RETURN_IF_ERROR(wal_status);
  if (is_stopped_) co_return absl::CancelledError();
  compute_ = std::make_shared<Compute>(context_, tenant_, std::move(reservation), true, fallback_settings);
  start_options_version_ = tenant_->options_version();
  CO_RETURN_IF_ERROR(co_await compute_->install_archive(std::move(startup.payload), {}, start_lsn));
  for (const auto& [name, value] : compute_->find_exceeded_limits())
    limits_[name] = std::max(limits_[name], value);
  CO_RETURN_IF_ERROR(follow_primary_limits());
  CO_RETURN_IF_ERROR(co_await compute_->start(Clock::now() + kStartTimeout));
  probe_.emplace(context_, compute_,
                 [this](const std::string& reason) { compute_->kill(absl::UnavailableError(reason)); });
  if (fallback_settings) CO_RETURN_IF_ERROR(co_await probe_->reload_tenant_settings());
  is_ready_ = true;
  spdlog::info("{}: ready after {} ms", compute_->get_label(), to_milliseconds(Clock::now() - start_time));
  co_return OkStatus();
}

Task<> Replica::request_checkpoint(std::vector<proto::LogState> states) {
  if (Clock::now() < next_checkpoint_request_time_) co_return;
  const proto::Writer& writer = std::ranges::max_element(states, {}, [](const proto::LogState& state) {
                                  return state.writer().term();
                                })->writer();
  const catalog::NodePtr agent = context_.node.catalog->find_node(writer.agent_id());
  if (!agent) co_return;
  proto::StartCheckpointRequest request;
  request.set_timeline(tenant_->timeline());
  const auto reply = co_await context_.node.client->call<proto::Empty>(agent->node().address(), request,
                                                                       kCheckpointRequestTimeout);
  if (reply.ok()) next_checkpoint_request_time_ = Clock::now() + kCheckpointRequestInterval;
}

Task<Status> Replica::supervise_compute() {
  while (compute_->get_end_cause().ok()) {
    CO_RETURN_IF_ERROR(check_log_is_open());
    // Replay pauses at a limit above the replica's own; raising that makes a restart pending.
    CO_RETURN_IF_ERROR(follow_primary_limits());
    if (co_await probe_->run_once() && probe_->is_restart_needed() &&
        !settings_fallback_.select_settings(Clock::now())) {
      co_await hand_over_sessions();
      co_return absl::UnavailableError("a changed parameter needs a restart");
    }
    if (co_await can_lower_limits()) {
      co_await hand_over_sessions();
      has_tried_lower_limits_ = true;
      limits_.clear();
      co_return absl::UnavailableError("the primary has lowered a limit");
    }
  }
  co_return compute_->get_end_cause();
}

Task<bool> Replica::can_lower_limits() {
  const StatusOr<PrimaryLimits> primary_limits = read_primary_limits(compute_->get_directory());
  if (!primary_limits.ok()) co_return false;
  const auto is_excessive = [&](const auto& limit) {
    return limit.second < limits_[limit.first] &&
           get_numeric_value(catalog::get_effective_parameters(*tenant_), limit.first) < limits_[limit.first];
  };
  if (std::ranges::none_of(*primary_limits, is_excessive)) {
    lower_limits_lsn_ = Lsn();
    has_tried_lower_limits_ = false;
    if (exceeds_changed_setting()) co_await confirm_limits();
    co_return false;
  }
  limits_confirmation_ = {};
  if (has_tried_lower_limits_ || !has_primary()) co_return false;
  const auto states = co_await log_client::read_quorum_states(
      context_.node.client.get(), TimelineId(tenant_->timeline()), tenant_->keepers(), kKeeperTimeout);
  if (!states.ok()) co_return false;
  const Lsn commit_lsn(std::ranges::max_element(*states, {}, &proto::LogState::commit_lsn)->commit_lsn());
  if (lower_limits_lsn_ == Lsn()) {
    lower_limits_lsn_ = commit_lsn;
    next_checkpoint_request_time_ = TimePoint();
  }
  co_await request_checkpoint(*states);
  const auto startup =
      co_await fetch_startup_archive(&context_.node, tenant_, commit_lsn, true, kKeeperTimeout);
  co_return startup.ok() && lower_limits_lsn_ != Lsn() &&
      Lsn(startup->message.start_lsn()) >= lower_limits_lsn_;
}

Task<> Replica::confirm_limits() {
  const std::optional<Term> term = find_ready_term();
  if (!term) co_return;
  if (limits_confirmation_.term != term) {
    const auto states = co_await log_client::read_quorum_states(
        context_.node.client.get(), TimelineId(tenant_->timeline()), tenant_->keepers(), kKeeperTimeout);
    if (!states.ok()) co_return;
    limits_confirmation_ = {.term = term};
    for (const proto::LogState& state : *states) {
      if (Term(state.last_log_term()) >= *term)
        limits_confirmation_.lsn = std::max(limits_confirmation_.lsn, Lsn(state.flush_lsn()));
    }
  }
  proto::ComputeStatistics statistics;
  limits_confirmation_.is_replayed = statistics.ParseFromString(probe_->get_status().statistics()) &&
                                     Lsn(statistics.lsn()) >= limits_confirmation_.lsn;
}

bool Replica::are_limits_confirmed() const {
  return limits_confirmation_.is_replayed && limits_confirmation_.term == find_ready_term();
}

std::optional<Term> Replica::find_ready_term() const {
  const consensus::QuorumView* view = context_.watcher.find_view(TimelineId(tenant_->timeline()));
  const proto::Writer* writer = view == nullptr ? nullptr : consensus::find_ready_writer(*view);
  return writer == nullptr ? std::nullopt : std::optional(Term(writer->term()));
}

bool Replica::exceeds_changed_setting() const {
  proto::TenantRecord previous = *tenant_;
  *previous.mutable_settings() = tenant_->previous_settings();
  const catalog::Parameters previous_parameters = catalog::get_effective_parameters(previous);
  const catalog::Parameters parameters = catalog::get_effective_parameters(*tenant_);
  return !has_tried_lower_limits_ && std::ranges::any_of(limits_, [&](const auto& limit) {
    const auto& [name, minimum] = limit;
    return get_numeric_value(parameters, name) < minimum &&
           get_numeric_value(parameters, name) != get_numeric_value(previous_parameters, name);
  });
}

bool Replica::has_primary() const {
  const consensus::QuorumView* view = context_.watcher.find_view(TimelineId(tenant_->timeline()));
  const proto::Writer* writer = view == nullptr ? nullptr : consensus::find_latest_writer(*view);
  return writer != nullptr && writer->phase() != proto::Writer::NONE &&
         writer->phase() != proto::Writer::SUSPENDED;
}

Status Replica::check_log_is_open() const {
  const TimelineId timeline(tenant_->timeline());
  const consensus::QuorumView* view = context_.watcher.find_view(timeline);
  const auto is_sealed = [&](const auto& entry) {
    return view->find_eligible_state(entry.first) != nullptr && consensus::is_sealed(entry.second);
  };
  if (view == nullptr || std::ranges::none_of(view->get_states(), is_sealed)) return OkStatus();
  return make_error(StatusCode::kUnavailable, "timeline {} has been deleted or replaced", timeline);
}

Task<> Replica::hand_over_sessions() {
  if (!is_ready_) co_return;
  (co_await drain_sessions(compute_->get_gateway_address(), consensus::kForcedDrain.timeout,
                           /*is_forced=*/true))
      .IgnoreError();
}

Status Replica::follow_primary_limits() {
  ASSIGN_OR_RETURN(const PrimaryLimits limits, read_primary_limits(compute_->get_directory()));
  for (const auto& [name, value] : limits) limits_[name] = std::max(limits_[name], value);
  compute_->set_minimums(limits_);
  return OkStatus();
}

}  // namespace baton::agent
