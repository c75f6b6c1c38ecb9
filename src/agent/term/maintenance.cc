#include "agent/term/maintenance.h"

#include "agent/environment/requirement_scans.h"
#include "wal/baton_records.h"

namespace baton::agent {
namespace {

constexpr Duration kRoundInterval = 500ms;
constexpr Duration kFirstHorizonDelay = 2s;
constexpr Duration kHorizonInterval = 1min;

Task<bool> needs_wraparound_vacuum(SqlConnection* connection) {
  const auto rows = co_await connection->execute(R"(
    SELECT FROM pg_database WHERE age(datfrozenxid) > current_setting('autovacuum_freeze_max_age')::int
      OR mxid_age(datminmxid) > current_setting('autovacuum_multixact_freeze_max_age')::int)");
  co_return rows.ok() && !rows->empty();
}

Task<> measure_horizons(Context* context, const Compute* compute, SqlConnection* connection) {
  const auto rows = co_await connection->fetch_rows(R"(
    SELECT max(greatest(age(datfrozenxid), mxid_age(datminmxid))),
           (SELECT coalesce(max(pg_current_wal_insert_lsn() - restart_lsn), 0) FROM pg_get_replication_slots())
    FROM pg_database)",
                                                    2);
  if (!rows.ok() || rows->empty()) co_return;
  context->monitor.record_horizons(*compute, std::strtod(rows->front()[0].c_str(), nullptr),
                                   std::strtod(rows->front()[1].c_str(), nullptr));
}

}  // namespace

Task<std::optional<Lsn>> maintain_primary(Context* context, std::shared_ptr<Compute> compute,
                                          std::shared_ptr<CleanStop> clean_stop, Provisioner* provisioner,
                                          SpareCoordinator* spares) {
  SqlConnection connection = compute->make_connection("postgres");
  std::error_code ignored_error;
  SavedState saved_state(
      &connection, context->prewarm_worker_count,
      std::filesystem::exists(compute->get_directory() / wal::kCleanStopFile, ignored_error));
  IdleMonitor idle_monitor(compute, std::move(clean_stop), &saved_state);
  RequirementScanner requirement_scanner(compute);
  // Prewarming starts now.
  Status error = co_await saved_state.synchronize();
  // With restored statistics, autovacuum starts no worker in a term that is much shorter than its naptime.
  const TimePoint vacuum_end_time = co_await needs_wraparound_vacuum(&connection)
                                        ? Clock::now() + get_autovacuum_round_duration(*compute)
                                        : TimePoint();
  Status last_error;
  TimePoint horizon_time = Clock::now() + kFirstHorizonDelay;
  while (compute->get_end_cause().ok()) {
    if (Clock::now() >= horizon_time) {
      horizon_time = Clock::now() + kHorizonInterval;
      co_await measure_horizons(context, compute.get(), &connection);
    }
    error.Update(co_await saved_state.synchronize());
    error = add_context(error, "cannot save or restore its state");
    if (auto hot_pages = saved_state.take_hot_pages()) spares->set_hot_pages(*std::move(hot_pages));
    error.Update(add_context(co_await provisioner->provision_tenant(), "cannot change passwords"));
    error.Update(add_context(co_await provisioner->update_marker(), "cannot record its provisioning"));
    error.Update(
        add_context(co_await requirement_scanner.scan_if_needed(), "cannot record its requirements"));
    const auto stop_lsn = co_await idle_monitor.try_stop_compute();
    if (stop_lsn.ok() && *stop_lsn) co_return *stop_lsn;
    compute->set_autovacuum_expedited(idle_monitor.is_waiting_for_autovacuum() ||
                                      Clock::now() < vacuum_end_time);
    error.Update(add_context(stop_lsn.status(), "cannot suspend"));
    if (!error.ok() && compute->get_end_cause().ok() && std::exchange(last_error, error) != error)
      spdlog::warn("{}: {}", compute->get_label(), error);
    error = OkStatus();
    (co_await connection.wait_while_open(kRoundInterval)).IgnoreError();
  }
  co_return std::nullopt;
}

}  // namespace baton::agent
