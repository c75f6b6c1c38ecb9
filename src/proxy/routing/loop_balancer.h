#pragma once

#include <memory>
#include <vector>

#include "proxy/relay/relay_loop.h"
#include "proxy/routing/link_pool.h"

namespace baton::proxy {

/// Keeps a tenant's sessions on as few relay loops as their load allows, because a compute's cost per request
/// falls with the size of a link's batches. Each tenant fills the loops in its own rotation of their order.
/// It belongs to the main event loop.
class LoopBalancer {
 public:
  LoopBalancer(Executor executor, const std::vector<std::unique_ptr<RelayLoop>>& loops, LinkPool& links,
               double max_utilization)
      : executor_(std::move(executor)), loops_(loops), links_(links), max_utilization_(max_utilization) {}

  /// Returns the loop for a new session.
  [[nodiscard]] RelayLoop* select_loop(TimelineId timeline) const;
  /// Moves established sessions as the load changes. Never returns.
  Task<> run();

 private:
  Task<> transfer_sessions(LinkPtr source, RelayLoop* target_loop, size_t session_count);

  Executor executor_;
  const std::vector<std::unique_ptr<RelayLoop>>& loops_;
  LinkPool& links_;
  const double max_utilization_;
};

}  // namespace baton::proxy
