// The parcel workload from clients that reconnect, which pgbench's do not.
//
//   parcel_load URL WORKLOAD_DIRECTORY PARCEL_COUNT RATE CLIENT_COUNT [READ_WEIGHT]
//
// Transactions are scheduled at RATE per second whatever happens, and those that could not start in time
// queue up. At the end of standard input it prints one line per write: the scheduled time and the time of
// the acknowledgement in seconds of CLOCK_MONOTONIC, the latter 0 if the outcome is unknown.
//
// Run several processes for more load. Threads would contend for a lock in OpenSSL during SCRAM, which
// made 128 connections take 0.7 s.

#include <absl/strings/str_replace.h>
#include <libpq-fe.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <cmath>
#include <deque>
#include <fstream>
#include <random>

#include "common/crypto.h"
#include "common/status.h"
#include "common/units.h"

namespace baton {
namespace {

constexpr int64_t kHotGroupSize = 16;
constexpr Duration kReconnectDelay = 10ms;
constexpr std::array<const char*, 2> kStatementNames = {"read", "write"};

struct Workload {
  std::string url;
  /// Indexed like kStatementNames.
  std::array<std::string, 2> statements;
  int64_t parcel_count = 0;
  double rate = 0;
  size_t client_count = 0;
  /// Reads per write.
  int64_t read_weight = 0;
};

struct Write {
  TimePoint scheduled_time;
  TimePoint acknowledged_time;
};

/// Returns the SQL of a pgbench script, with numbered parameters.
std::string read_statement(const std::string& path) {
  std::ifstream file(path);
  BATON_CHECK(file.is_open(), "cannot open {}", path);
  std::string sql;
  for (std::string line; std::getline(file, line);) {
    if (!line.starts_with('\\')) sql += line + "\n";
  }
  return absl::StrReplaceAll(sql, {{":parcel_id", "$1"},
                                   {":courier_id", "$2"},
                                   {":depot_id", "$3"},
                                   {":payload_id", "$4"},
                                   {"\\gset", ""}});
}

/// Yields 0 to `count` - 1, with the exponent of the workload's scripts.
std::discrete_distribution<int64_t> make_zipf_distribution(size_t count) {
  return {count, 0.5, 0.5 + static_cast<double>(count), [](double rank) { return std::pow(rank, -1.001); }};
}

class LoadGenerator {
 public:
  explicit LoadGenerator(const Workload& workload)
      : workload_(workload),
        clients_(workload.client_count),
        hot_groups_(make_zipf_distribution(workload.parcel_count / kHotGroupSize)) {}

  /// Returns once standard input is readable and the transactions in flight have ended.
  void run() {
    next_time_ = Clock::now();
    std::vector<pollfd> descriptors(clients_.size() + 1, {STDIN_FILENO, POLLIN, 0});
    bool is_stopping = false;
    while (!is_stopping || std::ranges::count(clients_, State::kExecuting, &Client::state) != 0) {
      const TimePoint now = Clock::now();
      TimePoint deadline = now + kReconnectDelay;
      for (size_t index = 0; index < clients_.size(); ++index) {
        Client& client = clients_[index];
        if (client.state == State::kClosed && now >= client.retry_time) start_connection(client);
        if (!is_stopping && client.state == State::kIdle && next_time_ <= now) start_transaction(client);
        if (!is_stopping && client.state == State::kIdle) deadline = std::min(deadline, next_time_);
        descriptors[index] = {PQsocket(client.connection), client.events, 0};
      }
      const timespec timeout = {0, std::max<long>(0, (deadline - Clock::now()).count())};
      ppoll(descriptors.data(), is_stopping ? clients_.size() : descriptors.size(), &timeout, nullptr);
      is_stopping = descriptors.back().revents != 0;
      for (size_t index = 0; index < clients_.size(); ++index) {
        if (descriptors[index].revents != 0) handle_event(clients_[index]);
      }
    }
  }

  [[nodiscard]] const std::deque<Write>& get_writes() const { return writes_; }

 private:
  enum class State { kClosed, kConnecting, kPreparing, kIdle, kExecuting };
  struct Client {
    State state = State::kClosed;
    PGconn* connection = nullptr;
    short events = POLLIN;
    TimePoint retry_time;
    size_t prepared_count = 0;
    Write* write = nullptr;
  };

  int64_t draw_integer(int64_t minimum, int64_t maximum) {
    return std::uniform_int_distribution(minimum, maximum)(random_);
  }

  /// The distribution of the workload's scripts.
  int64_t draw_parcel_id(bool is_write) {
    const bool is_hot = draw_integer(1, is_write ? 5 : 2) == 1;
    const int64_t rank = is_hot
                             ? kHotGroupSize * (hot_groups_(random_) + 1) - draw_integer(0, kHotGroupSize - 1)
                             : draw_integer(1, workload_.parcel_count);
    return 1 + rank * 2654435761 % workload_.parcel_count;
  }

  void start_connection(Client& client) {
    client = {
        .state = State::kConnecting, .connection = PQconnectStart(workload_.url.c_str()), .events = POLLOUT};
    PQsetNoticeProcessor(client.connection, [](void*, const char*) {}, nullptr);
    if (PQstatus(client.connection) == CONNECTION_BAD) close_connection(client, kReconnectDelay);
  }

  static void close_connection(Client& client, Duration retry_delay) {
    PQfinish(client.connection);
    client = {.retry_time = Clock::now() + retry_delay};
  }

  void prepare_next_statement(Client& client) {
    const size_t index = client.prepared_count++;
    client.events = POLLIN;
    client.state = index < kStatementNames.size() ? State::kPreparing : State::kIdle;
    if (client.state == State::kPreparing &&
        PQsendPrepare(client.connection, kStatementNames[index], workload_.statements[index].c_str(), 0,
                      nullptr) == 0) {
      close_connection(client, 0s);
    }
  }

  void start_transaction(Client& client) {
    const bool is_write = draw_integer(0, workload_.read_weight) == 0;
    const std::array values = {std::to_string(draw_parcel_id(is_write)),
                               std::to_string(draw_integer(1, 1000)), std::to_string(draw_integer(1, 400)),
                               std::to_string(draw_integer(1, 4096))};
    const std::array pointers = {values[0].c_str(), values[1].c_str(), values[2].c_str(), values[3].c_str()};
    client.state = State::kExecuting;
    client.write = is_write ? &writes_.emplace_back(Write{.scheduled_time = next_time_}) : nullptr;
    next_time_ += std::chrono::duration_cast<Duration>(
        std::chrono::duration<double>(std::exponential_distribution(workload_.rate)(random_)));
    if (PQsendQueryPrepared(client.connection, kStatementNames[is_write], is_write ? 4 : 1, pointers.data(),
                            nullptr, nullptr, 0) == 0) {
      close_connection(client, 0s);
    }
  }

  void handle_event(Client& client) {
    if (client.state == State::kConnecting) {
      const PostgresPollingStatusType status = PQconnectPoll(client.connection);
      client.events = status == PGRES_POLLING_WRITING ? POLLOUT : POLLIN;
      if (status == PGRES_POLLING_OK) prepare_next_statement(client);
      if (status == PGRES_POLLING_FAILED) close_connection(client, kReconnectDelay);
    } else if (PQconsumeInput(client.connection) == 0 || !receive_results(client)) {
      close_connection(client, 0s);
    }
  }

  /// Returns false after an error. Only the loss of the connection or of the primary is acceptable.
  bool receive_results(Client& client) {
    while (client.state != State::kIdle && client.state != State::kClosed &&
           PQisBusy(client.connection) == 0) {
      const std::unique_ptr<PGresult, decltype(&PQclear)> result(PQgetResult(client.connection), PQclear);
      if (!result) {
        client.state == State::kPreparing ? prepare_next_statement(client)
                                          : void(client.state = State::kIdle);
      } else if (PQresultStatus(result.get()) == PGRES_FATAL_ERROR) {
        const char* field = PQresultErrorField(result.get(), PG_DIAG_SQLSTATE);
        const std::string_view sql_state = field == nullptr ? "08" : field;
        BATON_CHECK(sql_state.starts_with("08") || sql_state.starts_with("57P") || sql_state == "40001", "{}",
                    PQresultErrorMessage(result.get()));
        return false;
      } else if (client.write != nullptr) {
        client.write->acknowledged_time = Clock::now();
      } else {
        BATON_CHECK(client.state == State::kPreparing || PQntuples(result.get()) == 1, "a parcel is missing");
      }
    }
    return true;
  }

  const Workload& workload_;
  std::vector<Client> clients_;
  std::mt19937_64 random_{generate_random_id()};
  std::discrete_distribution<int64_t> hot_groups_;
  TimePoint next_time_;
  std::deque<Write> writes_;
};

}  // namespace
}  // namespace baton

int main(int argument_count, char** arguments) {
  using namespace baton;
  BATON_CHECK(argument_count == 6 || argument_count == 7,
              "usage: parcel_load URL WORKLOAD_DIRECTORY PARCEL_COUNT RATE CLIENT_COUNT [READ_WEIGHT]");
  const std::string directory = arguments[2];
  const Workload workload{.url = arguments[1],
                          .statements = {read_statement(directory + "/track_parcel.sql"),
                                         read_statement(directory + "/scan_parcel.sql")},
                          .parcel_count = std::stol(arguments[3]),
                          .rate = std::stod(arguments[4]),
                          .client_count = std::stoul(arguments[5]),
                          .read_weight = argument_count == 7 ? std::stol(arguments[6]) : 4};
  LoadGenerator load(workload);
  load.run();
  for (const Write& write : load.get_writes()) {
    fmt::print("{:.6f} {:.6f}\n", to_seconds(write.scheduled_time.time_since_epoch()),
               to_seconds(write.acknowledged_time.time_since_epoch()));
  }
}
