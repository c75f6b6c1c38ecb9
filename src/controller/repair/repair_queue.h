#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>
#include <map>

#include "controller/repair/repair_planner.h"

namespace baton::controller {

/// Orders the groups that may need a repair, and limits the concurrent moves of each node. A group is planned
/// when it is next, so the work is proportional to the changes. Performs no I/O and reads no clock.
///
/// Invariant: no node takes part in more than max_concurrent_moves jobs that copy data, and a group waits
/// only for a limit that was reached when it was last planned.
class RepairQueue {
 public:
  struct Job {
    Group group;
    /// Unset for a stored keeper change.
    std::optional<Move> move;
    /// The limits that the job counts toward: node identifiers, or names that begin with a slash.
    std::vector<std::string> limit_names;
  };
  /// Returns the current record of an ACTIVE tenant, or null.
  using TenantFinder = std::function<catalog::TenantPtr(TimelineId)>;

  RepairQueue(RepairOptions options, TenantFinder find_tenant)
      : options_(options), find_tenant_(std::move(find_tenant)) {}

  /// Call it when `tenant` has changed, and when one of its jobs may be tried again.
  void add_tenant(const catalog::TenantPtr& tenant, const Inventory& inventory);
  /// Forgets the queued groups, whose order depends on the health of the nodes.
  void clear_groups();

  [[nodiscard]] bool has_ready_group() const { return !ready_entries_.empty(); }
  /// Plans the next ready group. Returns nullopt if that needs no job, or must wait.
  std::optional<Job> plan_next_group(const Inventory& inventory);
  void finish_job(const Job& job);
  [[nodiscard]] size_t count_waiting_groups() const { return queued_groups_.size() - ready_entries_.size(); }

 private:
  using GroupKey = std::tuple<TimelineId, GroupKind, int>;
  /// Failovers are first, then begun changes, then active tenants; within each, the most exposed groups.
  enum class Urgency { kFailover, kBegunChange, kActiveTenant, kSuspendedTenant };
  struct Entry {
    Urgency urgency;
    int tolerated_failure_count;
    GroupKey key;

    auto operator<=>(const Entry&) const = default;
  };
  struct Limit {
    size_t running_count = 0;
    absl::btree_set<Entry> waiting_entries;
  };

  [[nodiscard]] std::optional<Job> make_job(const GroupKey& key, const Inventory& inventory) const;
  [[nodiscard]] bool is_limit_reached(const std::string& name);
  /// Makes the first group that waits for the limit `name` ready, unless that limit is still reached.
  void release_waiting_group(const std::string& name);

  RepairOptions options_;
  TenantFinder find_tenant_;
  absl::btree_set<GroupKey> queued_groups_;
  /// With the limit for which the entry has waited, or an empty string.
  absl::btree_map<Entry, std::string> ready_entries_;
  std::map<std::string, Limit> limits_;
};

}  // namespace baton::controller
