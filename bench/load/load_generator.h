#pragma once

#include <libpq-fe.h>
#include <poll.h>

#include <atomic>
#include <memory>
#include <random>
#include <string>
#include <vector>

#include "common/units.h"

namespace baton::bench {

using Connection = std::unique_ptr<PGconn, void (*)(PGconn*)>;

/// Blocks, and tries each host of `url` for a limited time. The caller checks PQstatus.
Connection open_connection(const std::string& url);

struct Transaction {
  /// Counts the generator's transactions from 0.
  uint64_t number = 0;
  TimePoint scheduled_time;
  size_t statement_index = 0;
  std::vector<std::string> parameters;
};

/// Chooses the transactions, each of which is one prepared statement, and receives their outcomes.
class Workload {
 public:
  virtual ~Workload() = default;
  [[nodiscard]] virtual std::vector<std::string> list_statements() const = 0;
  /// Sets `statement_index` and `parameters`.
  virtual void draw_transaction(Transaction& transaction) = 0;
  virtual void handle_success(const Transaction& transaction, int row_count) = 0;
  /// `transaction` is null if none was in flight. `sqlstate` is empty for a lost connection.
  virtual void handle_error(const Transaction* transaction, std::string_view sqlstate,
                            std::string_view message) = 0;
};

/// Runs a workload on one thread. Unlike pgbench, it reconnects after each error.
class LoadGenerator {
 public:
  /// `rate` is the mean of Poisson arrivals per second, which queue up while no connection is idle. 0 runs a
  /// closed loop.
  LoadGenerator(Workload& workload, std::string url, size_t connection_count, double rate);

  /// Makes `connection`, which may be null, the first one.
  void adopt_connection(Connection connection);
  /// Returns the first connection if it is idle, otherwise null.
  Connection release_connection();

  /// Runs until `end_time`, which another thread may lower, and then until no transaction is in flight.
  /// Returns the scheduled time of the first transaction that did not start.
  TimePoint run_transactions(TimePoint start_time, const std::atomic<TimePoint>& end_time);

 private:
  enum class State { kClosed, kConnecting, kPreparing, kIdle, kExecuting };
  struct Client {
    State state = State::kClosed;
    Connection connection{nullptr, PQfinish};
    short events = POLLIN;
    TimePoint retry_time;
    size_t prepared_count = 0;
    Transaction transaction;
    int row_count = 0;
  };

  void start_connection(Client& client);
  void fail_connection(Client& client, const PGresult* result = nullptr);
  void prepare_next_statement(Client& client);
  void schedule_next_transaction();
  void start_transaction(Client& client);
  void handle_event(Client& client);
  void receive_results(Client& client);

  Workload& workload_;
  const std::vector<std::string> statements_;
  const std::string url_;
  const double rate_;
  std::vector<Client> clients_;
  std::mt19937_64 random_{std::random_device()()};
  TimePoint next_time_;
  uint64_t transaction_count_ = 0;
};

}  // namespace baton::bench
