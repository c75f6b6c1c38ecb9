#include "agent/sql_connection.h"

#include <absl/strings/ascii.h>
#include <absl/strings/cord.h>
#include <absl/strings/numbers.h>
#include <libpq-fe.h>
#include <sys/ioctl.h>

#include <array>
#include <boost/asio/as_tuple.hpp>
#include <boost/locale/encoding_utf.hpp>

#include "common/ids.h"

namespace baton::agent {
namespace {

constexpr const char* kSqlStateKey = "sqlstate";
constexpr std::string_view kCrashShutdownState = "57P02";
constexpr size_t kMaxErrorBytes = 1024;

/// Overrides every tenant setting that could disturb or subvert the session.
constexpr std::string_view kSessionOptions =
    "-c search_path=pg_catalog,pg_temp -c statement_timeout=0 -c transaction_timeout=0 -c lock_timeout=1s "
    "-c idle_session_timeout=0 -c default_transaction_read_only=off -c log_statement=none -c "
    "pgaudit.log=none "
    "-c default_transaction_isolation=read\\ committed -c log_min_duration_statement=-1 -c jit=off "
    "-c log_min_error_statement=panic -c event_triggers=off -c bytea_output=hex -c "
    "client_min_messages=warning "
    "-c pg_stat_statements.track=none -c client_encoding=SQL_ASCII -c debug_parallel_query=off -c "
    "exit_on_error=off "
    "-c default_table_access_method=heap -c default_tablespace= -c max_stack_depth=2MB "
    "-c scram_iterations=4096 -c session_replication_role=replica";

using ResultPtr = std::unique_ptr<PGresult, decltype(&PQclear)>;

/// libpq gives the SQLSTATE of a refused connection only inside its verbose message.
Status make_sql_error(const std::string& message) {
  const std::string first_line =
      remove_invalid_utf8(message.substr(0, std::min(message.find('\n'), kMaxErrorBytes)));
  Status error = absl::UnavailableError(absl::StripAsciiWhitespace(first_line));
  for (const std::string_view severity : {"ERROR:  ", "FATAL:  "}) {
    if (const size_t offset = first_line.find(severity); offset != std::string::npos) {
      error.SetPayload(kSqlStateKey,
                       absl::Cord(absl::string_view(first_line).substr(offset + severity.size(), 5)));
    }
  }
  return error;
}

Status make_size_error() {
  return make_error(StatusCode::kOutOfRange, "the compute's reply exceeds {} bytes",
                    SqlConnection::kMaxReplyBytes);
}

SqlConnection::Rows copy_rows(const PGresult* result) {
  SqlConnection::Rows rows(PQntuples(result));
  for (int row = 0; row < PQntuples(result); ++row) {
    for (int column = 0; column < PQnfields(result); ++column) {
      rows[row].emplace_back(PQgetvalue(result, row, column), PQgetlength(result, row, column));
    }
  }
  return rows;
}

std::string take_string(char* text) {
  const std::unique_ptr<char, decltype(&PQfreemem)> owner(text, PQfreemem);
  return text == nullptr ? std::string() : std::string(text);
}

void record_crash_notice(void* has_seen_server_crash, const PGresult* notice) {
  const char* sql_state = PQresultErrorField(notice, PG_DIAG_SQLSTATE);
  if (sql_state != nullptr && sql_state == kCrashShutdownState)
    *static_cast<bool*>(has_seen_server_crash) = true;
}

}  // namespace

SqlConnection::SqlConnection(const Executor& executor, Target target, StallHandler handle_stall)
    : target_(std::move(target)),
      handle_stall_(std::move(handle_stall)),
      socket_(std::make_shared<asio::posix::stream_descriptor>(executor)) {}

Task<Status> SqlConnection::connect() {
  close();
  const std::string port = std::to_string(target_.port);
  const std::string user(kAgentRole);
  std::string options = fmt::format("{} -c baton.proxy_token={}", kSessionOptions, target_.proxy_token);
  if (target_.database.empty()) options += " -c baton.control_password=" + target_.password;
  const std::array<const char*, 13> keys = {
      "host",        "port",       "user",     "dbname",           "options",
      "sslmode",     "gssencmode", "password", "application_name", "sslrootcert",
      "sslcertmode", "sslcrl",     nullptr};
  const std::array<const char*, 13> values = {
      target_.host.c_str(), port.c_str(), user.c_str(),
      target_.database.empty() ? "postgres" : target_.database.c_str(), options.c_str(), "verify-ca",
      "disable", target_.password.c_str(), "baton agent", target_.authority_file.c_str(),
      // Without these two, libpq would use the files in ~/.postgresql.
      "disable", "/dev/null", nullptr};
  connection_ = PQconnectStartParams(keys.data(), values.data(), 0);
  if (PQstatus(connection_) == CONNECTION_BAD) co_return close_with_error();
  PQsetErrorVerbosity(connection_, PQERRORS_VERBOSE);
  PQsetNoticeReceiver(connection_, record_crash_notice, &has_seen_server_crash_);
  for (auto state = PGRES_POLLING_WRITING; state != PGRES_POLLING_OK; state = PQconnectPoll(connection_)) {
    if (state == PGRES_POLLING_FAILED) co_return close_with_error();
    CO_RETURN_IF_ERROR(
        co_await wait_for_server(state == PGRES_POLLING_READING ? Wait::wait_read : Wait::wait_write));
  }
  PQsetnonblocking(connection_, 1);
  co_return OkStatus();
}

void SqlConnection::close() {
  if (socket_->is_open()) socket_->release();
  PQfinish(std::exchange(connection_, nullptr));
}

Task<StatusOr<SqlConnection::Rows>> SqlConnection::execute(std::string sql,
                                                           std::vector<std::string> parameters) {
  if (!is_open()) CO_RETURN_IF_ERROR(co_await connect());
  received_bytes_ = 0;
  std::vector<const char*> values;
  values.reserve(parameters.size());
  for (const std::string& parameter : parameters) values.push_back(parameter.c_str());
  const int is_sent = values.empty()
                          ? PQsendQuery(connection_, sql.c_str())
                          : PQsendQueryParams(connection_, sql.c_str(), static_cast<int>(values.size()),
                                              nullptr, values.data(), nullptr, nullptr, 0);
  if (is_sent == 0) co_return close_with_error();
  for (int flush_result = 0; (flush_result = PQflush(connection_)) != 0;) {
    if (flush_result < 0) co_return close_with_error();
    CO_RETURN_IF_ERROR(co_await wait_for_server(Wait::wait_write));
  }
  StatusOr<Rows> rows = Rows();
  while (true) {
    while (PQisBusy(connection_) != 0) {
      CO_RETURN_IF_ERROR(co_await wait_for_server(Wait::wait_read));
      CO_RETURN_IF_ERROR(receive_input());
    }
    const ResultPtr result(PQgetResult(connection_), PQclear);
    if (!result) co_return rows;
    if (PQresultStatus(result.get()) == PGRES_FATAL_ERROR) {
      rows = make_sql_error(PQresultErrorMessage(result.get()));
    } else if (PQresultMemorySize(result.get()) > kMaxReplyBytes) {
      rows = make_size_error();
    } else {
      rows = copy_rows(result.get());
    }
  }
}

Task<StatusOr<SqlConnection::Rows>> SqlConnection::fetch_rows(std::string sql, size_t column_count,
                                                              std::vector<std::string> parameters) {
  CO_ASSIGN_OR_RETURN(Rows rows, co_await execute(std::move(sql), std::move(parameters)));
  if (rows.empty() || rows[0].size() == column_count) co_return rows;
  co_return make_error(StatusCode::kInternal, "a query returned {} columns, expected {}", rows[0].size(),
                       column_count);
}

Task<StatusOr<std::optional<uint64_t>>> SqlConnection::fetch_number(std::string sql) {
  CO_ASSIGN_OR_RETURN(const Rows rows, co_await fetch_rows(std::move(sql), 1));
  if (rows.empty()) co_return std::nullopt;
  if (uint64_t number = 0; absl::SimpleAtoi(rows[0][0], &number)) co_return number;
  co_return make_error(StatusCode::kInternal, "a query returned {:?}, expected an unsigned integer",
                       rows[0][0].substr(0, 32));
}

Task<StatusOr<proto::ControlStatus>> SqlConnection::run_control_command(proto::ControlCommand command) {
  CO_ASSIGN_OR_RETURN(const Rows rows, co_await execute(proto::ControlCommand_Name(command)));
  proto::ControlStatus status;
  if (rows.size() == 1 && rows[0].size() == 1 && status.ParseFromString(rows[0][0])) co_return status;
  co_return make_error(StatusCode::kInternal, "the reply to {} is no ControlStatus",
                       proto::ControlCommand_Name(command));
}

Task<Status> SqlConnection::wait_while_open(Duration duration) {
  const TimePoint deadline = Clock::now() + duration;
  if (!is_open()) co_await sleep_for(duration);
  while (is_open() && co_await wait_for_socket(Wait::wait_read, deadline - Clock::now())) {
    CO_RETURN_IF_ERROR(receive_input());
    // Parses the input, which delivers notices.
    PQisBusy(connection_);
  }
  co_return OkStatus();
}

pid_t SqlConnection::get_backend_pid() const { return PQbackendPID(connection_); }

std::string SqlConnection::quote_literal(const std::string& text) const {
  return take_string(PQescapeLiteral(connection_, text.data(), text.size()));
}

StatusOr<std::string> SqlConnection::make_scram_verifier(const std::string& password) const {
  // libpq computes the verifier on this thread, with the iteration count that the server last reported.
  const char* iteration_count = PQparameterStatus(connection_, "scram_iterations");
  if (iteration_count == nullptr || iteration_count != std::string_view("4096"))
    return absl::InternalError("the agent's session does not have scram_iterations=4096");
  std::string verifier =
      take_string(PQencryptPasswordConn(connection_, password.c_str(), "", "scram-sha-256"));
  if (verifier.empty()) return make_sql_error(PQerrorMessage(connection_));
  return verifier;
}

Task<bool> SqlConnection::wait_for_socket(Wait wait, Duration timeout) {
  socket_->assign(PQsocket(connection_));
  // The handler may already be queued when the wait ends, and must then not cancel the next wait.
  const auto wait_token = std::make_shared<std::shared_ptr<asio::posix::stream_descriptor>>(socket_);
  asio::steady_timer timer(socket_->get_executor(), timeout);
  timer.async_wait([weak_token = std::weak_ptr(wait_token)](const boost::system::error_code&) {
    if (const auto token = weak_token.lock(); token && (*token)->is_open()) (*token)->cancel();
  });
  const auto [error] = co_await socket_->async_wait(wait, asio::as_tuple(asio::use_awaitable));
  socket_->release();
  co_return error != asio::error::operation_aborted;
}

Task<Status> SqlConnection::wait_for_server(Wait wait) {
  for (int interval_count = 1; !co_await wait_for_socket(wait, kStallInterval); ++interval_count) {
    if (Status status = handle_stall_(interval_count); !status.ok()) {
      close();
      co_return status;
    }
  }
  co_return OkStatus();
}

Status SqlConnection::receive_input() {
  int available_bytes = 0;
  ioctl(PQsocket(connection_), FIONREAD, &available_bytes);
  received_bytes_ += available_bytes;
  if (received_bytes_ <= kMaxReplyBytes)
    return PQconsumeInput(connection_) != 0 ? OkStatus() : close_with_error();
  close();
  return make_size_error();
}

Status SqlConnection::close_with_error() {
  Status error = make_sql_error(PQerrorMessage(connection_));
  close();
  return error;
}

std::string get_sql_state(const Status& error) {
  return std::string(error.GetPayload(kSqlStateKey).value_or(absl::Cord()));
}

std::string remove_invalid_utf8(const std::string& text) {
  return boost::locale::conv::utf_to_utf<char>(text);
}

}  // namespace baton::agent
