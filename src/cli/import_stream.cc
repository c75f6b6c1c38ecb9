#include "cli/import_stream.h"

#include <array>
#include <thread>

#include "cli/tenant_access.h"

namespace baton::cli {
namespace {

constexpr Duration kMaxCurrentLag = 2s;

/// A publication makes UPDATE and DELETE fail on a table without a replica identity.
constexpr const char* kIncompatibilityQuery = R"(
  WITH user_table AS (SELECT * FROM pg_class WHERE relkind = 'r' AND oid >= 16384)
  SELECT string_agg(incompatibility, '; ') FROM (
    SELECT 'its wal_level is not logical' WHERE current_setting('wal_level') <> 'logical'
    UNION ALL SELECT format('table %s needs a primary key or REPLICA IDENTITY FULL', oid::regclass)
      FROM user_table t WHERE relpersistence = 'p' AND relreplident <> 'f' AND NOT EXISTS (
        SELECT FROM pg_index WHERE indrelid = t.oid AND indisvalid AND indimmediate
          AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END)
    UNION ALL SELECT format('table %s is unlogged', oid::regclass) FROM user_table WHERE relpersistence = 'u'
    UNION ALL SELECT format('table %s forces row-level security on its owner', t.oid::regclass)
      FROM user_table t JOIN pg_roles r ON relowner = r.oid
      WHERE relrowsecurity AND relforcerowsecurity AND NOT rolsuper AND NOT rolbypassrls
    UNION ALL SELECT 'it has large objects' WHERE EXISTS (SELECT FROM pg_largeobject_metadata)
  ) AS incompatibilities(incompatibility))";

/// Runs the statement that PostgreSQL's format() makes of `pattern` and `value`.
Status run_formatted(const std::string& url, const std::string& pattern, const std::string& value) {
  ASSIGN_OR_RETURN(const std::string statement,
                   run_query(url, "SELECT format($1, $2::text)", {pattern, value}));
  return run_query(url, statement).status();
}

Status subscribe(const ImportStream& stream, std::string_view options) {
  return run_formatted(stream.tenant_url,
                       fmt::format("CREATE SUBSCRIPTION {} CONNECTION %L PUBLICATION {} "
                                   "WITH (create_slot = false, copy_data = false, {})",
                                   kImportSubscription, stream.slot_name, options),
                       stream.source_url);
}

}  // namespace

Status check_followable(const std::string& source_url) {
  ASSIGN_OR_RETURN(const std::string incompatibilities, run_query(source_url, kIncompatibilityQuery));
  if (incompatibilities.empty()) return OkStatus();
  return make_error(StatusCode::kFailedPrecondition, "cannot follow the source: {}", incompatibilities);
}

StatusOr<ImportStream::Snapshot> ImportStream::create_slot() const {
  // A subscription to an empty publication tests the connection before the copy, which can take hours.
  RETURN_IF_ERROR(run_query(source_url, "CREATE PUBLICATION " + slot_name).status());
  RETURN_IF_ERROR(
      add_context(subscribe(*this, "enabled = false, slot_name = NONE"), "the tenant cannot use --from"));
  RETURN_IF_ERROR(run_query(tenant_url, fmt::format("DROP SUBSCRIPTION {}", kImportSubscription)).status());
  RETURN_IF_ERROR(drop_slot());
  RETURN_IF_ERROR(
      run_query(source_url, fmt::format("CREATE PUBLICATION {} FOR ALL TABLES", slot_name)).status());

  const std::array<const char*, 3> keywords = {"dbname", "replication", nullptr};
  const std::array<const char*, 3> values = {source_url.c_str(), "database", nullptr};
  const std::shared_ptr<PGconn> connection(PQconnectdbParams(keywords.data(), values.data(), 1), PQfinish);
  PQclear(PQexec(connection.get(), "SET idle_in_transaction_session_timeout = 0"));
  const std::string command =
      fmt::format("CREATE_REPLICATION_SLOT {} LOGICAL pgoutput EXPORT_SNAPSHOT", slot_name);
  const std::unique_ptr<PGresult, decltype(&PQclear)> result(PQexec(connection.get(), command.c_str()),
                                                             PQclear);
  if (PQresultStatus(result.get()) != PGRES_TUPLES_OK) {
    return make_error(StatusCode::kFailedPrecondition, "cannot create a slot in the source: {}",
                      PQerrorMessage(connection.get()));
  }
  return Snapshot{connection, PQgetvalue(result.get(), 0, PQfnumber(result.get(), "snapshot_name"))};
}

Status ImportStream::create_subscription() const { return subscribe(*this, "slot_name = " + slot_name); }

Status ImportStream::wait_for_commits(TimePoint deadline) const {
  // The message follows every earlier commit in the WAL, including the asynchronous ones.
  ASSIGN_OR_RETURN(const std::string lsn,
                   run_query(source_url, "SELECT pg_logical_emit_message(true, 'baton', ''::text)"));
  for (TimePoint report_time = Clock::now() + 1s;; std::this_thread::sleep_for(50ms)) {
    ASSIGN_OR_RETURN(
        const std::string lag,
        run_query(source_url,
                  "SELECT pg_size_pretty(greatest($1::pg_lsn - confirmed_flush_lsn, 0)) "
                  "FROM pg_replication_slots WHERE slot_name = $2 AND confirmed_flush_lsn NOTNULL",
                  {lsn, slot_name}));
    if (lag == "0 bytes") return OkStatus();
    if (lag.empty()) return make_error(StatusCode::kNotFound, "the source has no slot {}", slot_name);
    if (Clock::now() >= deadline) {
      return make_error(StatusCode::kDeadlineExceeded,
                        "the tenant lags by {} of WAL; `tenant logs` has the subscription's errors", lag);
    }
    if (Clock::now() < report_time) continue;
    fmt::print(stderr, "lag: {} of WAL\n", lag);
    report_time = Clock::now() + 1s;
  }
}

Status ImportStream::wait_until_current(TimePoint deadline) const {
  while (true) {
    const TimePoint start_time = Clock::now();
    RETURN_IF_ERROR(wait_for_commits(deadline));
    if (Clock::now() <= start_time + kMaxCurrentLag) return OkStatus();
  }
}

Status ImportStream::drop_slot() const {
  RETURN_IF_ERROR(
      run_query(source_url,
                "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1",
                {slot_name})
          .status());
  return run_query(source_url, "DROP PUBLICATION IF EXISTS " + slot_name).status();
}

}  // namespace baton::cli
