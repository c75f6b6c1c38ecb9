#include "agent/term/suspension.h"

#include <absl/container/flat_hash_set.h>

#include <csignal>

#include "agent/health/health_probe.h"
#include "agent/term/provisioning.h"
#include "common/bytes.h"
#include "common/page_key.h"

namespace baton::agent {
namespace {

namespace fs = std::filesystem;

constexpr int kSamplesPerTimeout = 8;
/// With autovacuum_naptime = 1s, every database has had a worker after this time.
constexpr Duration kAutovacuumRoundDuration = 2500ms;
constexpr int kStopPollCount = 100;
constexpr std::string_view kInitForkSuffix = "_init";
/// PostgreSQL's SEQ_MAGIC, in the last 8 bytes of a sequence's page.
constexpr uint32_t kSequenceMagic = 0x1717;

/// `sessions` counts authenticated connections, which reveals those that lived between two samples. The
/// agent's own connections go to the database `postgres`.
constexpr const char* kReadActivity = R"(
  SELECT (SELECT sum(pg_stat_get_db_sessions(oid)) FROM pg_database WHERE datname <> 'postgres'),
         count(*) FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid())";

bool is_sequence(const fs::path& init_fork) {
  // A superuser can make the file arbitrarily large.
  if (std::error_code error; fs::file_size(init_fork, error) > kPageSize && !error) return false;
  const StatusOr<std::string> page = read_file(init_fork);
  return !page.ok() ||
         (page->size() == kPageSize && load_value<uint32_t>(page->data() + kPageSize - 8) == kSequenceMagic);
}

}  // namespace

Task<StatusOr<std::optional<IdleMonitor::FinalState>>> IdleMonitor::try_stop_compute() {
  CO_ASSIGN_OR_RETURN(const bool is_idle, co_await is_idle_timeout_reached());
  if (!is_idle || has_unlogged_data(compute_->get_directory())) {
    if (is_idle) idle_start_.reset();
    autovacuum_start_.reset();
    compute_->set_autovacuum_expedited(false);
    co_return std::nullopt;
  }
  // Losing the counters, for example to an exhausted log quota, must not keep the tenant running.
  (co_await saved_state_->save_counters()).IgnoreError();
  if (!run_autovacuum_round()) co_return std::nullopt;

  // A stopped postmaster accepts no connection and starts no worker.
  compute_->send_signal(SIGSTOP);
  auto state = co_await read_final_state();
  if (!state.ok() || !*state) compute_->send_signal(SIGCONT);
  co_return state;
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
  CO_ASSIGN_OR_RETURN(const auto rows, co_await connection_->execute(kReadActivity));
  if (std::exchange(session_count_, rows[0][0]) != rows[0][0] || !idle_start_) idle_start_ = Clock::now();
  if (rows[0][1] != "0") idle_start_.reset();
  co_return is_expired();
}

bool IdleMonitor::run_autovacuum_round() {
  if (!saved_state_->have_counters_changed()) return true;
  // A term can be shorter than autovacuum_naptime. read_final_state waits for running workers.
  if (!autovacuum_start_) autovacuum_start_ = Clock::now();
  const bool is_done = Clock::now() >= *autovacuum_start_ + kAutovacuumRoundDuration;
  compute_->set_autovacuum_expedited(!is_done);
  return is_done;
}

Task<StatusOr<std::optional<IdleMonitor::FinalState>>> IdleMonitor::read_final_state() {
  for (int poll_count = 0; !reaper_.get_stop_time(compute_->get_pid()); ++poll_count) {
    if (poll_count == kStopPollCount) co_return std::nullopt;
    co_await sleep_for(1ms);
  }
  // A backend that is still authenticating has no row in pg_stat_activity, and neither has the proposer.
  CO_ASSIGN_OR_RETURN(const auto rows, co_await connection_->execute(R"(
    SELECT pid, pid = pg_backend_pid() OR backend_type NOT IN ('client backend', 'autovacuum worker')
    FROM pg_stat_activity)"));
  absl::flat_hash_set<pid_t> system_pids(compute_->get_system_pids().begin(),
                                         compute_->get_system_pids().end());
  for (const auto& row : rows) {
    if (row[1] != "t") co_return std::nullopt;
    system_pids.insert(std::stoi(row[0]));
  }
  for (const pid_t pid : list_child_processes(compute_->get_pid())) {
    if (!system_pids.contains(pid)) co_return std::nullopt;
  }
  if (has_unlogged_data(compute_->get_directory())) co_return std::nullopt;
  FinalState state;
  CO_ASSIGN_OR_RETURN(state.logins, co_await read_login_verifiers(connection_));
  CO_ASSIGN_OR_RETURN(state.commit_lsn, co_await flush_wal(connection_));
  co_return state;
}

bool has_unlogged_data(const fs::path& data_directory) {
  std::error_code error;
  for (const char* name : {"base", "pg_tblspc"}) {
    for (fs::recursive_directory_iterator entry(data_directory / name, error), end; !error && entry != end;
         entry.increment(error)) {
      const std::string init_fork = entry->path().string();
      if (!init_fork.ends_with(kInitForkSuffix)) continue;
      // A table's first row extends its main fork at once; a sequence changes only in shared buffers.
      const fs::path main_fork = init_fork.substr(0, init_fork.size() - kInitForkSuffix.size());
      if (fs::file_size(main_fork, error) != fs::file_size(init_fork, error) || is_sequence(init_fork))
        return true;
    }
    if (error) return true;
  }
  return false;
}

}  // namespace baton::agent
