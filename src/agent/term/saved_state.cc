#include "agent/term/saved_state.h"

#include <absl/strings/escaping.h>

namespace baton::agent {
namespace {

constexpr Duration kCountersInterval = 2s;
constexpr Duration kFirstPagesInterval = 3s;
constexpr Duration kPagesInterval = 10s;
constexpr Duration kRetryInterval = 30s;
constexpr uint64_t kMaxSavedBytesPerSecond = 16 * kKiB;
/// Below this rate a cold cache hardly delays clients, and prewarming would only load the page servers.
constexpr double kMinPageAccessesPerSecond = 5000;

constexpr const char* kCreateSchema = R"(
  CREATE SCHEMA baton_agent;
  CREATE TABLE baton_agent.saved_state (name text NOT NULL, value bytea COMPRESSION lz4 NOT NULL);
  INSERT INTO baton_agent.saved_state VALUES ('counters', ''), ('hot_pages', '');
  CREATE FUNCTION baton_agent.export_counters(oid, oid) RETURNS bytea STRICT LANGUAGE c AS 'baton_saved_state';
  CREATE FUNCTION baton_agent.import_counters(bytea) RETURNS void STRICT LANGUAGE c AS 'baton_saved_state';
  CREATE FUNCTION baton_agent.export_hot_pages() RETURNS bytea LANGUAGE c AS 'baton_saved_state';
  CREATE FUNCTION baton_agent.import_hot_pages(bytea, int) RETURNS void STRICT LANGUAGE c AS 'baton_saved_state')";

/// Only a superuser can create a function in C.
constexpr const char* kCheckSchema = R"(
  SELECT (rolsuper AND EXISTS (
      SELECT FROM pg_class JOIN pg_authid AS owner ON owner.oid = relowner
      WHERE pg_class.oid = to_regclass('baton_agent.saved_state') AND relkind = 'r' AND owner.rolsuper)
    AND 4 = (SELECT count(*) FROM pg_proc WHERE probin = 'baton_saved_state' AND oid IN (
      to_regprocedure('baton_agent.export_counters(oid, oid)'), to_regprocedure('baton_agent.import_counters(bytea)'),
      to_regprocedure('baton_agent.export_hot_pages()'), to_regprocedure('baton_agent.import_hot_pages(bytea, int)'))))::int
  FROM pg_namespace JOIN pg_authid ON pg_authid.oid = nspowner WHERE nspname = 'baton_agent')";

constexpr const char* kExportCounters = R"(
  baton_agent.export_counters(oid, reltoastrelid) FROM pg_class WHERE oid = 'baton_agent.saved_state'::regclass)";

TimePoint get_due_time(Duration interval, uint64_t saved_bytes) {
  return Clock::now() + interval + std::chrono::seconds(saved_bytes / kMaxSavedBytesPerSecond);
}

}  // namespace

Task<Status> SavedState::synchronize() {
  if (Clock::now() >= counters_due_time_) {
    counters_due_time_ = Clock::now() + kRetryInterval;
    CO_RETURN_IF_ERROR(co_await (is_restored_ ? save_counters() : restore_state()));
  }
  if (Clock::now() < pages_due_time_) co_return OkStatus();
  pages_due_time_ = Clock::now() + kRetryInterval;
  co_return co_await save_hot_pages();
}

Task<Status> SavedState::save_counters() {
  if (!is_restored_) co_return OkStatus();
  CO_RETURN_IF_ERROR((co_await check_schema()).status());
  CO_ASSIGN_OR_RETURN(const uint64_t saved_bytes, co_await save_value("counters", kExportCounters));
  have_counters_changed_ |= saved_bytes > 0;
  counters_due_time_ = get_due_time(kCountersInterval, saved_bytes);
  co_return OkStatus();
}

Task<StatusOr<bool>> SavedState::check_schema() {
  CO_ASSIGN_OR_RETURN(const auto is_trusted, co_await connection_->fetch_number(kCheckSchema));
  if (is_trusted == 1 || (!is_trusted && !is_restored_)) co_return is_trusted.has_value();
  co_return absl::FailedPreconditionError(
      "the schema baton_agent of the database postgres is missing, incomplete or not owned by a superuser");
}

Task<Status> SavedState::restore_state() {
  CO_ASSIGN_OR_RETURN(const bool has_schema, co_await check_schema());
  const std::string import_state = fmt::format(
      "SELECT baton_agent.import_hot_pages(value, {}) FROM baton_agent.saved_state WHERE name = 'hot_pages';"
      "SELECT baton_agent.import_counters(value) FROM baton_agent.saved_state WHERE name = 'counters' AND {}",
      prewarm_worker_count_, !has_statistics_);
  CO_RETURN_IF_ERROR((co_await connection_->execute(has_schema ? import_state : kCreateSchema)).status());
  is_restored_ = true;
  counters_due_time_ = get_due_time(kCountersInterval, 0);
  if (prewarm_worker_count_ > 0) pages_due_time_ = get_due_time(kFirstPagesInterval, 0);
  co_return co_await read_hot_pages();
}

Task<Status> SavedState::save_hot_pages() {
  CO_RETURN_IF_ERROR((co_await check_schema()).status());
  CO_ASSIGN_OR_RETURN(
      const auto block_count,
      co_await connection_->fetch_number("SELECT sum(pg_stat_get_db_blocks_fetched(oid)) FROM pg_database"));
  const uint64_t access_count = block_count.value_or(0);
  const double access_rate = (static_cast<double>(access_count) - static_cast<double>(page_access_count_)) /
                             to_seconds(Clock::now() - access_sample_time_);
  page_access_count_ = access_count;
  access_sample_time_ = Clock::now();
  const bool is_busy = access_rate >= kMinPageAccessesPerSecond;
  // The first export cannot tell which pages are reused, so it must not replace the previous term's list.
  if (!std::exchange(has_exported_pages_, true)) {
    pages_due_time_ = get_due_time(kPagesInterval - kFirstPagesInterval, 0);
    co_return is_busy
        ? (co_await connection_->execute("SELECT length(baton_agent.export_hot_pages())")).status()
        : OkStatus();
  }
  CO_ASSIGN_OR_RETURN(
      const uint64_t saved_bytes,
      co_await save_value("hot_pages", is_busy ? "baton_agent.export_hot_pages()" : "''::bytea"));
  pages_due_time_ = get_due_time(kPagesInterval, saved_bytes);
  co_return saved_bytes > 0 ? co_await read_hot_pages() : OkStatus();
}

Task<Status> SavedState::read_hot_pages() {
  if (prewarm_worker_count_ == 0) co_return OkStatus();
  CO_ASSIGN_OR_RETURN(const auto rows, co_await connection_->fetch_rows(
                                           "SELECT encode(value, 'hex') FROM baton_agent.saved_state WHERE "
                                           "name = 'hot_pages' AND length(value) < 4e6 LIMIT 1",
                                           1));
  if (!rows.empty()) hot_pages_ = absl::HexStringToBytes(rows[0][0]);
  co_return OkStatus();
}

Task<StatusOr<uint64_t>> SavedState::save_value(std::string name, std::string expression) {
  CO_ASSIGN_OR_RETURN(const auto saved_bytes,
                      co_await connection_->fetch_number(fmt::format(R"(
    WITH exported (value) AS MATERIALIZED (SELECT {})
    UPDATE baton_agent.saved_state AS stored SET value = exported.value FROM exported
    WHERE name = '{}' AND stored.value <> exported.value RETURNING pg_column_size(stored.value))",
                                                                     expression, name)));
  if (!saved_bytes) co_return 0;
  // The table's own counters are not carried over, so short terms would never trigger its autovacuum.
  if (!std::exchange(is_table_vacuumed_, true)) {
    CO_RETURN_IF_ERROR(
        (co_await connection_->execute("VACUUM (TRUNCATE off) baton_agent.saved_state")).status());
  }
  co_return std::min(*saved_bytes, kGiB);
}

}  // namespace baton::agent
