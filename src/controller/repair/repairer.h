#pragma once

#include <absl/container/flat_hash_map.h>

#include "controller/cluster.h"
#include "controller/leader_election.h"
#include "controller/repair/repair_planner.h"

namespace baton::controller {

/// The leader's background work: repair, balancing and the operations that a crash interrupted. It derives
/// every job from the catalog and from node health, so it has no state to recover. It belongs to the main
/// event loop and lives until the process exits.
class Repairer {
 public:
  Repairer(Cluster& cluster, const LeaderElection& election, RepairOptions options);

 private:
  /// Each class has its own limit on running jobs, so that copying data never delays a failover.
  enum class JobClass { kCopy, kFailover, kCleanup };

  Task<> run_rounds();
  void start_cleanups(const std::vector<catalog::TenantPtr>& tenants);
  void start_repairs(const std::vector<catalog::TenantPtr>& tenants, Inventory& inventory);
  void start_balancing(const std::vector<catalog::TenantPtr>& tenants, Inventory& inventory);
  /// Without a move, continues the tenant's stored keeper change.
  void start_balancing_move(const catalog::TenantPtr& tenant, Inventory& inventory);
  void start_move(const Group& group, const std::optional<Move>& move, Inventory& inventory);
  Task<Status> run_move(Group group, std::optional<Move> move);

  [[nodiscard]] bool can_start_job(const std::string& name, JobClass job_class) const;
  void start_job(const std::string& name, JobClass job_class, Task<Status> job);
  Task<> run_job(std::string name, JobClass job_class, Task<Status> job);

  Cluster& cluster_;
  const LeaderElection& election_;
  RepairOptions options_;
  AsyncCondition job_finished_;
  bool has_finished_move_ = false;
  /// By job name: TimePoint::max() while it runs, and the end of its delay after a failure.
  absl::flat_hash_map<std::string, TimePoint> blocked_until_;
  std::map<JobClass, size_t> running_counts_;
  /// The tenants whose balancing moves the latest round started.
  std::set<TimelineId> moving_timelines_;
  size_t next_balancing_index_ = 0;
  TimePoint next_deletion_time_;
};

}  // namespace baton::controller
