#pragma once

#include <absl/container/flat_hash_map.h>

#include "controller/cluster.h"
#include "controller/leader_election.h"
#include "controller/repair/repair_queue.h"

namespace baton::controller {

/// The leader's background work: repair, balancing and the operations that a crash interrupted. It derives
/// every job from the catalog and from node health, so it has no state to recover. It belongs to the main
/// event loop and lives until the process exits.
class Repairer {
 public:
  Repairer(Cluster& cluster, const LeaderElection& election, RepairOptions options);

 private:
  /// RepairQueue limits the repairs.
  enum class JobClass { kRepair, kBalancing, kCleanup };

  Task<> run_rounds();
  void start_cleanups(const std::vector<catalog::TenantPtr>& tenants);
  Task<> run_repairs();
  [[nodiscard]] catalog::TenantPtr find_active_tenant(TimelineId timeline) const;
  /// Queues the changed tenants, or all of them if the state of a node has changed.
  void queue_tenants(const Inventory& inventory);
  void start_repairs(Inventory& inventory);
  Task<> run_repair(std::string name);
  void report_change(TimelineId timeline);
  void start_balancing(const std::vector<catalog::TenantPtr>& tenants, Inventory& inventory);
  /// Starts one move of `tenant`, or several of its shards.
  void start_balancing_moves(const catalog::TenantPtr& tenant, Inventory& inventory);
  [[nodiscard]] bool is_balancing_limit_reached();
  /// Without a move, continues the tenant's stored keeper change.
  Task<Status> complete_move(Group group, std::optional<Move> move);
  /// Calls complete_move, and has the tenant planned again.
  Task<Status> run_move(Group group, std::optional<Move> move);
  Task<> report_change_after(TimelineId timeline, Duration delay);

  [[nodiscard]] bool can_start_job(const std::string& name, JobClass job_class) const;
  void start_job(const std::string& name, JobClass job_class, Task<Status> job);
  Task<> run_job(std::string name, JobClass job_class, Task<Status> job);

  Cluster& cluster_;
  const LeaderElection& election_;
  RepairOptions options_;
  AsyncCondition job_finished_;
  bool has_finished_move_ = false;
  RepairQueue queue_;
  AsyncCondition queue_changed_;
  absl::flat_hash_set<TimelineId> changed_timelines_;
  absl::flat_hash_set<TimelineId> degraded_timelines_;
  absl::flat_hash_set<TimelineId> timelines_without_quorum_;
  /// By job name.
  std::map<std::string, RepairQueue::Job> running_repairs_;
  std::string node_states_;
  TimePoint next_scan_time_;
  /// By job name: TimePoint::max() while it runs, and the end of its delay after a failure.
  absl::flat_hash_map<std::string, TimePoint> blocked_until_;
  std::map<JobClass, size_t> running_counts_;
  /// The tenants whose balancing moves the latest round started.
  std::set<TimelineId> moving_timelines_;
  size_t next_balancing_index_ = 0;
  TimePoint next_deletion_time_;
};

}  // namespace baton::controller
