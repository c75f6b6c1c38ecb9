#include "load/load_generator.h"

#include <algorithm>
#include <array>

namespace baton::bench {
namespace {

constexpr Duration kReconnectDelay = 10ms;
/// Bounds the time until a lowered end time is noticed.
constexpr Duration kMaxSleepTime = 900ms;

}  // namespace

Connection open_connection(const std::string& url) {
  const std::array<const char*, 3> keywords = {"connect_timeout", "dbname", nullptr};
  const std::array<const char*, 3> values = {"15", url.c_str(), nullptr};
  return {PQconnectdbParams(keywords.data(), values.data(), 1), PQfinish};
}

LoadGenerator::LoadGenerator(Workload& workload, std::string url, size_t connection_count, double rate)
    : workload_(workload),
      statements_(workload.list_statements()),
      url_(std::move(url)),
      rate_(rate),
      clients_(connection_count) {}

void LoadGenerator::adopt_connection(Connection connection) {
  if (connection == nullptr) return;
  clients_[0].connection = std::move(connection);
  prepare_next_statement(clients_[0]);
}

Connection LoadGenerator::release_connection() {
  if (clients_[0].state != State::kIdle) clients_[0] = {};
  return std::exchange(clients_[0], {}).connection;
}

TimePoint LoadGenerator::run_transactions(TimePoint start_time, const std::atomic<TimePoint>& end_time) {
  next_time_ = start_time;
  schedule_next_transaction();
  std::vector<pollfd> descriptors(clients_.size());
  while (true) {
    const TimePoint now = Clock::now();
    const bool is_stopping = std::max(now, next_time_) >= end_time.load();
    if (is_stopping && std::ranges::count(clients_, State::kExecuting, &Client::state) == 0)
      return next_time_;
    TimePoint deadline = now + kMaxSleepTime;
    for (size_t index = 0; index < clients_.size(); ++index) {
      Client& client = clients_[index];
      if (!is_stopping) {
        if (client.state == State::kClosed && now >= client.retry_time) start_connection(client);
        if (client.state == State::kIdle && now >= next_time_) start_transaction(client);
        if (client.state == State::kClosed) deadline = std::min(deadline, client.retry_time);
        if (client.state == State::kIdle) deadline = std::min(deadline, next_time_);
      }
      descriptors[index] = {PQsocket(client.connection.get()), client.events, 0};
    }
    const timespec timeout = {0, std::max<long>(0, (deadline - Clock::now()) / 1ns)};
    ppoll(descriptors.data(), descriptors.size(), &timeout, nullptr);
    for (size_t index = 0; index < clients_.size(); ++index) {
      if (descriptors[index].revents != 0) handle_event(clients_[index]);
    }
  }
}

void LoadGenerator::start_connection(Client& client) {
  // Only a blocking call moves on from a host that does not answer, but it would delay other connections.
  client = {.state = State::kConnecting,
            .connection = clients_.size() == 1 ? open_connection(url_)
                                               : Connection(PQconnectStart(url_.c_str()), PQfinish),
            .events = POLLOUT};
  PQsetNoticeProcessor(client.connection.get(), [](void*, const char*) {}, nullptr);
  if (PQstatus(client.connection.get()) == CONNECTION_BAD)
    client = {.retry_time = Clock::now() + kReconnectDelay};
}

void LoadGenerator::fail_connection(Client& client, const PGresult* result) {
  const char* sqlstate = PQresultErrorField(result, PG_DIAG_SQLSTATE);
  workload_.handle_error(client.state == State::kExecuting ? &client.transaction : nullptr,
                         sqlstate != nullptr ? sqlstate : "", PQerrorMessage(client.connection.get()));
  client = {};
}

void LoadGenerator::prepare_next_statement(Client& client) {
  const size_t index = client.prepared_count++;
  client.events = POLLIN;
  client.state = index < statements_.size() ? State::kPreparing : State::kIdle;
  if (client.state == State::kPreparing &&
      PQsendPrepare(client.connection.get(), std::to_string(index).c_str(), statements_[index].c_str(), 0,
                    nullptr) == 0) {
    fail_connection(client);
  }
}

void LoadGenerator::schedule_next_transaction() {
  if (rate_ == 0) return;
  next_time_ += std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(std::exponential_distribution(rate_)(random_)));
}

void LoadGenerator::start_transaction(Client& client) {
  client.state = State::kExecuting;
  client.transaction = {.number = transaction_count_++, .scheduled_time = next_time_};
  schedule_next_transaction();
  workload_.draw_transaction(client.transaction);
  std::vector<const char*> values(client.transaction.parameters.size());
  std::ranges::transform(client.transaction.parameters, values.begin(), &std::string::c_str);
  if (PQsendQueryPrepared(client.connection.get(), std::to_string(client.transaction.statement_index).c_str(),
                          static_cast<int>(values.size()), values.data(), nullptr, nullptr, 0) == 0) {
    fail_connection(client);
  }
}

void LoadGenerator::handle_event(Client& client) {
  if (client.state == State::kConnecting) {
    const PostgresPollingStatusType status = PQconnectPoll(client.connection.get());
    client.events = status == PGRES_POLLING_WRITING ? POLLOUT : POLLIN;
    if (status == PGRES_POLLING_OK) prepare_next_statement(client);
    if (status == PGRES_POLLING_FAILED) client = {.retry_time = Clock::now() + kReconnectDelay};
  } else if (PQconsumeInput(client.connection.get()) == 0) {
    fail_connection(client);
  } else {
    receive_results(client);
  }
}

void LoadGenerator::receive_results(Client& client) {
  while (client.state != State::kIdle && client.state != State::kClosed &&
         PQisBusy(client.connection.get()) == 0) {
    const std::unique_ptr<PGresult, decltype(&PQclear)> result(PQgetResult(client.connection.get()), PQclear);
    if (result) {
      client.row_count = PQntuples(result.get());
      if (PQresultStatus(result.get()) == PGRES_FATAL_ERROR) fail_connection(client, result.get());
    } else if (client.state == State::kPreparing) {
      prepare_next_statement(client);
    } else {
      client.state = State::kIdle;
      workload_.handle_success(client.transaction, client.row_count);
      if (rate_ == 0) next_time_ = Clock::now();
    }
  }
}

}  // namespace baton::bench
