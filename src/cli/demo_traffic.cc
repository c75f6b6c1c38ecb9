#include "cli/demo_traffic.h"

#include <libpq-fe.h>

#include <random>

#include "cli/tenant_access.h"

namespace baton::cli {
namespace {

constexpr int kCourierCount = 8;
constexpr int kParcelCount = 20'000;
constexpr Duration kScanInterval = 4ms;
constexpr Duration kReconnectDelay = 10ms;

bool execute_statement(PGconn* connection, const std::string& statement) {
  const std::unique_ptr<PGresult, decltype(&PQclear)> result(PQexec(connection, statement.c_str()), PQclear);
  return PQresultStatus(result.get()) == PGRES_COMMAND_OK || PQresultStatus(result.get()) == PGRES_TUPLES_OK;
}

StatusOr<size_t> count_stored_scans(const std::string& url, const std::vector<int64_t>& scan_ids) {
  ASSIGN_OR_RETURN(
      const std::string count,
      run_query(url, "SELECT count(*) FROM public.scan_event JOIN unnest($1::bigint[]) AS id USING (id)",
                {fmt::format("{{{}}}", fmt::join(scan_ids, ","))}));
  return std::stoull(count);
}

}  // namespace

Status DemoTraffic::start_couriers() {
  for (const std::string& statement : std::vector<std::string>{
           "CREATE TABLE public.parcel (id int PRIMARY KEY, scan_count int NOT NULL, address text NOT NULL)",
           "CREATE TABLE public.scan_event (id bigint PRIMARY KEY, parcel_id int NOT NULL, courier_id int "
           "NOT NULL)",
           fmt::format(
               "INSERT INTO public.parcel SELECT id, 0, md5(id::text) FROM generate_series(1, {}) AS id",
               kParcelCount)}) {
    RETURN_IF_ERROR(run_query(url_, statement).status());
  }
  acknowledgement_time_ = Clock::now();
  for (int courier_id = 1; courier_id <= kCourierCount; ++courier_id)
    couriers_.emplace_back(&DemoTraffic::run_courier, this, courier_id);
  return OkStatus();
}

StatusOr<DemoTraffic::Verdict> DemoTraffic::verify_scans() {
  stop_couriers();
  Verdict verdict{.acknowledged_count = acknowledged_ids_.size(), .unknown_count = unknown_ids_.size()};
  ASSIGN_OR_RETURN(verdict.found_count, count_stored_scans(url_, acknowledged_ids_));
  ASSIGN_OR_RETURN(verdict.committed_unknown_count, count_stored_scans(url_, unknown_ids_));
  ASSIGN_OR_RETURN(
      const std::string mismatch_count,
      run_query(
          url_,
          "SELECT count(*) FROM public.parcel LEFT JOIN (SELECT parcel_id, count(*) FROM public.scan_event "
          "GROUP BY 1) AS scans ON parcel_id = id WHERE scan_count <> coalesce(scans.count, 0)"));
  verdict.is_consistent = mismatch_count == "0";
  return verdict;
}

size_t DemoTraffic::get_acknowledged_count() {
  const std::lock_guard lock(mutex_);
  return acknowledged_ids_.size();
}

Duration DemoTraffic::get_current_gap() {
  const std::lock_guard lock(mutex_);
  return Clock::now() - acknowledgement_time_;
}

Duration DemoTraffic::take_longest_gap() {
  const std::lock_guard lock(mutex_);
  return std::max(std::exchange(longest_gap_, {}), Clock::now() - acknowledgement_time_);
}

void DemoTraffic::run_courier(int courier_id) {
  std::minstd_rand generator(std::random_device{}());
  std::uniform_int_distribution parcel_ids(1, kParcelCount);
  for (; !is_stopping_; std::this_thread::sleep_for(kReconnectDelay)) {
    const std::unique_ptr<PGconn, decltype(&PQfinish)> connection(PQconnectdb(url_.c_str()), PQfinish);
    PQsetNoticeProcessor(connection.get(), [](void*, const char*) {}, nullptr);
    while (!is_stopping_ &&
           execute_statement(connection.get(),
                             fmt::format("SELECT * FROM parcel WHERE id = {}", parcel_ids(generator)))) {
      const int64_t scan_id = next_scan_id_++;
      record_scan(
          scan_id,
          execute_statement(
              connection.get(),
              fmt::format("WITH scanned AS (UPDATE parcel SET scan_count = scan_count + 1 WHERE id = {} "
                          "RETURNING id) INSERT INTO scan_event SELECT {}, id, {} FROM scanned",
                          parcel_ids(generator), scan_id, courier_id)));
      std::this_thread::sleep_for(kScanInterval);
    }
  }
}

void DemoTraffic::record_scan(int64_t scan_id, bool is_acknowledged) {
  const std::lock_guard lock(mutex_);
  (is_acknowledged ? acknowledged_ids_ : unknown_ids_).push_back(scan_id);
  if (!is_acknowledged) return;
  const TimePoint now = Clock::now();
  longest_gap_ = std::max(longest_gap_, now - std::exchange(acknowledgement_time_, now));
}

void DemoTraffic::stop_couriers() {
  is_stopping_ = true;
  for (std::thread& courier : std::exchange(couriers_, {})) courier.join();
}

}  // namespace baton::cli
