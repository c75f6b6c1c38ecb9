// The parcel workload from clients that reconnect, which pgbench's do not.
//
//   parcel_load URL WORKLOAD_DIRECTORY PARCEL_COUNT RATE CLIENT_COUNT [READ_WEIGHT]
//
// Transactions are scheduled at RATE per second whatever happens, and those that could not start in time
// queue up. At the end of standard input it prints one line per write: the scheduled time and the time of
// the acknowledgement in seconds of CLOCK_MONOTONIC, the latter 0 if the outcome is unknown. Each error or
// lost connection adds a line to standard error.
//
// Run several processes for more load. Threads would contend for a lock in OpenSSL during SCRAM, which
// made 128 connections take 0.7 s.

#include <absl/strings/str_replace.h>

#include <cmath>
#include <deque>
#include <fstream>
#include <thread>

#include "common/crypto.h"
#include "common/status.h"
#include "load/load_generator.h"

namespace baton::bench {
namespace {

constexpr int64_t kHotGroupSize = 16;
constexpr size_t kWriteIndex = 1;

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

class ParcelWorkload final : public Workload {
 public:
  /// `read_weight` is the number of reads per write.
  ParcelWorkload(std::string directory, int64_t parcel_count, int64_t read_weight)
      : directory_(std::move(directory)),
        parcel_count_(parcel_count),
        read_weight_(read_weight),
        hot_groups_(make_zipf_distribution(parcel_count / kHotGroupSize)) {}

  [[nodiscard]] std::vector<std::string> list_statements() const override {
    return {read_statement(directory_ + "/track_parcel.sql"),
            read_statement(directory_ + "/scan_parcel.sql")};
  }

  void draw_transaction(Transaction& transaction) override {
    const bool is_write = draw_integer(0, read_weight_) == 0;
    transaction.parameters = {std::to_string(draw_parcel_id(is_write))};
    if (!is_write) return;
    transaction.statement_index = kWriteIndex;
    for (const int64_t maximum : {1000, 400, 4096})
      transaction.parameters.push_back(std::to_string(draw_integer(1, maximum)));
  }

  void handle_success(const Transaction& transaction, int row_count) override {
    if (transaction.statement_index == kWriteIndex)
      return writes_.push_back({transaction.scheduled_time, Clock::now()});
    BATON_CHECK(row_count == 1, "a parcel is missing");
  }

  /// The only acceptable errors are the loss of the connection and of the primary.
  void handle_error(const Transaction* transaction, std::string_view sqlstate,
                    std::string_view message) override {
    BATON_CHECK(
        sqlstate.empty() || sqlstate.starts_with("08") || sqlstate.starts_with("57P") || sqlstate == "40001",
        "{}", message);
    fmt::print(stderr, "{}\n", sqlstate.empty() ? "lost connection" : sqlstate);
    if (transaction != nullptr && transaction->statement_index == kWriteIndex)
      writes_.push_back({transaction->scheduled_time});
  }

  void print_writes() const {
    for (const Write& write : writes_) {
      fmt::print("{:.6f} {:.6f}\n", to_seconds(write.scheduled_time.time_since_epoch()),
                 to_seconds(write.acknowledged_time.time_since_epoch()));
    }
  }

 private:
  int64_t draw_integer(int64_t minimum, int64_t maximum) {
    return std::uniform_int_distribution(minimum, maximum)(random_);
  }

  /// The distribution of the workload's scripts.
  int64_t draw_parcel_id(bool is_write) {
    const bool is_hot = draw_integer(1, is_write ? 5 : 2) == 1;
    const int64_t rank = is_hot
                             ? kHotGroupSize * (hot_groups_(random_) + 1) - draw_integer(0, kHotGroupSize - 1)
                             : draw_integer(1, parcel_count_);
    return 1 + rank * 2654435761 % parcel_count_;
  }

  const std::string directory_;
  const int64_t parcel_count_;
  const int64_t read_weight_;
  std::mt19937_64 random_{generate_random_id()};
  std::discrete_distribution<int64_t> hot_groups_;
  std::deque<Write> writes_;
};

}  // namespace
}  // namespace baton::bench

int main(int argument_count, char** arguments) {
  using namespace baton;
  BATON_CHECK(argument_count == 6 || argument_count == 7,
              "usage: parcel_load URL WORKLOAD_DIRECTORY PARCEL_COUNT RATE CLIENT_COUNT [READ_WEIGHT]");
  bench::ParcelWorkload workload(arguments[2], std::stol(arguments[3]),
                                 argument_count == 7 ? std::stol(arguments[6]) : 4);
  std::atomic<TimePoint> end_time = TimePoint::max();
  const std::jthread input_reader([&] {
    std::ignore = std::getchar();
    end_time = Clock::now();
  });
  bench::LoadGenerator(workload, arguments[1], std::stoul(arguments[5]), std::stod(arguments[4]))
      .run_transactions(Clock::now(), end_time);
  workload.print_writes();
}
