#pragma once

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <string>

#include "common/units.h"

namespace baton::proxy {

/// Limits how often a proxy has a tenant's unreachable primary replaced. The cause may be the proxy's own
/// network, and proxies that reach different agents would swap the tenant back and forth.
class SwapLimiter {
 public:
  static constexpr Duration kMinInterval = 30s;
  static constexpr Duration kMaxInterval = 32 * kMinInterval;

  /// The first swap away from each agent is allowed at once.
  [[nodiscard]] bool can_leave_agent(const std::string& agent_id, TimePoint now) const {
    return !unreachable_agent_ids_.contains(agent_id) || now >= last_swap_time_ + interval_;
  }
  void record_swap(const std::string& agent_id, TimePoint now) {
    if (!unreachable_agent_ids_.insert(agent_id).second) interval_ = std::min(2 * interval_, kMaxInterval);
    last_swap_time_ = now;
  }
  /// `agent_id` may be empty.
  void record_response(std::string_view agent_id) {
    unreachable_agent_ids_.erase(std::string(agent_id));
    interval_ = kMinInterval;
  }

 private:
  absl::flat_hash_set<std::string> unreachable_agent_ids_;
  TimePoint last_swap_time_;
  Duration interval_ = kMinInterval;
};

}  // namespace baton::proxy
