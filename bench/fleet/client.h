#pragma once

#include <atomic>
#include <random>
#include <string>
#include <vector>

#include "common/status.h"
#include "load/load_generator.h"

namespace baton::bench {

/// Writes between `measurement_start` and `end` are measured; earlier ones are the warm-up.
struct Schedule {
  TimePoint start;
  TimePoint measurement_start;
  /// Another thread may move it to an earlier time.
  std::atomic<TimePoint> end;
};

struct MeasuredWrite {
  TimePoint scheduled_time;
  /// From `scheduled_time`.
  float latency_ms = 0;
};

struct ClientResult {
  std::vector<MeasuredWrite> writes;
  uint64_t acknowledged_count = 0;
  /// The sequence numbers of the writes that failed, whose outcome may be unknown.
  std::vector<uint64_t> failed_sequences;
  /// The longest time from the first attempt of a write to the next acknowledgement.
  Duration longest_outage{};
  TimePoint longest_outage_end;
  Status last_error;
};

/// One connection to one tenant. Each write updates a parcel and inserts a uniquely numbered scan.
class Client final : Workload {
 public:
  /// `writes_per_second` is the mean of Poisson arrivals; 0 runs closed-loop.
  Client(std::string url, double writes_per_second);

  Status create_tables();
  /// Connects, with retries, unless there is a connection.
  Status connect_until(TimePoint deadline);
  /// Reconnects after each error.
  void run_writes(const Schedule& schedule);
  /// Returns DataLoss unless every acknowledged write is stored and the two tables agree.
  Status verify_writes();

  [[nodiscard]] const ClientResult& get_result() const { return result_; }

 private:
  /// Returns the first field of the result, if any. An error closes the connection.
  StatusOr<std::string> take_value(PGresult* result);
  [[nodiscard]] std::vector<std::string> list_statements() const override;
  void draw_transaction(Transaction& transaction) override;
  void handle_success(const Transaction& transaction, int row_count) override;
  void handle_error(const Transaction* transaction, std::string_view sqlstate,
                    std::string_view message) override;
  /// `scheduled_time` is that of a write that had not succeeded before now.
  void extend_outage(TimePoint scheduled_time);

  std::string url_;
  double writes_per_second_;
  std::mt19937_64 random_;
  std::string client_id_;
  Connection connection_{nullptr, PQfinish};
  const Schedule* schedule_ = nullptr;
  TimePoint success_time_;
  TimePoint outage_start_time_ = TimePoint::max();
  ClientResult result_;
};

}  // namespace baton::bench
