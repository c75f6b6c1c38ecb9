#pragma once

#include <array>
#include <string>

#include "sql_client/session.h"

namespace baton::importer {

/// With these NAME=VALUE settings, neither pg_stat_statements nor the log records a session's statements.
inline constexpr std::array kUnrecordedSettings = {
    "pg_stat_statements.track=none", "log_statement=none",
    "log_min_duration_statement=-1", "log_min_duration_sample=-1",
    "log_transaction_sample_rate=0", "log_min_error_statement=panic"};

/// Runs the statement that PostgreSQL's format() makes of `pattern` and `secret`, in a transaction of its
/// own. Neither pg_stat_activity, pg_stat_statements nor the log gets `secret`. Fails before it sends
/// `secret` if the role cannot change a parameter that would record it.
Status run_secret_statement(PGconn* session, const std::string& pattern, const std::string& secret);

}  // namespace baton::importer
