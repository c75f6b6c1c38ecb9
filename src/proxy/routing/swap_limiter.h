#pragma once

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <optional>
#include <string>

#include "common/units.h"

namespace baton::proxy {

/// Limits how often a proxy has a tenant's unreachable primary replaced. The cause may be the proxy's own
/// network, and proxies that reach different agents would swap the tenant back and forth.
class SwapLimiter {
 public:
  static constexpr Duration kMinInterval = 30s;
  static constexpr Duration kMaxInterval = 32 * kMinInterval;
  static constexpr Duration kRetryInterval = 4s;

  /// Returns whether to request the replacement of `term` now. The first swap away from each agent is allowed
  /// at once. A request counts as a swap only if its term has ended, because it may have reached no agent.
  bool admit_request(const std::string& agent_id, uint64_t term, TimePoint now) {
    if (request_ && request_->term != term) {
      if (!unreachable_agent_ids_.insert(request_->agent_id).second)
        interval_ = std::min(2 * interval_, kMaxInterval);
      last_swap_time_ = request_->time;
      request_.reset();
    }
    if (request_ && now < request_->time + kRetryInterval) return false;
    if (unreachable_agent_ids_.contains(agent_id) && now < last_swap_time_ + interval_) return false;
    request_ = Request{agent_id, term, now};
    return true;
  }
  /// `agent_id` may be empty.
  void record_response(std::string_view agent_id) {
    unreachable_agent_ids_.erase(std::string(agent_id));
    if (request_ && request_->agent_id == agent_id) request_.reset();
    interval_ = kMinInterval;
  }

 private:
  struct Request {
    std::string agent_id;
    uint64_t term = 0;
    TimePoint time;
  };

  std::optional<Request> request_;
  absl::flat_hash_set<std::string> unreachable_agent_ids_;
  TimePoint last_swap_time_;
  Duration interval_ = kMinInterval;
};

}  // namespace baton::proxy
