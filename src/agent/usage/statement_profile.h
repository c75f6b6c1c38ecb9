#pragma once

#include <deque>
#include <map>
#include <string>

#include "common/units.h"
#include "protocol/usage.pb.h"

namespace baton::agent {

/// The time that one tenant's statements have run during the last hour, from samples. Reads no clock.
class StatementProfile {
 public:
  static constexpr Duration kWindow = 1h;
  static constexpr Duration kPeriod = 15min;
  /// Per period. A further statement replaces the least recently sampled of the half with the least time.
  static constexpr size_t kMaxStatementCount = 200;

  void add_sample(const std::string& text, const std::string& wait_type, Duration duration, TimePoint now);
  void expire_periods(TimePoint now);
  [[nodiscard]] bool is_empty() const { return periods_.empty(); }
  /// A statement appears once for each period in which it ran.
  [[nodiscard]] proto::StatementCostList list_costs() const;

 private:
  struct Cost {
    double seconds = 0;
    uint64_t last_sample_index = 0;
    std::map<std::string, double> seconds_by_wait_type;
  };
  struct Period {
    TimePoint start_time;
    std::map<std::string, Cost> costs;
  };

  static void evict_statement(std::map<std::string, Cost>& costs);

  std::deque<Period> periods_;
  uint64_t sample_count_ = 0;
};

}  // namespace baton::agent
