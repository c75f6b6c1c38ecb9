#include "controller/repair/repairer.h"

#include <algorithm>

#include "consensus/quorum.h"
#include "controller/repair/keeper_change.h"
#include "controller/repair/moves.h"
#include "controller/tenant/outdated_log.h"
#include "controller/tenant/tenant_split.h"
#include "controller/tenant/timeline_lifecycle.h"
#include "runtime/metrics.h"

namespace baton::controller {
namespace {

constexpr Duration kRoundInterval = 500ms;
/// After a round, the next one waits this many times as long as planning took.
constexpr int kPlanningDelayFactor = 4;
constexpr Duration kDeletionInterval = 2s;
constexpr Duration kRetryDelay = 2s;
/// The limit for each class of jobs that copy no data.
constexpr size_t kMaxCatalogJobCount = 24;
constexpr size_t kBalancedTenantsPerRound = 128;

bool is_changing_keepers(const Group& group) {
  return group.kind == GroupKind::kKeepers && group.tenant->has_keeper_change();
}

/// A failover has its own job, because the group's other job may be waiting for a dead node.
std::string get_job_name(const Group& group, bool is_failover) {
  return (is_failover && group.kind == GroupKind::kPageServers ? "fail over the " : "change the ") +
         group.get_description();
}

}  // namespace

Repairer::Repairer(Cluster& cluster, const LeaderElection& election, RepairOptions options)
    : cluster_(cluster), election_(election), options_(options), job_finished_(cluster.node.executor) {
  spawn(cluster.node.executor, run_rounds());
}

Task<> Repairer::run_rounds() {
  while (true) {
    co_await job_finished_.wait_until([this] { return std::exchange(has_finished_move_, false); },
                                      Clock::now() + kRoundInterval);
    if (!election_.is_leader()) continue;
    const TimePoint start_time = Clock::now();
    absl::erase_if(blocked_until_, [&](const auto& job) { return job.second <= start_time; });
    std::vector<catalog::TenantPtr> tenants = cluster_.node.catalog->list_tenants();
    start_cleanups(tenants);
    std::erase_if(tenants, [](const auto& tenant) { return tenant->state() != proto::TenantRecord::ACTIVE; });
    Inventory inventory = cluster_.make_inventory();
    start_repairs(tenants, inventory);
    if (options_.is_balancing_enabled &&
        running_counts_[JobClass::kCopy] + running_counts_[JobClass::kFailover] == 0) {
      start_balancing(tenants, inventory);
    }
    co_await sleep_for(kPlanningDelayFactor * (Clock::now() - start_time));
  }
}

void Repairer::start_cleanups(const std::vector<catalog::TenantPtr>& tenants) {
  if (Clock::now() >= next_deletion_time_) {
    next_deletion_time_ = Clock::now() + kDeletionInterval;
    start_job("delete the data of deleted tenants", JobClass::kCleanup, resume_deletions(&cluster_));
  }
  for (const catalog::TenantPtr& tenant : tenants) {
    if (has_obsolete_shards(*tenant)) {
      start_job("finish the split of tenant " + tenant->name(), JobClass::kCleanup,
                retire_shards(&cluster_, tenant->name()));
    } else if (!tenant->replaced_pageservers().empty()) {
      start_job("forget the replaced page servers of tenant " + tenant->name(), JobClass::kCleanup,
                forget_replaced_pageservers(&cluster_, *tenant));
    }
  }
}

void Repairer::start_repairs(const std::vector<catalog::TenantPtr>& tenants, Inventory& inventory) {
  // Begun changes go first, so that the number of stored changes stays within the limit too.
  std::multimap<std::pair<bool, int>, Group> groups_by_priority;
  size_t degraded_count = 0;
  size_t quorum_loss_count = 0;
  for (const catalog::TenantPtr& tenant : tenants) {
    bool is_degraded = false;
    for (const Group& group : list_groups(tenant)) {
      is_degraded |=
          !std::ranges::all_of(group.get_node_ids(), std::bind_front(&Cluster::is_live, &cluster_));
      if (!is_changing_keepers(group) && !plan_repair(group, inventory, options_)) continue;
      const int tolerated_count = count_tolerated_failures(group, inventory);
      groups_by_priority.emplace(std::pair(!is_changing_keepers(group), tolerated_count), group);
    }
    degraded_count += is_degraded ? 1 : 0;
    if (is_degraded &&
        !consensus::has_quorum(tenant->keepers(), std::bind_front(&Cluster::is_live, &cluster_)))
      ++quorum_loss_count;
  }
  metrics::get_gauge("baton_controller_tenants_without_quorum", "Tenants whose keepers are mostly down")
      .Set(quorum_loss_count);
  metrics::get_gauge("baton_controller_degraded_tenants", "Tenants with a node that is down")
      .Set(degraded_count);
  metrics::get_gauge("baton_controller_pending_repairs", "Repairs that are running or waiting")
      .Set(groups_by_priority.size());

  for (const auto& [priority, group] : groups_by_priority) {
    // Planning again takes the load of the moves just started into account.
    if (is_changing_keepers(group)) {
      start_move(group, std::nullopt, inventory);
    } else if (const std::optional<Move> move = plan_repair(group, inventory, options_)) {
      start_move(group, move, inventory);
    }
  }
}

void Repairer::start_balancing(const std::vector<catalog::TenantPtr>& tenants, Inventory& inventory) {
  // A tenant finishes its moves before others begin theirs, so that its nodes stay in one cell.
  for (const TimelineId timeline : std::exchange(moving_timelines_, {})) {
    const catalog::TenantPtr tenant = cluster_.node.catalog->find_tenant(timeline);
    if (tenant && tenant->state() == proto::TenantRecord::ACTIVE) start_balancing_move(tenant, inventory);
  }
  const size_t max_move_count = (options_.max_concurrent_moves + 1) / 2;
  for (size_t count = 0; count < std::min(tenants.size(), kBalancedTenantsPerRound); ++count) {
    if (running_counts_[JobClass::kCopy] >= max_move_count) return;
    start_balancing_move(tenants[next_balancing_index_++ % tenants.size()], inventory);
  }
}

void Repairer::start_balancing_move(const catalog::TenantPtr& tenant, Inventory& inventory) {
  const TimelineId timeline(tenant->timeline());
  if (moving_timelines_.contains(timeline)) return;
  for (const Group& group : list_groups(tenant)) {
    if (is_changing_keepers(group) || !can_start_job(get_job_name(group, false), JobClass::kCopy)) continue;
    if (const std::optional<Move> move = plan_balancing(group, inventory, options_)) {
      moving_timelines_.insert(timeline);
      return start_move(group, move, inventory);
    }
  }
}

void Repairer::start_move(const Group& group, const std::optional<Move>& move, Inventory& inventory) {
  const bool is_failover = move && move->is_failover;
  const std::string name = get_job_name(group, is_failover);
  const JobClass job_class = is_failover ? JobClass::kFailover : JobClass::kCopy;
  if (!can_start_job(name, job_class)) return;
  start_job(name, job_class, run_move(group, move));
  if (!move) return;
  inventory.count_assignments(*group.tenant, -1);
  inventory.count_assignments(preview_move(group, *move, inventory));
}

Task<Status> Repairer::run_move(Group group, std::optional<Move> move) {
  if (move) CO_RETURN_IF_ERROR(co_await execute_move(&cluster_, group, *move));
  if (group.kind == GroupKind::kKeepers) {
    CO_RETURN_IF_ERROR(co_await finish_keeper_change(&cluster_, group.tenant, options_.failover_timeout));
  }
  // The next round then plans from the result of this move.
  co_return co_await cluster_.refresh_catalog();
}

bool Repairer::can_start_job(const std::string& name, JobClass job_class) const {
  const auto running_count = running_counts_.find(job_class);
  const size_t max_count = job_class == JobClass::kCopy ? options_.max_concurrent_moves : kMaxCatalogJobCount;
  return !blocked_until_.contains(name) &&
         (running_count == running_counts_.end() || running_count->second < max_count);
}

void Repairer::start_job(const std::string& name, JobClass job_class, Task<Status> job) {
  if (!can_start_job(name, job_class)) return;
  blocked_until_[name] = TimePoint::max();
  ++running_counts_[job_class];
  spawn(cluster_.node.executor, run_job(name, job_class, std::move(job)));
}

Task<> Repairer::run_job(std::string name, JobClass job_class, Task<Status> job) {
  const Status status = co_await std::move(job);
  --running_counts_[job_class];
  blocked_until_[name] = status.ok() ? Clock::now() : Clock::now() + kRetryDelay;
  if (!status.ok() && !absl::IsAborted(status)) spdlog::warn("cannot {} yet: {}", name, status);
  if (!status.ok() || job_class == JobClass::kCleanup) co_return;
  has_finished_move_ = true;
  job_finished_.notify_all();
}

}  // namespace baton::controller
