#include "agent/term/clean_stop.h"

#include <absl/cleanup/cleanup.h>

#include "agent/health/disk_growth.h"
#include "agent/term/keeper_space.h"
#include "log_client/log_reader.h"

namespace baton::agent {
namespace {

/// Covers the successor's election.
constexpr Duration kLeaseDuration = 3s;
constexpr Duration kResumeRetryDelay = 100ms;
constexpr consensus::DrainOptions kSuspensionDrain{.timeout = 100ms, .is_optional = true};
/// Clients wait while unlogged relations are copied into the WAL.
constexpr uint64_t kMaxOptionalUnloggedBytes = 256 * kMiB;
constexpr Duration kProcessExitTimeout = 5s;
constexpr Duration kProcessCheckInterval = 250ms;
constexpr Duration kKeeperCheckInterval = 1s;
constexpr const char* kUninterruptibleProcessMessage =
    "a process has not ended, and replacing the primary now would empty its unlogged tables";

/// Waits for a process that made the previous stop fail, while the primary still serves its sessions.
Task<StatusOr<proto::ControlStatus>> measure_stoppable_compute(SqlConnection* connection,
                                                               bool can_pause_process) {
  for (const TimePoint deadline = Clock::now() + kProcessExitTimeout;;) {
    CO_ASSIGN_OR_RETURN(proto::ControlStatus measurement,
                        co_await connection->run_control_command(proto::MEASURE_UNLOGGED_RELATIONS));
    if (can_pause_process || !measurement.has_unlogged_relations() ||
        !measurement.has_uninterruptible_process())
      co_return measurement;
    if (Clock::now() >= deadline) co_return absl::DataLossError(kUninterruptibleProcessMessage);
    co_await sleep_for(kProcessCheckInterval);
  }
}

/// Returns whether a quorum has flushed WAL since `previous_view`, or does not wait for its disks.
bool has_working_disks(const consensus::QuorumView& previous_view, const consensus::QuorumView& view) {
  return view.has_quorum([&](const proto::LogState& state) {
    const proto::LogState* previous_state = previous_view.find_state(state.keeper_id());
    return !state.has_pending_writes() || state.is_journal_full() || previous_state == nullptr ||
           previous_state->flush_lsn() != state.flush_lsn();
  });
}

}  // namespace

CleanStop::CleanStop(Context& context, std::shared_ptr<Compute> compute)
    : context_(context),
      compute_(std::move(compute)),
      connection_(context.node.executor, compute_->get_control_target(),
                  [this](int interval_count) { return handle_stall(interval_count); }),
      changed_(context.node.executor) {}

Task<StatusOr<std::optional<Lsn>>> CleanStop::request_stop(Mode mode, Conditions conditions) {
  const auto self = shared_from_this();
  const TimePoint deadline = Clock::now() + kReplyDelay;
  const auto can_join = [&] { return !attempt_ || (attempt_->mode == mode && !is_resuming_); };
  if (!co_await changed_.wait_until(can_join, deadline)) co_return std::nullopt;
  // An attempt on an ended compute would fail, and replace the result of the stop that ended it.
  if (!attempt_) CO_RETURN_IF_ERROR(compute_->get_end_cause());
  const std::shared_ptr<Attempt> attempt = attempt_ ? attempt_ : std::make_shared<Attempt>(mode, conditions);
  attempt->lease_expiry = deadline + kLeaseDuration;
  if (conditions.usable_disk_bytes && attempt->conditions.usable_disk_bytes) {
    attempt->conditions.usable_disk_bytes = conditions.usable_disk_bytes;
    attempt->conditions.can_increase_disk_bytes = conditions.can_increase_disk_bytes;
    if (!attempt->awaits_disk_space()) changed_.notify_all();
  }
  if (!std::exchange(attempt_, attempt)) spawn(context_.node.executor, run_attempt(self));
  const auto can_reply = [&] {
    return attempt->result || (conditions.can_increase_disk_bytes && attempt->awaits_disk_space());
  };
  co_await changed_.wait_until(can_reply, deadline);
  if (!attempt->result) co_return std::nullopt;
  attempt->has_notified_successor = mode && attempt->result->ok();
  co_return *attempt->result;
}

Task<> CleanStop::run_attempt(std::shared_ptr<CleanStop> self) {
  Attempt& attempt = *self->attempt_;
  const auto is_running = [&] { return self->compute_->get_end_cause().ok(); };
  spawn(self->context_.node.executor,
        Compute::renew_lease(self->compute_, [self, renewed_attempt = self->attempt_](const Compute&) {
          return self->attempt_ == renewed_attempt;
        }));
  attempt.result = co_await self->stop_compute(attempt.mode, attempt.conditions);
  self->is_complete_ = attempt.result->ok();
  self->changed_.notify_all();
  while (attempt.result->ok() && is_running() && Clock::now() < attempt.lease_expiry)
    co_await sleep_for(kResumeRetryDelay);
  // The successor may still win its election, which would then be a crash. It cannot replace a later term.
  if (attempt.has_notified_successor && is_running() && self->compute_->may_have_unlogged_relations())
    self->compute_->kill(absl::AbortedError("no successor was elected after the clean stop"));
  self->is_resuming_ = true;
  if (is_running()) self->is_complete_ = false;
  while (is_running() && !(co_await self->resume_compute()).ok()) co_await sleep_for(kResumeRetryDelay);
  self->connection_.close();
  self->is_resuming_ = false;
  self->attempt_.reset();
  self->changed_.notify_all();
}

Task<> CleanStop::watch_keepers(std::shared_ptr<CleanStop> self, std::shared_ptr<Attempt> attempt) {
  const TimelineId timeline(self->compute_->get_info().timeline());
  std::optional<consensus::QuorumView> previous_view;
  for (const TimePoint deadline = Clock::now() + self->context_.stop_keeper_timeout;
       Clock::now() < deadline;) {
    co_await sleep_for(kReplyDelay);
    const consensus::QuorumView* view = self->context_.watcher.find_view(timeline);
    if (attempt->result || view == nullptr) co_return;
    const proto::Configuration configuration = view->get_configuration();
    const auto states = co_await log_client::read_quorum_states(self->context_.node.client.get(), timeline,
                                                                configuration, kKeeperCheckInterval);
    Status status = states.status();
    if (states.ok() && std::ranges::any_of(*states, &proto::LogState::has_pending_writes)) {
      consensus::QuorumView current_view =
          co_await read_keeper_view(&self->context_.node, timeline, configuration);
      if (previous_view && !has_working_disks(*previous_view, current_view))
        status = absl::UnavailableError("their disks complete no write");
      previous_view = std::move(current_view);
    }
    if (status.ok()) continue;
    if (std::exchange(attempt->quorum_failure_time, Clock::now()) == TimePoint()) {
      spdlog::warn("{}: the stop waits up to {} s for keepers to store the unlogged tables: {}",
                   self->compute_->get_label(), self->context_.stop_keeper_timeout / 1s, status);
    }
  }
}

bool CleanStop::is_waiting_for_keepers() const {
  return Clock::now() < attempt_->quorum_failure_time + context_.hang_timeout;
}

Task<Status> CleanStop::check_successor_disk(proto::ControlStatus measurement) {
  Attempt& attempt = *attempt_;
  uint64_t remote_bytes = measurement.remote_unlogged_bytes();
  if (measurement.unlogged_bytes() + remote_bytes > attempt.conditions.usable_disk_bytes) {
    // What does not fit on this machine either is no reason to stay.
    remote_bytes = std::min(remote_bytes, co_await run_blocking(context_.node.blocking_executor, [this] {
                              return measure_usable_disk_bytes(context_.computes_directory,
                                                               context_.min_free_disk_bytes);
                            }));
  }
  attempt.required_disk_bytes = measurement.unlogged_bytes() + remote_bytes;
  changed_.notify_all();
  co_await changed_.wait_until([&] { return !attempt.awaits_disk_space(); }, attempt.lease_expiry);
  if (!attempt.lacks_disk_space()) co_return OkStatus();
  co_return make_error(StatusCode::kResourceExhausted,
                       "the unlogged tables need {} MiB, but the successor's disk has only {} MiB for them",
                       (attempt.required_disk_bytes + kMiB - 1) / kMiB,
                       attempt.conditions.usable_disk_bytes.value_or(0) / kMiB);
}

Task<StatusOr<Lsn>> CleanStop::stop_compute(Mode mode, Conditions conditions) {
  const bool is_final = mode && (conditions.is_final || context_.is_stopping);
  CO_ASSIGN_OR_RETURN(const proto::ControlStatus measurement,
                      co_await measure_stoppable_compute(&connection_, is_final && !has_pause_failed_));
  if (conditions.usable_disk_bytes) CO_RETURN_IF_ERROR(co_await check_successor_disk(measurement));
  if (measurement.unlogged_bytes() > kMaxOptionalUnloggedBytes && (!mode || mode->is_optional)) {
    co_return make_error(StatusCode::kResourceExhausted, "the unlogged relations in use exceed {} MiB",
                         kMaxOptionalUnloggedBytes / kMiB);
  }
  // The keepers' free space excludes this copy only once it is flushed.
  context_.stopping_unlogged_bytes += measurement.unlogged_bytes();
  const absl::Cleanup release_bytes = [&] {
    context_.stopping_unlogged_bytes -= measurement.unlogged_bytes();
  };
  // A final or urgent stop ends the primary even if the copy fails.
  if (measurement.unlogged_bytes() != 0 && !is_final &&
      (!mode || mode->timeout > consensus::kUrgentDrain.timeout)) {
    CO_RETURN_IF_ERROR(co_await check_keeper_space(&context_, TimelineId(compute_->get_info().timeline()),
                                                   context_.stopping_unlogged_bytes));
  }
  if (mode && measurement.has_unlogged_relations())
    spawn(context_.node.executor, watch_keepers(shared_from_this(), attempt_));
  // A session that arrives after a suspension's test for idleness is handed back to its proxy as well.
  const consensus::DrainOptions drain = mode.value_or(kSuspensionDrain);
  const TimePoint flush_deadline = Clock::now() + drain.timeout * 3 / 2 + context_.hang_timeout;
  const Status drain_status = co_await drain_sessions(
      compute_->get_gateway_address(), drain.timeout, !drain.is_optional,
      [&] { return Clock::now() < flush_deadline || is_waiting_for_keepers(); }, /*is_suspension=*/!mode);
  if (absl::IsAborted(drain_status)) co_return absl::FailedPreconditionError(drain_status.message());
  CO_RETURN_IF_ERROR(drain_status);
  if (conditions.usable_disk_bytes) {
    // The transactions that ended during the drain may have enlarged the relations.
    CO_ASSIGN_OR_RETURN(const proto::ControlStatus drained_measurement,
                        co_await connection_.run_control_command(proto::MEASURE_UNLOGGED_RELATIONS));
    CO_RETURN_IF_ERROR(co_await check_successor_disk(drained_measurement));
  }
  has_sent_stop_ = true;
  const proto::ControlCommand command =
      is_final ? proto::STOP_CLEANLY_BEFORE_END : (mode ? proto::STOP_CLEANLY : proto::STOP_CLEANLY_IF_IDLE);
  CO_ASSIGN_OR_RETURN(const proto::ControlStatus status, co_await connection_.run_control_command(command));
  has_pause_failed_ = is_final && !status.is_stopped();
  if (!status.is_stopped() && mode) {
    // A session may have created the first unlogged relation during the drain.
    CO_ASSIGN_OR_RETURN(const proto::ControlStatus final_measurement,
                        co_await connection_.run_control_command(proto::MEASURE_UNLOGGED_RELATIONS));
    if (final_measurement.has_unlogged_relations())
      co_return absl::DataLossError(kUninterruptibleProcessMessage);
  }
  if (!status.is_stopped()) co_return absl::FailedPreconditionError("the compute is not idle");
  co_return Lsn(status.flush_lsn());
}

Task<Status> CleanStop::resume_compute() {
  if (has_sent_stop_)
    CO_RETURN_IF_ERROR((co_await connection_.run_control_command(proto::RESUME_AFTER_STOP)).status());
  has_sent_stop_ = false;
  co_return co_await resume_sessions(compute_->get_gateway_address());
}

Status CleanStop::handle_stall(int interval_count) {
  if (!attempt_->result && interval_count * SqlConnection::kStallInterval >= context_.hang_timeout &&
      !is_waiting_for_keepers()) {
    attempt_->result = absl::UnavailableError("the clean stop makes no progress");
    changed_.notify_all();
  }
  return compute_->get_end_cause();
}

}  // namespace baton::agent
