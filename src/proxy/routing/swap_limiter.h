#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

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
    count_swap(term);
    return !is_limited(agent_id, now) && begin_request({agent_id, term, now});
  }
  /// Returns the `candidate_ids` to ask for the replacement of `term` now, in order. Those that ran the
  /// primary least recently come first, because another proxy may have had it moved off the others. A
  /// candidate that has not run it since `agent_id` first was unreachable is exempt from the limit.
  std::vector<std::string> select_successors(std::vector<std::string> candidate_ids,
                                             const std::string& agent_id, uint64_t term, TimePoint now) {
    if (!admit_request(agent_id, term, now)) {
      if (!is_limited(agent_id, now)) return {};
      std::erase_if(candidate_ids, [&](const std::string& id) {
        return unreachable_terms_.contains(id) || get_last_term(id) >= unreachable_terms_.at(agent_id);
      });
      if (candidate_ids.empty() || !begin_request({agent_id, term, now})) return {};
    }
    std::ranges::stable_sort(candidate_ids, {}, [&](const std::string& id) {
      return std::tuple(id == agent_id, unreachable_terms_.contains(id), get_last_term(id));
    });
    return candidate_ids;
  }
  void record_writer(const std::string& agent_id, uint64_t term) { last_terms_[agent_id] = term; }
  /// The network to an agent without the primary seems to work again. A firewall can cause that impression,
  /// so it counts only once until a compute on that agent responds.
  void record_recovery(const std::string& agent_id) {
    if (!unconfirmed_agent_ids_.insert(agent_id).second) return;
    unreachable_terms_.erase(agent_id);
    last_terms_.erase(agent_id);
  }
  /// `agent_id` may be empty.
  void record_response(std::string_view agent_id) {
    unreachable_terms_.erase(std::string(agent_id));
    unconfirmed_agent_ids_.erase(std::string(agent_id));
    if (request_ && request_->agent_id == agent_id) request_.reset();
    interval_ = kMinInterval;
  }

 private:
  struct Request {
    std::string agent_id;
    uint64_t term = 0;
    TimePoint time;
  };

  void count_swap(uint64_t current_term) {
    if (!request_ || request_->term == current_term) return;
    if (!unreachable_terms_.emplace(request_->agent_id, request_->term).second)
      interval_ = std::min(2 * interval_, kMaxInterval);
    last_swap_time_ = request_->time;
    request_.reset();
  }
  bool begin_request(Request request) {
    if (request_ && request.time < request_->time + kRetryInterval) return false;
    request_ = std::move(request);
    return true;
  }
  [[nodiscard]] bool is_limited(const std::string& agent_id, TimePoint now) const {
    return unreachable_terms_.contains(agent_id) && now < last_swap_time_ + interval_;
  }
  [[nodiscard]] uint64_t get_last_term(const std::string& agent_id) const {
    const auto entry = last_terms_.find(agent_id);
    return entry == last_terms_.end() ? 0 : entry->second;
  }

  std::optional<Request> request_;
  /// By agent id: the first term that was replaced because it was unreachable there.
  absl::flat_hash_map<std::string, uint64_t> unreachable_terms_;
  /// By agent id.
  absl::flat_hash_map<std::string, uint64_t> last_terms_;
  /// The agents with a record_recovery since their last response.
  absl::flat_hash_set<std::string> unconfirmed_agent_ids_;
  TimePoint last_swap_time_;
  Duration interval_ = kMinInterval;
};

}  // namespace baton::proxy
