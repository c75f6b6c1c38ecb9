#include "agent/term/suspension.h"

#include "agent/environment/requirement_scans.h"
#include "agent/term/scheduled_jobs.h"
#include "catalog/extensions.h"
#include "catalog/upgrade_agent.h"

namespace baton::agent {
namespace {

constexpr int kSamplesPerTimeout = 8;

/// The result changes with each new session and each request, also between two samples. It also does
/// with the options of a tenant with pg_cron, because they can enable its jobs.
uint64_t count_client_events(const proto::link::GatewayStatus& status, const proto::TenantRecord& tenant) {
  return status.opened_session_count() + status.data_message_count() +
         (catalog::preloads_library(tenant, "pg_cron") ? tenant.options_version() : 0);
}

/// Only a primary's start records the end of an upgrade and resumes the subscriptions, and no client may
/// cause one.
bool is_upgrading_collations(const Compute& compute) {
  if (!catalog::get_upgrade_agent_id(*compute.get_tenant()).empty()) return true;
  const StatusOr<proto::Requirements> requirements = read_requirements(compute);
  return requirements.ok() && requirements->upgrade_timeline() != 0;
}

}  // namespace

Duration get_autovacuum_round_duration(const Compute& compute) {
  // PostgreSQL's launcher starts at most one worker in 110 ms, whatever autovacuum_naptime is.
  constexpr Duration kDurationPerDatabase = 200ms;
  constexpr Duration kLauncherDelay = 1700ms;
  std::error_code ignored_error;
  const std::filesystem::directory_iterator databases(compute.get_directory() / "base", ignored_error);
  return kLauncherDelay + kDurationPerDatabase * std::distance(databases, {});
}

Task<StatusOr<std::optional<Lsn>>> IdleMonitor::try_stop_compute() {
  CO_ASSIGN_OR_RETURN(const bool is_idle, co_await is_idle_timeout_reached());
  if (!is_idle) {
    autovacuum_end_time_.reset();
    co_return std::nullopt;
  }
  // Losing the counters, for example to an exhausted log quota, must not keep the tenant running.
  (co_await saved_state_->save_counters()).IgnoreError();
  if (!run_autovacuum_round()) co_return std::nullopt;

  const StatusOr<Lsn> stop_lsn = co_await wait_for_clean_stop();
  if (absl::IsFailedPrecondition(stop_lsn.status())) co_return std::nullopt;
  if (!stop_lsn.ok()) idle_start_.reset();
  CO_RETURN_IF_ERROR(stop_lsn.status());
  if (catalog::preloads_library(*compute_->get_tenant(), "pg_cron")) {
    // A session may have scheduled a job since the last sample. The compute resumes when the stop expires.
    CO_ASSIGN_OR_RETURN(const auto status, co_await get_gateway_status(compute_->get_gateway_address()));
    if (count_client_events(status, *compute_->get_tenant()) != client_event_count_) co_return std::nullopt;
  }
  co_return *stop_lsn;
}

Task<StatusOr<bool>> IdleMonitor::is_idle_timeout_reached() {
  const proto::TenantRecord& tenant = *compute_->get_tenant();
  constexpr uint64_t kMaxTimeoutSeconds = uint64_t{1} << 31;
  const Duration timeout = std::chrono::seconds(std::min(tenant.suspend_after_seconds(), kMaxTimeoutSeconds));
  if (timeout == Duration::zero() || !tenant.replica_agents().empty()) {
    idle_start_.reset();
    co_return false;
  }
  const auto is_expired = [&] { return idle_start_ && Clock::now() >= *idle_start_ + timeout; };
  if (!is_expired() && Clock::now() < sample_time_ + timeout / kSamplesPerTimeout) co_return false;
  sample_time_ = Clock::now();
  CO_ASSIGN_OR_RETURN(const auto status, co_await get_gateway_status(compute_->get_gateway_address()));
  const uint64_t event_count = count_client_events(status, *compute_->get_tenant());
  if (std::exchange(client_event_count_, event_count) != event_count || !idle_start_)
    idle_start_ = Clock::now();
  if (status.active_session_count() > 0 || (is_expired() && is_upgrading_collations(*compute_)))
    idle_start_.reset();
  if (is_expired()) {
    const StatusOr<bool> has_jobs = co_await has_scheduled_jobs(compute_);
    if (has_jobs.value_or(true)) idle_start_.reset();
    CO_RETURN_IF_ERROR(has_jobs.status());
  }
  co_return is_expired();
}

bool IdleMonitor::run_autovacuum_round() {
  if (!saved_state_->have_counters_changed()) return true;
  // A term can be shorter than autovacuum_naptime. The clean stop waits for running workers.
  if (!autovacuum_end_time_) autovacuum_end_time_ = Clock::now() + get_autovacuum_round_duration(*compute_);
  return !is_waiting_for_autovacuum();
}

bool IdleMonitor::is_waiting_for_autovacuum() const {
  return autovacuum_end_time_ && Clock::now() < *autovacuum_end_time_;
}

Task<StatusOr<Lsn>> IdleMonitor::wait_for_clean_stop() {
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::optional<Lsn> lsn, co_await clean_stop_->request_stop(std::nullopt));
    if (lsn) co_return *lsn;
  }
}

}  // namespace baton::agent
