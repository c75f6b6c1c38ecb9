#pragma once

#include <libpq-fe.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/process.h"

namespace baton {

inline std::filesystem::path get_postgres_bin_directory() { return get_install_directory() / "postgres/bin"; }

/// libpq's parameters by keyword.
using ConnectionParameters = std::map<std::string, std::string>;
StatusOr<ConnectionParameters> parse_connection_url(const std::string& url);
/// The result ends with a space, so that further parameters can follow.
std::string format_connection_string(const ConnectionParameters& parameters);

using QueryResult = std::unique_ptr<PGresult, decltype(&PQclear)>;

/// Runs one statement, and cancels it once check_interruption fails. Its errors are those of run_query.
StatusOr<QueryResult> run_statement(PGconn* connection, const std::string& statement,
                                    const std::vector<std::string>& parameters = {});

using Session = std::shared_ptr<PGconn>;

/// The session's search path is pg_catalog, so that a superuser runs no function that another role has
/// defined.
StatusOr<Session> open_session(const std::string& url, const char* application_name = nullptr);

/// Applies the settings of open_session.
Status initialize_session(PGconn* connection);

/// Runs one statement and returns the first value of its result. A connection failure is Unavailable; an SQL
/// error is InvalidArgument.
StatusOr<std::string> run_query(PGconn* connection, const std::string& statement,
                                const std::vector<std::string>& parameters = {});
/// The same in a new session.
StatusOr<std::string> run_query(const std::string& url, const std::string& statement,
                                const std::vector<std::string>& parameters = {});

}  // namespace baton
