#include "agent/health/health_probe.h"

#include "agent/term/keeper_space.h"
#include "agent/term/pageserver_client.h"
#include "log_client/log_reader.h"

namespace baton::agent {
namespace {

constexpr Duration kProbeInterval = 500ms;
/// Only a new connection shows that the postmaster still works.
constexpr Duration kReconnectInterval = 10s;
/// A process that a signal has stopped for this long is frozen.
constexpr Duration kStopTimeout = 750ms;
constexpr int kStorageCheckIntervalCount = 4;
constexpr Duration kStorageCheckTimeout = 1s;
constexpr Duration kReloadTimeout = 2s;

constexpr std::string_view kTooManyConnectionsState = "53300";
constexpr std::string_view kCannotConnectNowState = "57P03";

/// Returns the tenant's parameters of the contexts `backend` and `superuser-backend`. A reload does not
/// change them in a running backend, and pooled backends serve later sessions too.
catalog::Parameters select_backend_parameters(const proto::TenantRecord& tenant) {
  catalog::Parameters parameters;
  for (const char* name : {"ignore_system_indexes", "jit_debugging_support", "jit_profiling_support",
                           "log_connections", "log_disconnections", "post_auth_delay"}) {
    if (tenant.settings().contains(name)) parameters[name] = tenant.settings().at(name);
  }
  return parameters;
}

bool is_stopped_state(char state) { return state == 'T' || state == 't'; }

/// Returns whether the keepers' disks would keep any successor from appending the start of its term.
bool is_log_blocked(const consensus::QuorumView& view) {
  const auto may_be_writable = [&](const std::string& keeper_id) {
    if (const proto::LogState* state = view.find_state(keeper_id)) return !state->has_pending_writes();
    // Another agent may reach this keeper, which helps only if the writable ones have not excluded it.
    return std::ranges::none_of(view.get_states(), [&](const auto& entry) {
      return !entry.second.has_pending_writes() &&
             std::ranges::count(entry.second.excluded_keeper_ids(), keeper_id) > 0;
    });
  };
  return !view.has_quorum([](const proto::LogState& state) { return !state.is_journal_full(); }) ||
         !view.has_permitted_quorum(may_be_writable);
}

}  // namespace

HealthProbe::HealthProbe(Context& context, std::shared_ptr<Compute> compute, HangHandler handle_hang)
    : context_(context),
      compute_(std::move(compute)),
      handle_hang_(std::move(handle_hang)),
      connection_(context.node.executor, compute_->get_control_target(),
                  [this](int interval_count) { return handle_stall(interval_count); }),
      reconnect_time_(Clock::now() + kReconnectInterval),
      backend_parameters_(select_backend_parameters(*compute_->get_tenant())) {}

bool HealthProbe::is_restart_pending() const {
  return status_.is_restart_pending() ||
         select_backend_parameters(*compute_->get_tenant()) != backend_parameters_;
}

Task<bool> HealthProbe::run_once() {
  // A user may terminate the probe's backend, so a closed connection alone means nothing.
  if (std::exchange(has_probed_, true)) (co_await connection_.wait_while_open(kProbeInterval)).IgnoreError();
  if (connection_.has_seen_server_crash()) compute_->kill(absl::UnavailableError("a backend crashed"));
  if (!compute_->get_end_cause().ok()) co_return false;
  check_postmaster();
  const Status status = co_await query_compute();
  if (status.ok()) {
    failed_probe_count_ = 0;
    compute_->resize_reservation(status_.used_buffers_bytes());
    context_.usage_meter.record_status(compute_, status_);
    if (context_.monitor.is_due(*compute_))
      context_.monitor.record_statistics(compute_, status_.statistics());
  } else {
    handle_error(status);
  }
  co_return status.ok();
}

Task<Status> HealthProbe::reload_tenant_settings() {
  compute_->clear_fallback_settings();
  // PostgreSQL ignores a file with an unknown parameter, so the wait is bounded.
  const TimePoint deadline = Clock::now() + kReloadTimeout;
  while (!is_reloaded() && Clock::now() < deadline) {
    co_await sleep_for(5ms);
    (co_await query_compute()).IgnoreError();
  }
  co_return compute_->get_end_cause();
}

Task<Status> HealthProbe::query_compute() {
  if (Clock::now() >= reconnect_time_) {
    reconnect_time_ = Clock::now() + kReconnectInterval;
    connection_.close();
    check_system_processes();
  }
  CO_ASSIGN_OR_RETURN(proto::ControlStatus status,
                      co_await connection_.run_control_command(proto::GET_STATUS));
  // WAL that stays unflushed is either not urgent or stuck behind a hung process.
  const bool is_flush_pending = status_.has_unflushed_wal() && status.flush_lsn() == status_.flush_lsn();
  status_ = std::move(status);
  co_return is_flush_pending ? (co_await connection_.run_control_command(proto::FLUSH_WAL)).status()
                             : OkStatus();
}

Status HealthProbe::handle_stall(int interval_count) {
  RETURN_IF_ERROR(compute_->get_end_cause());
  check_postmaster();
  if (interval_count == 1) stall_ = std::make_shared<Stall>();
  if (interval_count % kStorageCheckIntervalCount == 0) {
    spawn(context_.node.executor, check_storage(&context_.node, compute_, stall_));
  }
  const pid_t backend_pid = connection_.get_backend_pid();
  const char state = read_process_state(backend_pid != 0 ? backend_pid : compute_->get_pid());
  stall_->stopped_interval_count = is_stopped_state(state) ? stall_->stopped_interval_count + 1 : 0;
  if (state != 'R') ++stall_->unexplained_interval_count;

  if (stall_->stopped_interval_count * SqlConnection::kStallInterval >= kStopTimeout) {
    handle_hang_("the compute's backends are stopped");
  } else if (stall_->unexplained_interval_count * SqlConnection::kStallInterval >= context_.hang_timeout) {
    handle_hang_("the compute does not answer queries");
  }
  return compute_->get_end_cause();
}

void HealthProbe::handle_error(const Status& error) {
  const std::string sql_state = get_sql_state(error);
  if (sql_state == kCannotConnectNowState) {
    compute_->kill(add_context(error, "the postmaster is shutting down"));
  } else if (sql_state == kTooManyConnectionsState) {
    failed_probe_count_ = 0;
  } else if (++failed_probe_count_ * kProbeInterval >= context_.hang_timeout) {
    handle_hang_(fmt::format("the compute refuses connections: {}", error));
  }
}

void HealthProbe::check_postmaster() {
  const std::optional<TimePoint> stop_time = context_.reaper.get_stop_time(compute_->get_pid());
  if (stop_time && Clock::now() >= *stop_time + kStopTimeout) handle_hang_("the postmaster is stopped");
}

void HealthProbe::check_system_processes() {
  // Queries still work while replay or the checkpointer is frozen.
  const bool is_stopped = std::ranges::any_of(list_child_processes(compute_->get_pid()), [&](pid_t pid) {
    return std::ranges::count(compute_->get_system_pids(), pid) > 0 &&
           is_stopped_state(read_process_state(pid));
  });
  if (std::exchange(has_stopped_system_process_, is_stopped) && is_stopped)
    handle_hang_("a system process is stopped");
}

Task<> HealthProbe::check_storage(node::Node* node, std::shared_ptr<Compute> compute,
                                  std::shared_ptr<Stall> stall) {
  const catalog::TenantPtr tenant = compute->get_tenant();
  const auto states = co_await log_client::read_quorum_states(
      node->client.get(), TimelineId(tenant->timeline()), tenant->keepers(), kStorageCheckTimeout);
  Lsn flush_lsn = stall->keeper_flush_lsn;
  bool has_limited_keeper = false;
  for (const proto::LogState& state : states.value_or(std::vector<proto::LogState>())) {
    has_limited_keeper |= state.is_journal_full() || state.has_pending_writes();
    flush_lsn = std::max(flush_lsn, Lsn(state.flush_lsn()));
  }
  const Lsn previous_lsn = std::exchange(stall->keeper_flush_lsn, flush_lsn);
  const bool is_writing = !compute->is_replica() && previous_lsn != Lsn() && flush_lsn > previous_lsn;
  bool is_blocked = false;
  if (has_limited_keeper && !compute->is_replica())
    is_blocked =
        is_log_blocked(co_await read_keeper_view(node, TimelineId(tenant->timeline()), tenant->keepers()));
  if (is_writing || is_blocked || !states.ok() ||
      !(co_await check_pageservers(node, tenant, kStorageCheckTimeout)).ok()) {
    stall->unexplained_interval_count = 0;
  }
}

}  // namespace baton::agent
