#include "agent/usage/statement_profile.h"

#include <algorithm>

namespace baton::agent {

void StatementProfile::add_sample(const std::string& text, const std::string& wait_type, Duration duration,
                                  TimePoint now) {
  if (periods_.empty() || now >= periods_.back().start_time + kPeriod)
    periods_.push_back({.start_time = now});
  std::map<std::string, Cost>& costs = periods_.back().costs;
  if (costs.size() == kMaxStatementCount && !costs.contains(text))
    costs.erase(std::ranges::min_element(costs, {}, [](const auto& entry) { return entry.second.seconds; }));
  Cost& cost = costs[text];
  cost.seconds += to_seconds(duration);
  cost.seconds_by_wait_type[wait_type] += to_seconds(duration);
}

void StatementProfile::expire_periods(TimePoint now) {
  while (!periods_.empty() && now >= periods_.front().start_time + kWindow) periods_.pop_front();
}

proto::StatementCostList StatementProfile::list_costs() const {
  proto::StatementCostList list;
  for (const Period& period : periods_) {
    for (const auto& [text, cost] : period.costs) {
      proto::StatementCostList::Statement& statement = *list.add_statements();
      statement.set_text(text);
      statement.mutable_seconds()->insert(cost.seconds_by_wait_type.begin(), cost.seconds_by_wait_type.end());
    }
  }
  return list;
}

}  // namespace baton::agent
