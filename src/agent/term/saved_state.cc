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

/// pg_dump omits the members of an extension. Version 0.1.0 created the schema without this.
constexpr const char* kJoinExtension = R"(
  ALTER EXTENSION baton ADD SCHEMA baton_agent;
  ALTER EXTENSION baton ADD TABLE baton_agent.saved_state;
  ALTER EXTENSION baton ADD FUNCTION baton_agent.export_counters;
  ALTER EXTENSION baton ADD FUNCTION baton_agent.import_counters;
  ALTER EXTENSION baton ADD FUNCTION baton_agent.export_hot_pages;
  ALTER EXTENSION baton ADD FUNCTION baton_agent.import_hot_pages)";
constexpr const char* kFindExtensionToJoin = R"(
  SELECT FROM pg_extension WHERE extname = 'baton' AND NOT EXISTS (SELECT FROM pg_depend
    WHERE classid = 'pg_namespace'::regclass AND objid = 'baton_agent'::regnamespace))";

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
  CO_ASSIGN_OR_RETURN(const uint64_t saved_bytes, co_await save_value("counters", kExportCounters));
  have_counters_changed_ |= saved_bytes > 0;
  counters_due_time_ = get_due_time(kCountersInterval, saved_bytes);
  co_return OkStatus();
}

Task<Status> SavedState::restore_state() {
  CO_ASSIGN_OR_RETURN(const auto tables,
                      co_await connection_->execute("SELECT to_regclass('baton_agent.saved_state')"));
  const std::string import_state = fmt::format(
      "SELECT baton_agent.import_hot_pages(value, {}) FROM baton_agent.saved_state WHERE name = 'hot_pages';"
      "SELECT baton_agent.import_counters(value) FROM baton_agent.saved_state WHERE name = 'counters' AND {}",
      prewarm_worker_count_, !has_statistics_);
  CO_RETURN_IF_ERROR(
      (co_await connection_->execute(tables[0][0].empty() ? kCreateSchema : import_state)).status());
  is_restored_ = true;
  counters_due_time_ = get_due_time(kCountersInterval, 0);
  if (prewarm_worker_count_ > 0) pages_due_time_ = get_due_time(kFirstPagesInterval, 0);
  CO_ASSIGN_OR_RETURN(const auto extensions, co_await connection_->execute(kFindExtensionToJoin));
  if (!extensions.empty()) CO_RETURN_IF_ERROR((co_await connection_->execute(kJoinExtension)).status());
  co_return co_await read_hot_pages();
}

Task<Status> SavedState::save_hot_pages() {
  CO_ASSIGN_OR_RETURN(
      const auto rows,
      co_await connection_->execute("SELECT sum(pg_stat_get_db_blocks_fetched(oid)) FROM pg_database"));
  const uint64_t access_count = std::stoull(rows[0][0]);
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
  CO_ASSIGN_OR_RETURN(const auto rows, co_await connection_->execute(
                                           "SELECT encode(value, 'hex') FROM baton_agent.saved_state WHERE "
                                           "name = 'hot_pages' AND length(value) < 4e6"));
  if (!rows.empty()) hot_pages_ = absl::HexStringToBytes(rows[0][0]);
  co_return OkStatus();
}

Task<StatusOr<uint64_t>> SavedState::save_value(std::string name, std::string expression) {
  CO_ASSIGN_OR_RETURN(const auto rows, co_await connection_->execute(fmt::format(R"(
    WITH exported (value) AS MATERIALIZED (SELECT {})
    UPDATE baton_agent.saved_state AS stored SET value = exported.value FROM exported
    WHERE name = '{}' AND stored.value <> exported.value RETURNING pg_column_size(stored.value))",
                                                                                 expression, name)));
  if (rows.empty()) co_return 0;
  // The table's own counters are not carried over, so short terms would never trigger its autovacuum.
  if (!std::exchange(is_table_vacuumed_, true)) {
    CO_RETURN_IF_ERROR(
        (co_await connection_->execute("VACUUM (TRUNCATE off) baton_agent.saved_state")).status());
  }
  co_return std::stoull(rows[0][0]);
}

}  // namespace baton::agent
