#include "importer/secrets.h"

#include <fmt/ranges.h>

namespace baton::importer {
namespace {

/// The context of a warning and pgaudit's record have the text of a nested statement.
constexpr std::string_view kStopRecording = R"(
  BEGIN;
  DO $$ DECLARE setting text; BEGIN
    FOREACH setting IN ARRAY ARRAY['{}', 'log_min_messages=panic', 'client_min_messages=error', 'pgaudit.log=none'] LOOP
      BEGIN
        PERFORM set_config(split_part(setting, '=', 1), split_part(setting, '=', 2), true);
      EXCEPTION WHEN insufficient_privilege OR undefined_object THEN END;
    END LOOP;
  END $$)";

/// Returns the settings that record a nested statement, or the parameters of a short one.
constexpr const char* kRecordingSettingsQuery = R"(
  SELECT string_agg(name || '=' || setting, ', ') FROM pg_settings,
    LATERAL (SELECT current_setting('log_parameter_max_length', true) IS DISTINCT FROM '0') AS flags(logs_parameters)
  WHERE CASE name
    WHEN 'pg_stat_statements.track' THEN setting = 'all' AND current_setting('pg_stat_statements.track_utility', true)::bool
    WHEN 'pgaudit.log' THEN setting ~* '(^|[ ,])(all|ddl)'
    WHEN 'log_statement' THEN logs_parameters AND setting = 'all'
    WHEN 'log_min_duration_statement' THEN logs_parameters AND setting = '0'
    WHEN 'log_min_duration_sample' THEN logs_parameters AND setting = '0'
    WHEN 'log_transaction_sample_rate' THEN logs_parameters AND setting <> '0' END)";

/// The context of the original error has the statement's text.
constexpr const char* kExecuteStatement = R"(
  DO $$ BEGIN EXECUTE current_setting('baton_import.statement');
  EXCEPTION WHEN OTHERS OR query_canceled THEN RAISE '%', SQLERRM; END $$;
  COMMIT)";

}  // namespace

Status run_secret_statement(PGconn* session, const std::string& pattern, const std::string& secret) {
  RETURN_IF_ERROR(
      run_statement(session, fmt::format(kStopRecording, fmt::join(kUnrecordedSettings, "', '"))).status());
  ASSIGN_OR_RETURN(const std::string settings, run_query(session, kRecordingSettingsQuery));
  if (!settings.empty()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the server would record a password because of {}: change that for the role of --from",
                      settings);
  }
  RETURN_IF_ERROR(
      run_statement(session, "SELECT FROM set_config('baton_import.statement', format($1, $2::text), true)",
                    {pattern, secret})
          .status());
  return run_statement(session, kExecuteStatement).status();
}

}  // namespace baton::importer
