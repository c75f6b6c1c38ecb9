#include "controller/api/write_budget.h"

namespace baton::controller::api {

Status WriteBudget::charge_request(const proto::Actor& actor, uint64_t size_bytes, TimePoint now) {
  std::map<std::string, uint64_t> capacities = {{fmt::format("token {:?}", actor.name()), kTokenBytes}};
  if (!actor.project().empty()) capacities[fmt::format("project {:?}", actor.project())] = kProjectBytes;
  std::map<std::string, TimePoint> new_times;
  for (const auto& [owner, capacity_bytes] : capacities) {
    const Duration cost =
        kRefillPeriod / static_cast<int64_t>(capacity_bytes) * static_cast<int64_t>(size_bytes);
    const TimePoint refill_time = std::max(refill_times_.try_emplace(owner, now).first->second, now) + cost;
    if (const Duration excess = refill_time - now - kRefillPeriod; excess > 0s) {
      return make_error(StatusCode::kUnavailable,
                        "{} has used its budget of {} MiB of changes per day; repeat the request in {} s",
                        owner, capacity_bytes / kMiB, excess / 1s + 1);
    }
    new_times[owner] = refill_time;
  }
  for (const auto& [owner, refill_time] : new_times) refill_times_[owner] = refill_time;
  return OkStatus();
}

}  // namespace baton::controller::api
