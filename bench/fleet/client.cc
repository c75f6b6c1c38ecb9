#include "client.h"

#include <fmt/ranges.h>

#include <cmath>
#include <thread>

namespace baton::bench {
namespace {

constexpr int kParcelCount = 1000;
constexpr Duration kReconnectDelay = 50ms;
constexpr Duration kVerificationTimeout = 60s;

constexpr const char* kSchema = R"(
  SET client_min_messages = warning;
  DROP TABLE IF EXISTS fleet_parcel, fleet_scan;
  CREATE TABLE fleet_parcel (id int PRIMARY KEY, scan_count bigint NOT NULL, address text) WITH (fillfactor = 80);
  INSERT INTO fleet_parcel SELECT id, 0, md5(random()::text) FROM generate_series(1, {}) AS id;
  CREATE TABLE fleet_scan (client_id bigint, sequence bigint, parcel_id int, payload text,
                           PRIMARY KEY (client_id, sequence)))";
constexpr const char* kWrite = R"(
  WITH scanned AS (UPDATE fleet_parcel SET scan_count = scan_count + 1 WHERE id = $3 RETURNING id)
  INSERT INTO fleet_scan SELECT $1, $2, id, repeat(md5(random()::text), 6) FROM scanned)";
constexpr const char* kVerification = R"(
  SELECT (SELECT count(*) FROM fleet_scan WHERE client_id = {} AND sequence <> ALL ('{{{}}}'::bigint[])) || ' ' ||
         ((SELECT sum(scan_count) FROM fleet_parcel) - (SELECT count(*) FROM fleet_scan)))";

}  // namespace

Client::Client(std::string url, double writes_per_second)
    : url_(std::move(url)),
      writes_per_second_(writes_per_second),
      random_(std::random_device()()),
      client_id_(std::to_string(random_() >> 1)) {}

Status Client::create_tables() {
  return take_value(PQexec(connection_.get(), fmt::format(kSchema, kParcelCount).c_str())).status();
}

Status Client::connect_until(TimePoint deadline) {
  while (connection_ == nullptr) {
    connection_ = open_connection(url_);
    if (PQstatus(connection_.get()) == CONNECTION_OK) break;
    result_.last_error = absl::UnavailableError(PQerrorMessage(connection_.get()));
    connection_.reset();
    if (Clock::now() > deadline) return result_.last_error;
    std::this_thread::sleep_for(kReconnectDelay);
  }
  return OkStatus();
}

void Client::run_writes(const Schedule& schedule) {
  schedule_ = &schedule;
  LoadGenerator generator(*this, url_, 1, writes_per_second_);
  generator.adopt_connection(std::move(connection_));
  const TimePoint next_time = generator.run_transactions(schedule.start, schedule.end);
  if (next_time < schedule.end.load()) extend_outage(next_time);
  connection_ = generator.release_connection();
}

std::vector<std::string> Client::list_statements() const { return {kWrite}; }

void Client::draw_transaction(Transaction& transaction) {
  // Squaring skews the keys: the first 1% of the parcels get 10% of the writes.
  const double position = std::pow(std::uniform_real_distribution()(random_), 2);
  transaction.parameters = {client_id_, std::to_string(transaction.number),
                            std::to_string(1 + static_cast<int>(position * kParcelCount))};
}

void Client::handle_success(const Transaction& transaction, int /*row_count*/) {
  extend_outage(transaction.scheduled_time);
  outage_start_time_ = TimePoint::max();
  success_time_ = Clock::now();
  ++result_.acknowledged_count;
  if (success_time_ < schedule_->measurement_start || success_time_ >= schedule_->end.load()) return;
  const std::chrono::duration<float, std::milli> latency = success_time_ - transaction.scheduled_time;
  result_.writes.push_back({transaction.scheduled_time, latency.count()});
}

void Client::handle_error(const Transaction* transaction, std::string_view /*sqlstate*/,
                          std::string_view message) {
  result_.last_error = absl::UnavailableError(std::string(message));
  if (transaction == nullptr) return;
  result_.failed_sequences.push_back(transaction->number);
  extend_outage(transaction->scheduled_time);
}

void Client::extend_outage(TimePoint scheduled_time) {
  const TimePoint now = Clock::now();
  outage_start_time_ = std::min(outage_start_time_, std::max(scheduled_time, success_time_));
  if (now < schedule_->measurement_start || now - outage_start_time_ <= result_.longest_outage) return;
  result_.longest_outage = now - outage_start_time_;
  result_.longest_outage_end = now;
}

Status Client::verify_writes() {
  const TimePoint deadline = Clock::now() + kVerificationTimeout;
  const std::string query = fmt::format(kVerification, client_id_, fmt::join(result_.failed_sequences, ","));
  StatusOr<std::string> counts;
  while (!counts.ok() && Clock::now() < deadline) {
    RETURN_IF_ERROR(connect_until(deadline));
    counts = take_value(PQexec(connection_.get(), query.c_str()));
  }
  const std::string expected_counts = fmt::format("{} 0", result_.acknowledged_count);
  if (!counts.ok() || *counts == expected_counts) return counts.status();
  return make_error(StatusCode::kDataLoss, "stored writes and the tables' difference are {:?}, expected {:?}",
                    *counts, expected_counts);
}

StatusOr<std::string> Client::take_value(PGresult* result) {
  const std::unique_ptr<PGresult, decltype(&PQclear)> owner(result, PQclear);
  if (PQresultStatus(result) == PGRES_COMMAND_OK) return "";
  if (PQresultStatus(result) == PGRES_TUPLES_OK) return PQgetvalue(result, 0, 0);
  result_.last_error = absl::UnavailableError(PQerrorMessage(connection_.get()));
  connection_.reset();
  return result_.last_error;
}

}  // namespace baton::bench
