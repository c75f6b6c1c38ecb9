#include "importer/write_block.h"

#include <thread>

#include "common/crypto.h"
#include "importer/checksums.h"
#include "importer/write_guards.h"

namespace baton::importer {
namespace {

/// The parameter baton_import.cutover has the id of a cutover or the word "committed", and the original
/// CONNECTION LIMIT and default_transaction_read_only. It is void if somebody has reopened the database.
constexpr std::string_view kStateQuery = R"(
  SELECT datname, owner, committed_slot, concat(connection_limit, ',', read_only) AS original,
    format(CASE WHEN current_setting('is_superuser')::bool
             THEN 'ALTER DATABASE %1$I RESET baton_import.cutover; ALTER DATABASE %1$I RESET baton_import.slot; '
             ELSE '' END
           || 'ALTER DATABASE %1$I CONNECTION LIMIT %2$s; ALTER DATABASE %1$I SET default_transaction_read_only = %3$s',
           datname, connection_limit, coalesce(quote_literal(nullif(read_only, '')), 'DEFAULT')) AS undo
  FROM pg_database d,
    LATERAL (SELECT max(value) FILTER (WHERE name = 'baton_import.cutover' AND datconnlimit = 0),
                    max(value) FILTER (WHERE name = 'baton_import.slot' AND datconnlimit = 0),
                    max(value) FILTER (WHERE name = 'default_transaction_read_only')
             FROM pg_db_role_setting, unnest(setconfig) AS setting,
               split_part(setting, '=', 1) AS name, split_part(setting, '=', 2) AS value
             WHERE setdatabase = d.oid AND setrole = 0) AS stored(record, committed_slot, current_read_only),
    LATERAL (SELECT split_part(record, ',', 1), coalesce(split_part(record, ',', 2)::int, datconnlimit),
                    coalesce(split_part(record, ',', 3), current_read_only))
      AS parsed(owner, connection_limit, read_only)
  WHERE datname = current_database())";

constexpr std::string_view kAddRecord = R"(
  IF state.committed_slot ISNULL THEN
    EXECUTE format('ALTER DATABASE %I RESET baton_import.slot', state.datname);
  END IF;
  EXECUTE format('ALTER DATABASE %I SET baton_import.cutover = %L', state.datname,
                 CASE state.owner WHEN 'committed' THEN state.owner ELSE cutover_id END || ',' || state.original);)";

/// A session can override default_transaction_read_only, so ordinary roles are also kept out.
constexpr std::string_view kClose = R"(
  EXECUTE format('ALTER DATABASE %I SET default_transaction_read_only = on', state.datname);
  EXECUTE format('ALTER DATABASE %I CONNECTION LIMIT 0', state.datname);)";

constexpr std::string_view kCommit = R"(
  IF coalesce(state.owner, '') NOT IN (cutover_id, 'committed') THEN
    RAISE 'another cutover or a user has changed the settings of the source';
  END IF;
  EXECUTE format('ALTER DATABASE %I SET baton_import.cutover = %L', state.datname,
                 'committed,' || state.original);
  EXECUTE format('ALTER DATABASE %I SET baton_import.slot = %L', state.datname, '{}');)";

constexpr std::string_view kCheckIsClosed = R"(
  IF (SELECT datconnlimit FROM pg_database WHERE datname = state.datname) <> 0 THEN
    RAISE 'another cutover or a user has changed the settings of the source';
  END IF;)";

/// The other clients and background workers of the database. $1 has the reserved process ids. A role without
/// pg_read_all_stats does not see the type of another role's process. A WAL sender accepts SQL until it
/// streams.
constexpr std::string_view kOtherSessions = R"(
  SELECT pid, usesysid, usename, backend_type,
    coalesce(rolsuper, false) AND NOT current_setting('is_superuser')::bool AS is_protected
  FROM pg_stat_activity LEFT JOIN pg_roles ON usesysid = pg_roles.oid
  WHERE datname = current_database() AND usesysid NOTNULL AND pid <> ALL ($1::int[] || pg_backend_pid())
    AND pid NOT IN (SELECT pid FROM pg_stat_replication JOIN pg_replication_slots ON pid = active_pid))";

/// A backend holds this lock from before it reads the database's settings until pg_stat_activity lists it.
constexpr std::string_view kStartupLocks = R"(
  SELECT pid, virtualtransaction FROM pg_locks JOIN pg_database d ON (classid, objid) = (d.tableoid, d.oid)
  WHERE locktype = 'object' AND mode = 'RowExclusiveLock' AND datname = current_database())";

/// Suffices for the transactions of a monitoring session.
constexpr Duration kOpenTransactionTimeout = 3s;

constexpr std::string_view kUndo = R"(
  IF state.owner <> cutover_id THEN RAISE 'another cutover is running, or has copied all data'; END IF;
  IF state.owner = cutover_id THEN
    EXECUTE state.undo;
    IF state.committed_slot NOTNULL THEN
      EXECUTE format('ALTER DATABASE %I SET baton_import.slot = %L', state.datname, state.committed_slot);
    END IF;
  END IF;)";

constexpr std::string_view kRemoveRecord =
    "EXECUTE format('ALTER DATABASE %I RESET baton_import.cutover', state.datname);";

/// Repeats `query` until its result is empty. After `deadline`, fails with `problem` and that result.
Status wait_for_empty_result(const SourceDatabase& source_database, const std::string& query,
                             const std::vector<std::string>& parameters, TimePoint deadline,
                             std::string_view problem) {
  for (;; std::this_thread::sleep_for(20ms)) {
    ASSIGN_OR_RETURN(const std::string result, run_query(source_database, query, parameters));
    if (result.empty()) return OkStatus();
    if (Clock::now() >= deadline) return make_error(StatusCode::kDeadlineExceeded, "{}: {}", problem, result);
  }
}

}  // namespace

WriteBlock::WriteBlock(SourceDatabase source_database, bool is_superuser)
    : source_database_(std::move(source_database)),
      is_superuser_(is_superuser),
      cutover_id_(encode_hex(generate_random_bytes(8))) {}

StatusOr<WriteBlock> WriteBlock::create(const SourceDatabase& source_database) {
  ASSIGN_OR_RETURN(const bool is_superuser, source_database.has_superuser());
  return WriteBlock(source_database, is_superuser);
}

Status WriteBlock::prepare() {
  ASSIGN_OR_RETURN(undo_statements_,
                   run_query(source_database_, fmt::format("SELECT undo FROM ({}) AS state", kStateQuery)));
  if (is_superuser_) return OkStatus();
  const auto list_role_names = [&](std::string_view condition) {
    return run_query(
        source_database_,
        fmt::format("SELECT string_agg(DISTINCT quote_ident(usename), ', ') FROM ({}) AS client WHERE {}",
                    kOtherSessions, condition),
        {reserved_process_ids_});
  };
  ASSIGN_OR_RETURN(const std::string unrelated_roles,
                   list_role_names("NOT (is_protected OR pg_has_role(usesysid, 'USAGE') OR "
                                   "pg_has_role('pg_signal_backend', 'USAGE'))"));
  if (!unrelated_roles.empty()) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "the role of --from cannot end the sessions of {}: end them, or grant it pg_signal_backend",
        unrelated_roles);
  }
  ASSIGN_OR_RETURN(const std::string superusers, list_role_names("is_protected"));
  if (!superusers.empty())
    fmt::print(stderr, "note: the sessions of these superusers continue, and must not write: {}\n",
               superusers);
  ASSIGN_OR_RETURN(
      database_oid_,
      run_query(source_database_, "SELECT oid FROM pg_database WHERE datname = current_database()"));
  ASSIGN_OR_RETURN(tenant_name_, run_query(source_database_, R"(
    SELECT datname FROM pg_database, pg_extension
    WHERE extname = 'baton' AND datname = current_database() AND datname ~ '^[a-z0-9_-]+$')"));
  ASSIGN_OR_RETURN(reserved_process_ids_, source_database_.reserve_sessions(kChecksumSessionCount));
  return OkStatus();
}

Status WriteBlock::begin(TimePoint deadline) const {
  RETURN_IF_ERROR(run_with_state(fmt::format("{} {}", is_superuser_ ? kAddRecord : "", kClose)));
  RETURN_IF_ERROR(wait_for_starting_sessions(deadline));
  RETURN_IF_ERROR(end_sessions(deadline));
  return check_no_open_transactions();
}

Status WriteBlock::wait_for_starting_sessions(TimePoint deadline) const {
  ASSIGN_OR_RETURN(
      const std::string transaction_ids,
      run_query(source_database_,
                fmt::format("SELECT ARRAY(SELECT virtualtransaction FROM ({}) AS startup)", kStartupLocks)));
  return wait_for_empty_result(source_database_,
                               fmt::format("SELECT string_agg(pid::text, ', ') FROM ({}) AS startup "
                                           "WHERE virtualtransaction = ANY ($1::text[])",
                                           kStartupLocks),
                               {transaction_ids}, deadline,
                               "the processes with these ids are still connecting to the closed database");
}

Status WriteBlock::end_sessions(TimePoint deadline) const {
  // pg_cron's launcher writes only its log of runs, and also starts the jobs of other databases.
  ASSIGN_OR_RETURN(
      const std::string process_ids,
      run_query(source_database_,
                fmt::format("SELECT ARRAY(SELECT pid FROM ({}) AS other WHERE NOT is_protected AND "
                            "backend_type IS DISTINCT FROM 'pg_cron launcher')",
                            kOtherSessions),
                {reserved_process_ids_}));
  return wait_for_empty_result(
      source_database_,
      "SELECT string_agg(pid::text, ', '), count(pg_terminate_backend(pid)) "
      "FROM pg_stat_activity WHERE pid = ANY ($1::int[]) AND pid <> pg_backend_pid()",
      {process_ids}, deadline, "the sessions with these process ids have not ended");
}

Status WriteBlock::check_no_open_transactions() const {
  RETURN_IF_ERROR(wait_for_empty_result(
      source_database_,
      fmt::format("SELECT string_agg(format('process %s of role %I', pid, coalesce(usename, '?')), ', ') "
                  "FROM ({}) AS other WHERE pid IN (SELECT pid FROM pg_locks WHERE locktype = 'virtualxid')",
                  kOtherSessions),
      {reserved_process_ids_}, Clock::now() + kOpenTransactionTimeout,
      "end these open transactions, which could still commit in the closed database"));
  ASSIGN_OR_RETURN(const std::string prepared_names,
                   run_query(source_database_,
                             "SELECT string_agg(quote_literal(gid), ', ') FROM pg_prepared_xacts "
                             "WHERE database = current_database()"));
  if (prepared_names.empty()) return OkStatus();
  return make_error(StatusCode::kFailedPrecondition, "the closed database has prepared transactions: {}",
                    prepared_names);
}

Status WriteBlock::exclude_superusers(TimePoint deadline) const {
  RETURN_IF_ERROR(check_no_open_transactions());
  Status status = add_context(add_write_guards(source_database_, is_superuser_, deadline),
                              "cannot guard the tables against superusers");
  if (status.ok() || is_superuser_) return status;
  // A provider can forbid the guards, and the role has no means to change that.
  fmt::print(stderr, "note: {}\n", status.message());
  return OkStatus();
}

Status WriteBlock::commit(std::string_view slot_name) const {
  return run_with_state(is_superuser_ ? fmt::format(kCommit, slot_name) : std::string(kCheckIsClosed));
}

StatusOr<bool> WriteBlock::is_committed(const std::string& slot_name) const {
  ASSIGN_OR_RETURN(const std::string result, run_query(source_database_, R"(
    SELECT 'baton_import.slot=' || $1 = ANY (setconfig) FROM pg_db_role_setting JOIN pg_database ON setdatabase = oid
    WHERE datname = current_database() AND setrole = 0 AND datconnlimit = 0)",
                                                       {slot_name}));
  return result == "t";
}

StatusOr<bool> WriteBlock::has_committed_cutover() const {
  ASSIGN_OR_RETURN(const std::string result,
                   run_query(source_database_,
                             fmt::format("SELECT committed_slot NOTNULL FROM ({}) AS state", kStateQuery)));
  return result == "t";
}

Status WriteBlock::undo() const {
  if (is_superuser_) return run_with_state(kUndo);
  Status status = run_query(source_database_, undo_statements_).status();
  // Without its reserved sessions, the role can connect only to the server's other databases.
  for (const char* database_name : {"postgres", "template1"}) {
    if (!status.ok() && undo_in_database(database_name).ok()) return OkStatus();
  }
  return status;
}

Status WriteBlock::undo_in_database(const std::string& database_name) const {
  ASSIGN_OR_RETURN(ConnectionParameters parameters, parse_connection_url(source_database_.get_url()));
  parameters["dbname"] = database_name;
  if (!tenant_name_.empty())
    parameters["options"] = "--baton.tenant=" + tenant_name_ + " " + parameters["options"];
  ASSIGN_OR_RETURN(const Session session, open_session(format_connection_string(parameters)));
  // A pooler can route that name to another server.
  ASSIGN_OR_RETURN(
      const std::string is_closed,
      run_query(session.get(), "SELECT datconnlimit = 0 FROM pg_database WHERE oid = $1", {database_oid_}));
  if (is_closed != "t")
    return make_error(StatusCode::kNotFound, "the server has no closed database with OID {}", database_oid_);
  return run_query(session.get(), undo_statements_).status();
}

Status WriteBlock::remove_record() const {
  return is_superuser_ ? run_with_state(kRemoveRecord) : OkStatus();
}

Status WriteBlock::run_with_state(std::string_view statements) const {
  // The lock serializes cutovers. The commit must survive a crash of the source.
  return run_query(source_database_,
                   fmt::format("DO $$ DECLARE state record; cutover_id text = '{}'; BEGIN "
                               "PERFORM pg_advisory_xact_lock(hashtext('baton_import.cutover')); "
                               "SET LOCAL synchronous_commit = local; "
                               "SELECT * INTO state FROM ({}) AS state; {} END $$",
                               cutover_id_, kStateQuery, statements))
      .status();
}

}  // namespace baton::importer
