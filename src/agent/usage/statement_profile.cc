#include "agent/usage/statement_profile.h"

#include <algorithm>
#include <vector>

namespace baton::agent {

void StatementProfile::add_sample(const std::string& text, const std::string& wait_type, Duration duration,
                                  TimePoint now) {
  if (periods_.empty() || now >= periods_.back().start_time + kPeriod)
    periods_.push_back({.start_time = now});
  std::map<std::string, Cost>& costs = periods_.back().costs;
  if (costs.size() == kMaxStatementCount && !costs.contains(text)) evict_statement(costs);
  Cost& cost = costs[text];
  cost.last_sample_index = ++sample_count_;
  cost.seconds += to_seconds(duration);
  cost.seconds_by_wait_type[wait_type] += to_seconds(duration);
}

void StatementProfile::evict_statement(std::map<std::string, Cost>& costs) {
  std::vector<std::map<std::string, Cost>::iterator> entries;
  for (auto entry = costs.begin(); entry != costs.end(); ++entry) entries.push_back(entry);
  const auto middle = entries.begin() + kMaxStatementCount / 2;
  std::ranges::nth_element(entries, middle, {}, [](const auto& entry) { return entry->second.seconds; });
  // The cheapest is the newest, so new statements would replace each other before any has accumulated time.
  costs.erase(*std::ranges::min_element(entries.begin(), middle, {},
                                        [](const auto& entry) { return entry->second.last_sample_index; }));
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
