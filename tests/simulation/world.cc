#include "simulation/world.h"

#include <bit>

namespace baton::simulation {

Duration World::pick_duration(Duration minimum, Duration maximum) {
  if (maximum <= minimum) return maximum;
  const Duration base = minimum * (uint64_t{1} << pick_index(std::bit_width<uint64_t>(maximum / minimum)));
  return std::min(maximum, base + Duration(pick_index(base.count())));
}

void World::record_event(std::string_view name, uint64_t subject, uint64_t value) {
  constexpr uint64_t kHashMultiplier = 0x100000001B3;
  const Duration time = get_time().time_since_epoch();
  ++counters[name];
  for (const uint64_t word : {static_cast<uint64_t>(time.count()), name.size(), subject, value}) {
    trace_hash = std::rotl((trace_hash ^ word) * kHashMultiplier, 29);
  }
  spdlog::debug("{:.6f} {} {} {:#x}", to_seconds(time), name, subject, value);
}

void Timer::set_deadline(TimePoint deadline) {
  if (deadline >= deadline_) return;
  const TimePoint now = process_.get_world().get_time();
  deadline_ = std::max<TimePoint>(deadline, now + 1us);
  process_.schedule(deadline_ - now, [this, deadline = deadline_] {
    if (deadline != deadline_) return;
    deadline_ = TimePoint::max();
    action_();
  });
}

std::vector<SimulatedHost*> World::shuffle_members() {
  std::vector<SimulatedHost*> members;
  for (const proto::NodeAddress& member : get_tenant().keepers().members()) {
    members.push_back(&find_host(member.id()));
    std::swap(members.back(), members[pick_index(members.size())]);
  }
  return members;
}

}  // namespace baton::simulation
