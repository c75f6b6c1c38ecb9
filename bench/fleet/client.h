#pragma once

#include <libpq-fe.h>

#include <memory>
#include <random>
#include <string>
#include <vector>

#include "common/status.h"
#include "common/units.h"

namespace baton::bench {

/// Writes between `measurement_start` and `end` are measured; earlier ones are the warm-up.
struct Schedule {
  TimePoint start;
  TimePoint measurement_start;
  TimePoint end;
};

struct ClientResult {
  /// From each write's scheduled start.
  std::vector<float> latencies_ms;
  uint64_t acknowledged_count = 0;
  /// The sequence numbers of the writes that failed, whose outcome may be unknown.
  std::vector<uint64_t> failed_sequences;
  /// The longest time from the first attempt of a write to the next acknowledgement.
  Duration longest_outage{};
  TimePoint longest_outage_end;
  Status last_error;
};

/// One connection to one tenant. Each write updates a parcel and inserts a uniquely numbered scan.
class Client {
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
  Status write_scan();

  std::string url_;
  double writes_per_second_;
  std::mt19937_64 random_;
  std::string client_id_;
  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_{nullptr, PQfinish};
  bool is_prepared_ = false;
  uint64_t next_sequence_ = 0;
  ClientResult result_;
};

}  // namespace baton::bench
