#include "agent/table_statistics.h"

namespace baton::agent {
namespace {

constexpr Duration kMinSaveInterval = 2s;
constexpr Duration kRetryInterval = 30s;
constexpr uint64_t kMaxSavedBytesPerSecond = 16 * kKiB;

constexpr const char* kCreateSchema = R"(
  CREATE SCHEMA baton_agent;
  CREATE TABLE baton_agent.table_statistics (counters bytea NOT NULL);
  INSERT INTO baton_agent.table_statistics VALUES ('');
  CREATE FUNCTION baton_agent.export_counters(oid, oid) RETURNS bytea STRICT LANGUAGE c AS 'baton_statistics';
  CREATE FUNCTION baton_agent.import_counters(bytea) RETURNS void STRICT LANGUAGE c AS 'baton_statistics')";

constexpr const char* kSaveCounters = R"(
  WITH exported AS MATERIALIZED (
    SELECT baton_agent.export_counters(oid, reltoastrelid) AS counters
    FROM pg_class WHERE oid = 'baton_agent.table_statistics'::regclass)
  UPDATE baton_agent.table_statistics AS stored SET counters = exported.counters
  FROM exported WHERE stored.counters <> exported.counters RETURNING length(stored.counters))";

}  // namespace

Task<Status> TableStatistics::synchronize() {
  due_time_ = Clock::now() + kRetryInterval;
  uint64_t saved_bytes = 0;
  if (!is_restored_) {
    CO_RETURN_IF_ERROR(co_await restore_counters());
  } else {
    CO_ASSIGN_OR_RETURN(const auto rows, co_await connection_->execute(kSaveCounters));
    if (!rows.empty()) saved_bytes = std::stoull(rows[0][0]);
    // The table's own counters are not carried over, so short terms would never trigger its autovacuum.
    if (!rows.empty() && ++save_count_ == 1) {
      CO_RETURN_IF_ERROR(
          (co_await connection_->execute("VACUUM (TRUNCATE off) baton_agent.table_statistics")).status());
    }
  }
  due_time_ = Clock::now() + kMinSaveInterval + std::chrono::seconds(saved_bytes / kMaxSavedBytesPerSecond);
  co_return OkStatus();
}

Task<Status> TableStatistics::synchronize_if_due() {
  co_return Clock::now() >= due_time_ ? co_await synchronize() : OkStatus();
}

Task<Status> TableStatistics::restore_counters() {
  CO_ASSIGN_OR_RETURN(const auto rows,
                      co_await connection_->execute("SELECT to_regnamespace('baton_agent')"));
  const auto result = co_await connection_->execute(
      rows[0][0].empty() ? kCreateSchema
                         : "SELECT baton_agent.import_counters(counters) FROM baton_agent.table_statistics");
  is_restored_ = result.ok();
  co_return result.status();
}

}  // namespace baton::agent
