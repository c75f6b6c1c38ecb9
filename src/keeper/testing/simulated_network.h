#pragma once

#include <map>
#include <random>

#include "common/units.h"

namespace baton::keeper {

/// Decides the fate of each message between two machines. By default every message takes kLatency.
class SimulatedNetwork {
 public:
  static constexpr Duration kLatency = 100us;

  /// A period of N affects one message in N, and 0 affects none.
  struct Faults {
    uint64_t loss_period = 0;
    uint64_t duplication_period = 0;
    uint64_t delay_period = 0;
    Duration max_delay{};
  };

  explicit SimulatedNetwork(std::mt19937_64& random) : random_(random) {}

  /// Holds messages from `source` to `destination` until `end_time`, as TCP does during a partition.
  void block_link(size_t source, size_t destination, TimePoint end_time);
  /// Returns the time that a message sent at `now` takes.
  Duration sample_delay(size_t source, size_t destination, TimePoint now);
  bool sample_loss() { return sample_event(faults.loss_period); }
  bool sample_duplication() { return sample_event(faults.duplication_period); }

  Faults faults;
  Duration max_jitter{};

 private:
  bool sample_event(uint64_t period) { return period != 0 && random_() % period == 0; }
  Duration sample_duration(Duration limit);

  std::mt19937_64& random_;
  std::map<std::pair<size_t, size_t>, TimePoint> block_end_times_;
};

}  // namespace baton::keeper
