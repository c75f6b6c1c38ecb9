#include "client.h"

#include <fmt/ranges.h>

#include <array>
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
  const std::array<const char*, 3> keywords = {"connect_timeout", "dbname", nullptr};
  const std::array<const char*, 3> values = {"15", url_.c_str(), nullptr};
  while (connection_ == nullptr) {
    is_prepared_ = false;
    connection_.reset(PQconnectdbParams(keywords.data(), values.data(), 1));
    if (PQstatus(connection_.get()) == CONNECTION_OK) break;
    result_.last_error = absl::UnavailableError(PQerrorMessage(connection_.get()));
    connection_.reset();
    if (Clock::now() > deadline) return result_.last_error;
    std::this_thread::sleep_for(kReconnectDelay);
  }
  return OkStatus();
}

void Client::run_writes(const Schedule& schedule) {
  TimePoint scheduled_time = schedule.start;
  TimePoint outage_start = TimePoint::max();
  const auto finish_outage = [&](TimePoint now) {
    if (now >= schedule.measurement_start && now - outage_start > result_.longest_outage) {
      result_.longest_outage = now - outage_start;
      result_.longest_outage_end = now;
    }
    outage_start = TimePoint::max();
  };
  while (Clock::now() < schedule.end) {
    if (writes_per_second_ > 0) {
      scheduled_time += std::chrono::duration_cast<Duration>(
          std::chrono::duration<double>(std::exponential_distribution(writes_per_second_)(random_)));
    } else {
      scheduled_time = std::max(scheduled_time, Clock::now());
    }
    if (scheduled_time >= schedule.end) break;
    std::this_thread::sleep_until(scheduled_time);
    outage_start = std::min(outage_start, Clock::now());
    if (!connect_until(schedule.end).ok() || !write_scan().ok()) continue;
    const TimePoint now = Clock::now();
    finish_outage(now);
    if (now >= schedule.measurement_start && now < schedule.end)
      result_.latencies_ms.push_back(std::chrono::duration<float, std::milli>(now - scheduled_time).count());
  }
  if (outage_start != TimePoint::max()) finish_outage(Clock::now());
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

Status Client::write_scan() {
  if (!std::exchange(is_prepared_, true))
    RETURN_IF_ERROR(take_value(PQprepare(connection_.get(), "write", kWrite, 0, nullptr)).status());
  // Squaring skews the keys: the first 1% of the parcels get 10% of the writes.
  const double position = std::pow(std::uniform_real_distribution()(random_), 2);
  const std::string parcel_id = std::to_string(1 + static_cast<int>(position * kParcelCount));
  const std::string sequence = std::to_string(next_sequence_++);
  const std::array<const char*, 3> values = {client_id_.c_str(), sequence.c_str(), parcel_id.c_str()};
  Status status = take_value(PQexecPrepared(connection_.get(), "write", values.size(), values.data(), nullptr,
                                            nullptr, 0))
                      .status();
  if (status.ok()) {
    ++result_.acknowledged_count;
  } else {
    result_.failed_sequences.push_back(next_sequence_ - 1);
  }
  return status;
}

}  // namespace baton::bench
