#include "simulation/operations/world.h"

#include <boost/asio/as_tuple.hpp>

namespace baton::operation_simulation {

Task<> World::sleep_for(const Process* process, Duration duration) {
  asio::steady_timer timer(*context, TimePoint::max());
  sleepers.emplace(time_us + duration / 1us, std::pair(process, &timer));
  co_await timer.async_wait(asio::as_tuple(asio::use_awaitable));
}

void World::run_for(Duration duration) {
  const int64_t end_time_us = time_us + duration / 1us;
  while (violation.ok()) {
    context->restart();
    context->poll();
    if (sleepers.empty() || sleepers.begin()->first > end_time_us) break;
    const auto sleeper = sleepers.extract(sleepers.begin());
    time_us = std::max(time_us, sleeper.key());
    const auto [process, timer] = sleeper.mapped();
    if (process->resume_time_us > time_us) {
      sleepers.emplace(process->resume_time_us, sleeper.mapped());
    } else if (!process->is_killed) {
      timer->cancel();
    }
  }
  time_us = end_time_us;
}

void World::check_invariant(bool condition, std::string_view description) {
  if (!condition) violation.Update(make_error(StatusCode::kInternal, "at {} us, {}", time_us, description));
}

catalog::KeyRange World::read_prefix(const std::string& prefix) const {
  catalog::KeyRange range;
  for (auto entry = keys.lower_bound(prefix); entry != keys.end() && entry->first.starts_with(prefix);
       ++entry)
    range.entries.push_back(entry->second);
  return range;
}

Status World::commit_writes(const std::vector<catalog::ConditionalWrite>& writes,
                            const std::vector<catalog::RevisionCondition>& conditions) {
  for (const auto& [key, expected_revision] : conditions) {
    if (expected_revision != get_revision(key)) return absl::AbortedError("a revision has changed");
  }
  for (const auto& [key, value, expected_revision] : writes) {
    if (expected_revision && *expected_revision != get_revision(key))
      return absl::AbortedError("a revision has changed");
  }
  check_transaction(writes);
  ++revision;
  for (const auto& [key, value, expected_revision] : writes) {
    keys.erase(key);
    if (value) keys[key] = {key, *value, revision};
  }
  return OkStatus();
}

}  // namespace baton::operation_simulation
