#include "sql_client/session.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <poll.h>

#include <array>

#include "common/units.h"
#include "sql_client/interruption.h"

namespace baton {
namespace {

constexpr int kInterruptionCheckIntervalMs = 100;
constexpr Duration kCancelTimeout = 5s;
constexpr const char* kSessionSettings =
    "SET search_path = pg_catalog; SET default_transaction_read_only = off; "
    "SET default_transaction_isolation = 'read committed'";
/// Results are passed on to databases with other encodings. This needs its own transaction, because a
/// replica refuses a snapshot in one that began as SERIALIZABLE.
constexpr const char* kEncodingQuery =
    "SELECT set_config('client_encoding', 'UTF8', false) "
    "WHERE getdatabaseencoding() NOT IN ('SQL_ASCII', 'MULE_INTERNAL')";

/// Returns whether PQgetResult would not block. After an interruption it waits for the statement's end too,
/// so that the caller's cleanup comes after it, but only for kCancelTimeout.
bool wait_for_result(PGconn* connection) {
  TimePoint deadline = TimePoint::max();
  while (PQisBusy(connection) == 1) {
    if (Clock::now() >= deadline) return false;
    if (!check_interruption().ok()) {
      deadline = std::min(deadline, Clock::now() + kCancelTimeout);
      const std::unique_ptr<PGcancelConn, decltype(&PQcancelFinish)> request(PQcancelCreate(connection),
                                                                             PQcancelFinish);
      PQcancelBlocking(request.get());
    }
    pollfd descriptor{.fd = PQsocket(connection), .events = POLLIN};
    poll(&descriptor, 1, kInterruptionCheckIntervalMs);
    if (PQconsumeInput(connection) == 0) break;
  }
  return true;
}

}  // namespace

StatusOr<ConnectionParameters> parse_connection_url(const std::string& url) {
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> options(
      PQconninfoParse(url.c_str(), nullptr), PQconninfoFree);
  if (options == nullptr) return absl::InvalidArgumentError("this is not a PostgreSQL connection URL");
  ConnectionParameters parameters;
  for (const PQconninfoOption* option = options.get(); option->keyword != nullptr; ++option) {
    if (option->val != nullptr) parameters[option->keyword] = option->val;
  }
  return parameters;
}

std::string format_connection_string(const ConnectionParameters& parameters) {
  std::string text;
  for (const auto& [keyword, value] : parameters)
    text += fmt::format("{}='{}' ", keyword, absl::StrReplaceAll(value, {{"\\", "\\\\"}, {"'", "\\'"}}));
  return text;
}

StatusOr<QueryResult> run_statement(PGconn* connection, const std::string& statement,
                                    const std::vector<std::string>& parameters) {
  RETURN_IF_ERROR(check_interruption());
  std::vector<const char*> values;
  values.reserve(parameters.size());
  for (const std::string& parameter : parameters) values.push_back(parameter.c_str());
  QueryResult result(nullptr, PQclear);
  // A replication connection has no extended protocol.
  if (PQstatus(connection) == CONNECTION_OK &&
      (values.empty() ? PQsendQuery(connection, statement.c_str())
                      : PQsendQueryParams(connection, statement.c_str(), static_cast<int>(values.size()),
                                          nullptr, values.data(), nullptr, nullptr, 0)) == 1) {
    while (wait_for_result(connection)) {
      PGresult* next_result = PQgetResult(connection);
      if (next_result == nullptr) break;
      result.reset(next_result);
    }
  }
  RETURN_IF_ERROR(check_interruption());
  if (const char* message = PQresultErrorField(result.get(), PG_DIAG_MESSAGE_PRIMARY))
    return absl::InvalidArgumentError(message);
  if (PQstatus(connection) == CONNECTION_OK && result) return result;
  return absl::UnavailableError(absl::StripAsciiWhitespace(PQerrorMessage(connection)));
}

StatusOr<Session> open_session(const std::string& url, const char* application_name) {
  const std::array<const char*, 4> keywords = {"connect_timeout", "fallback_application_name", "dbname",
                                               nullptr};
  const std::array<const char*, 4> values = {"15", application_name, url.c_str(), nullptr};
  Session session(PQconnectdbParams(keywords.data(), values.data(), 1), PQfinish);
  RETURN_IF_ERROR(initialize_session(session.get()));
  return session;
}

Status initialize_session(PGconn* connection) {
  RETURN_IF_ERROR(run_statement(connection, kSessionSettings).status());
  return run_statement(connection, kEncodingQuery).status();
}

StatusOr<std::string> run_query(PGconn* connection, const std::string& statement,
                                const std::vector<std::string>& parameters) {
  ASSIGN_OR_RETURN(const QueryResult result, run_statement(connection, statement, parameters));
  return PQntuples(result.get()) > 0 ? PQgetvalue(result.get(), 0, 0) : "";
}

StatusOr<std::string> run_query(const std::string& url, const std::string& statement,
                                const std::vector<std::string>& parameters) {
  ASSIGN_OR_RETURN(const Session session, open_session(url));
  return run_query(session.get(), statement, parameters);
}

}  // namespace baton
