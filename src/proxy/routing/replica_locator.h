#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>
#include <vector>

#include "node/node.h"
#include "proxy/relay/link_handle.h"

namespace baton::proxy {

/// Finds tenants' ready replicas by asking their agents, and spreads connections over them. It belongs
/// to the main event loop.
class ReplicaLocator {
 public:
  explicit ReplicaLocator(node::Node& node) : node_(node) {}

  /// Returns the address of the next replica in rotation, or Unavailable after a short wait. Calls with
  /// `is_dump` return the same replica while it is ready, because a dump's connections share a snapshot.
  Task<StatusOr<ComputeAddress>> select_replica(catalog::TenantPtr tenant, bool is_dump);
  /// Excludes the replica for a few seconds, unless there is no other.
  void report_failure(TimelineId timeline, const std::string& address);
  void forget_timeline(TimelineId timeline) { states_.erase(timeline); }

 private:
  struct AgentState {
    std::vector<ComputeAddress> replicas;
    TimePoint next_query_time;
    bool is_query_running = false;
  };
  struct TenantState {
    explicit TenantState(const Executor& executor) : changed(executor) {}

    AsyncCondition changed;
    absl::btree_map<std::string, AgentState> agents;
    /// By address: until when the replica is excluded.
    absl::flat_hash_map<std::string, TimePoint> exclusions;
    size_t selection_count = 0;
    ComputeAddress dump_replica;
  };

  static std::vector<ComputeAddress> list_candidates(const proto::TenantRecord& tenant, TenantState& state);
  Task<> query_agent(std::shared_ptr<TenantState> state, std::string agent_id, uint64_t timeline);

  node::Node& node_;
  absl::flat_hash_map<TimelineId, std::shared_ptr<TenantState>> states_;
};

}  // namespace baton::proxy
