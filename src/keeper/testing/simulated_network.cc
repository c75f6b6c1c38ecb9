#include "keeper/testing/simulated_network.h"

#include <algorithm>

namespace baton::keeper {

void SimulatedNetwork::block_link(size_t source, size_t destination, TimePoint end_time) {
  TimePoint& block_end_time = block_end_times_[{source, destination}];
  block_end_time = std::max(block_end_time, end_time);
}

Duration SimulatedNetwork::sample_delay(size_t source, size_t destination, TimePoint now) {
  Duration delay = kLatency + sample_duration(max_jitter);
  if (sample_event(faults.delay_period)) delay += sample_duration(faults.max_delay);
  const auto block = block_end_times_.find({source, destination});
  return block != block_end_times_.end() && block->second > now ? block->second - now + delay : delay;
}

Duration SimulatedNetwork::sample_duration(Duration limit) {
  return limit == Duration::zero() ? limit : Duration(random_() % limit.count());
}

}  // namespace baton::keeper
