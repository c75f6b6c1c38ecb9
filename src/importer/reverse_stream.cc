#include "importer/reverse_stream.h"

#include <thread>

#include "common/crypto.h"
#include "importer/secrets.h"
#include "importer/text_formats.h"

namespace baton::importer {
namespace {

/// The source stores this role's password instead of the superuser's. No comparison or later import includes
/// it. Before PostgreSQL 15, a subscriber does not request the output formats that are exact and unambiguous.
constexpr std::string_view kCreateStatements = R"(
  CREATE ROLE baton_reverse LOGIN REPLICATION;
  ALTER ROLE baton_reverse SET DateStyle = ISO;
  ALTER ROLE baton_reverse SET IntervalStyle = postgres;
  ALTER ROLE baton_reverse SET extra_float_digits = 3;
  DO $$ BEGIN EXECUTE format('GRANT CONNECT ON DATABASE %I TO baton_reverse', current_database()); END $$;
  CREATE PUBLICATION {} {})";

/// Takes a list of tables, whose rows no policy may filter. kDropRole revokes these privileges.
constexpr std::string_view kAllowTableCopies = R"(
  ALTER ROLE baton_reverse BYPASSRLS;
  GRANT SELECT ON TABLE {} TO baton_reverse;
  DO $$ BEGIN EXECUTE (
    SELECT format('GRANT USAGE ON SCHEMA %s TO baton_reverse', string_agg(DISTINCT relnamespace::regnamespace::text, ', '))
    FROM pg_class, aclexplode(nullif(relacl::text, '{{}}')::aclitem[]) WHERE grantee = 'baton_reverse'::regrole);
  END $$)";

constexpr const char* kDropRole = R"(
  DO $$ BEGIN IF to_regrole('baton_reverse') NOTNULL THEN DROP OWNED BY baton_reverse; DROP ROLE baton_reverse; END IF;
  END $$)";

/// Returns the event triggers that this session's statements would fire in the source after the cutover.
constexpr const char* kFiringTriggersQuery = R"(
  SELECT string_agg(quote_ident(evtname), ', ') FROM pg_event_trigger
  WHERE evtevent IN ('ddl_command_start', 'ddl_command_end', 'sql_drop')
    AND current_setting('event_triggers', true) IS DISTINCT FROM 'off'
    AND evtenabled::text IN ('A', CASE current_setting('session_replication_role') WHEN 'replica' THEN 'R' ELSE 'O' END)
    AND (evttags IS NULL OR evttags && '{ALTER SUBSCRIPTION, DROP SUBSCRIPTION, CREATE PUBLICATION, DROP PUBLICATION,
                                          REFRESH MATERIALIZED VIEW}'))";

}  // namespace

ReverseStream::ReverseStream(const ImportStream& import_stream)
    : import_stream_(import_stream),
      stream_{SourceDatabase(import_stream.tenant_url), import_stream_.source_database.get_url(),
              import_stream.get_reverse_slot_name()} {}

StatusOr<bool> ReverseStream::is_prepared() const {
  ASSIGN_OR_RETURN(const std::string name,
                   run_query(stream_.source_database, "SELECT pubname FROM pg_publication WHERE pubname = $1",
                             {stream_.slot_name}));
  return !name.empty();
}

Status ReverseStream::prepare(const std::string& connection_options) const {
  ASSIGN_OR_RETURN(const Session source, import_stream_.source_database.open_session());
  RETURN_IF_ERROR(disable_event_triggers(source.get()));
  ASSIGN_OR_RETURN(const std::string trigger_names, run_query(source.get(), kFiringTriggersQuery));
  if (!trigger_names.empty()) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "these event triggers could write rows that only the source has, and the role of --from cannot "
        "suspend them: {}. Disable them in both databases, or use a superuser",
        trigger_names);
  }
  ASSIGN_OR_RETURN(const std::string worker_url,
                   remove_client_options(import_stream_.source_database.get_url()));
  RETURN_IF_ERROR(check_parser_settings(worker_url));
  // FOR ALL TABLES would refuse an UPDATE of each table that the tenant later gets without a key.
  ASSIGN_OR_RETURN(const std::string table_clause,
                   make_table_clause(stream_.source_database, kIsNoExtensionMember));
  ASSIGN_OR_RETURN(ConnectionParameters parameters, parse_connection_url(stream_.source_database.get_url()));
  parameters.erase("options");
  parameters["user"] = "baton_reverse";
  parameters["password"] = encode_hex(generate_random_bytes(16));
  ASSIGN_OR_RETURN(const Session tenant, stream_.source_database.open_session());
  RETURN_IF_ERROR(
      run_statement(tenant.get(), fmt::format(kCreateStatements, stream_.slot_name, table_clause)).status());
  RETURN_IF_ERROR(
      run_secret_statement(tenant.get(), "ALTER ROLE baton_reverse PASSWORD %L", parameters["password"]));
  RETURN_IF_ERROR(check_money_format(worker_url, format_connection_string(parameters)));
  RETURN_IF_ERROR(import_stream_.copy_comment_to_reverse_publication());
  return add_context(
      run_secret_statement(source.get(),
                           fmt::format("CREATE SUBSCRIPTION {0} CONNECTION %L PUBLICATION {0} WITH "
                                       "(create_slot = false, copy_data = false, enabled = false)",
                                       stream_.slot_name),
                           format_connection_string(parameters) + connection_options),
      "the source cannot subscribe to the tenant");
}

Status ReverseStream::allow_table_copies() const {
  ASSIGN_OR_RETURN(const std::string pending_tables, stream_.list_unsubscribed_tables(kIsTableReady));
  if (pending_tables.empty()) return OkStatus();
  return run_without_triggers(stream_.source_database, fmt::format(kAllowTableCopies, pending_tables));
}

Status ReverseStream::wait_for_table_copies(TimePoint deadline) const {
  ASSIGN_OR_RETURN(const std::string missing_tables, stream_.list_unsubscribed_tables("true"));
  if (!missing_tables.empty()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the source does not follow {}: run ALTER SUBSCRIPTION {} REFRESH PUBLICATION in it",
                      missing_tables, stream_.slot_name);
  }
  for (;; std::this_thread::sleep_for(100ms)) {
    ASSIGN_OR_RETURN(const std::string tables, stream_.list_unsubscribed_tables(kIsTableReady));
    if (tables.empty()) return OkStatus();
    if (Clock::now() >= deadline) {
      return make_error(
          StatusCode::kDeadlineExceeded,
          "the source has not copied the rows of {} yet: its log has the subscription's errors, "
          "and these tables must be empty in it",
          tables);
    }
  }
}

Status ReverseStream::create_slot() const {
  return run_query(stream_.source_database, "SELECT pg_create_logical_replication_slot($1, 'pgoutput')",
                   {stream_.slot_name})
      .status();
}

Status ReverseStream::enable_subscription() const {
  return run_without_triggers(import_stream_.source_database,
                              fmt::format("ALTER SUBSCRIPTION {} ENABLE", stream_.slot_name));
}

Status ReverseStream::drop_objects() const {
  RETURN_IF_ERROR(run_without_triggers(import_stream_.source_database,
                                       make_drop_subscription_statement(stream_.slot_name)));
  // The publication goes last, because is_prepared looks for it.
  RETURN_IF_ERROR(run_without_triggers(stream_.source_database, kDropRole));
  return stream_.drop_slot();
}

StatusOr<ChangeMonitor> ChangeMonitor::create(const ImportStream& stream, Duration timeout) {
  ChangeMonitor monitor;
  monitor.slot_name_ = "baton_changes_" + encode_hex(generate_random_bytes(6));
  monitor.publication_name_ = stream.slot_name;
  ASSIGN_OR_RETURN(monitor.session_, stream.source_database.open_session());
  RETURN_IF_ERROR(
      run_statement(monitor.session_.get(),
                    fmt::format("SET lock_timeout = {}; {}", to_milliseconds(timeout), kNoTimeoutsQuery))
          .status());
  RETURN_IF_ERROR(add_context(
      run_statement(monitor.session_.get(), "SELECT pg_create_logical_replication_slot($1, 'pgoutput', true)",
                    {monitor.slot_name_})
          .status(),
      "cannot create a temporary slot in the tenant"));
  return monitor;
}

Status ChangeMonitor::check_no_changes() const {
  // A slot reads only flushed WAL, and this commit flushes the asynchronous ones.
  RETURN_IF_ERROR(run_statement(session_.get(),
                                "SELECT pg_logical_emit_message(true, 'baton', ''::text); "
                                "SET LOCAL synchronous_commit = on")
                      .status());
  ASSIGN_OR_RETURN(const std::string lsn, run_query(session_.get(), R"(
    SELECT max(lsn) FROM pg_logical_slot_peek_binary_changes($1, NULL, 1, 'proto_version', '1', 'publication_names', $2))",
                                                    {slot_name_, publication_name_}));
  if (lsn.empty()) return OkStatus();
  return make_error(StatusCode::kFailedPrecondition,
                    "the tenant still commits changes, such as at LSN {}: stop the superuser session or "
                    "background worker that writes to it",
                    lsn);
}

}  // namespace baton::importer
