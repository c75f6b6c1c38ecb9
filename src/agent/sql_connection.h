#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/status.h"
#include "protocol/compute_control.pb.h"
#include "runtime/async.h"

struct pg_conn;

namespace baton::agent {

/// A connection as kAgentRole to a local compute, driven by the caller's event loop. One operation runs
/// at a time. Operations have no timeout: the stall handler decides how long to wait.
///
/// A tenant's superuser can make any query return anything. Values are the stored bytes, in any encoding.
/// An error that the server reported carries its SQLSTATE for get_sql_state.
class SqlConnection {
 public:
  /// Values in text format; NULL is the empty string.
  using Rows = std::vector<std::vector<std::string>>;
  /// Called after each kStallInterval without a response, with the number of such intervals in a row.
  /// An error closes the connection and fails the operation.
  using StallHandler = std::function<Status(int interval_count)>;

  static constexpr Duration kStallInterval = 250ms;
  /// A longer reply closes the connection.
  static constexpr size_t kMaxReplyBytes = 16 * kMiB;

  struct Target {
    /// If empty, the connection is a control session (compute/control/control_session.h).
    std::string database;
    std::string host;
    uint16_t port = 0;
    std::string proxy_token;
    /// The root that verifies the compute's certificate.
    std::string authority_file;
    std::string password;
  };

  SqlConnection(const Executor& executor, Target target, StallHandler handle_stall);
  SqlConnection(const SqlConnection&) = delete;
  ~SqlConnection() { close(); }

  /// Replaces the current connection, if any.
  Task<Status> connect();
  void close();

  /// Without parameters `sql` may hold several statements; they form one transaction, and the rows are
  /// those of the last one.
  Task<StatusOr<Rows>> execute(std::string sql, std::vector<std::string> parameters = {});
  /// Like execute, but fails unless each row has `column_count` values.
  Task<StatusOr<Rows>> fetch_rows(std::string sql, size_t column_count,
                                  std::vector<std::string> parameters = {});
  /// Returns the only value of the first row, which must be an unsigned integer, or nothing without a row.
  Task<StatusOr<std::optional<uint64_t>>> fetch_number(std::string sql);

  Task<StatusOr<proto::ControlStatus>> run_control_command(proto::ControlCommand command);

  /// Waits for `duration`; returns an error as soon as the server closes the connection.
  Task<Status> wait_while_open(Duration duration);

  [[nodiscard]] bool is_open() const { return connection_ != nullptr; }
  /// 0 until the connection is established.
  [[nodiscard]] pid_t get_backend_pid() const;
  /// Whether a backend reported that the postmaster is shutting down because another process crashed.
  [[nodiscard]] bool has_seen_server_crash() const { return has_seen_server_crash_; }

  /// These require is_open.
  [[nodiscard]] std::string quote_literal(const std::string& text) const;
  [[nodiscard]] StatusOr<std::string> make_scram_verifier(const std::string& password) const;

 private:
  using Wait = asio::posix::descriptor_base::wait_type;

  Task<bool> wait_for_socket(Wait wait, Duration timeout);
  Task<Status> wait_for_server(Wait wait);
  Status receive_input();
  Status close_with_error();

  Target target_;
  StallHandler handle_stall_;
  pg_conn* connection_ = nullptr;
  /// Refers to libpq's socket during a wait and never closes it.
  std::shared_ptr<asio::posix::stream_descriptor> socket_;
  /// Since the last statement was sent.
  size_t received_bytes_ = 0;
  bool has_seen_server_crash_ = false;
};

/// Returns the SQLSTATE of an error of SqlConnection, or an empty string.
std::string get_sql_state(const Status& error);

/// Returns `text` without the bytes that are not valid UTF-8, as protobuf's strings require.
std::string remove_invalid_utf8(const std::string& text);

}  // namespace baton::agent
