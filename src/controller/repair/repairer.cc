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
/// Planning yields the event loop after this long.
constexpr Duration kPlanningSlice = 20ms;
/// Lets finished jobs accumulate, so that they share one inventory.
constexpr Duration kPlanningDelay = 5ms;
/// Covers what no event reports, such as the move of a primary.
constexpr Duration kScanInterval = 30s;
constexpr Duration kWatchTimeout = 1s;
constexpr Duration kDeletionInterval = 2s;
constexpr Duration kRetryDelay = 2s;
constexpr size_t kMaxCleanupCount = 24;
constexpr size_t kBalancedTenantsPerRound = 128;

/// Returns a value that changes whenever plan_repair may decide differently because of a node.
std::string encode_node_states(const Inventory& inventory, const RepairOptions& options) {
  std::string states;
  for (const auto& [node_id, usage] : inventory.get_nodes()) {
    const NodeHealth& health = usage.health;
    states += fmt::format(
        "{} {} {} {:d}{:d}{:d}{:d}{:d}{:d}{:d}\n", node_id, usage.node.address(), usage.node.zone(),
        usage.is_draining, health.is_live, health.duration >= options.failover_timeout,
        health.is_down_for(options.dead_timeout), health.is_slow(),
        health.is_slow_for(options.failover_timeout), health.is_slow_for(options.dead_timeout));
  }
  return states;
}

/// Returns whether `current`, a later record of the tenant, shows the end of a move of `group`.
bool has_completed_move(const Group& group, const catalog::TenantPtr& current) {
  if (group.kind == GroupKind::kKeepers) {
    return !current->has_keeper_change() &&
           (group.is_changing_keepers() ||
            current->keepers().generation() > group.tenant->keepers().generation());
  }
  return current->shards_size() != group.tenant->shards_size() ||
         Group{current, group.kind, group.shard_index}.get_node_ids() != group.get_node_ids();
}

/// Makes later plans take the load of `move` into account.
void count_move(const Group& group, const Move& move, Inventory& inventory) {
  inventory.count_assignments(*group.tenant, -1);
  inventory.count_assignments(preview_move(group, move, inventory));
}

/// A failover has its own job, because the group's other job may be waiting for a dead node.
std::string get_job_name(const Group& group, bool is_failover) {
  return (is_failover && group.kind == GroupKind::kPageServers ? "fail over the " : "change the ") +
         group.get_description();
}

}  // namespace

Repairer::Repairer(Cluster& cluster, const LeaderElection& election, RepairOptions options)
    : cluster_(cluster),
      election_(election),
      options_(options),
      job_finished_(cluster.node.executor),
      queue_(options, std::bind_front(&Repairer::find_active_tenant, this)),
      queue_changed_(cluster.node.executor) {
  cluster.node.catalog->add_tenant_listener(
      [this](const catalog::TenantPtr& previous, const catalog::TenantPtr& current) {
        asio::post(cluster_.node.executor,
                   [this, timeline = TimelineId((current ? current : previous)->timeline())] {
                     report_change(timeline);
                   });
      });
  spawn(cluster.node.executor, run_repairs());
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
    if (options_.is_balancing_enabled && !queue_.has_ready_group() &&
        running_counts_[JobClass::kRepair] + running_counts_[JobClass::kBalancing] == 0) {
      Inventory inventory = cluster_.make_inventory();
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

Task<> Repairer::run_repairs() {
  auto& quorum_gauge =
      metrics::get_gauge("baton_controller_tenants_without_quorum", "Tenants whose keepers are mostly down");
  auto& degraded_gauge =
      metrics::get_gauge("baton_controller_degraded_tenants", "Tenants with a node that is down");
  auto& pending_gauge =
      metrics::get_gauge("baton_controller_pending_repairs", "Repairs that are running or waiting");
  const auto has_work = [this] {
    return election_.is_leader() && (queue_.has_ready_group() || !changed_timelines_.empty());
  };
  for (;; co_await sleep_for(kPlanningDelay)) {
    co_await queue_changed_.wait_until(has_work, Clock::now() + kRoundInterval);
    if (!election_.is_leader()) {
      changed_timelines_.clear();
      next_scan_time_ = {};
      continue;
    }
    Inventory inventory = cluster_.make_inventory();
    queue_tenants(inventory);
    start_repairs(inventory);
    quorum_gauge.Set(timelines_without_quorum_.size());
    degraded_gauge.Set(degraded_timelines_.size());
    pending_gauge.Set(running_repairs_.size() + queue_.count_waiting_groups());
  }
}

catalog::TenantPtr Repairer::find_active_tenant(TimelineId timeline) const {
  const catalog::TenantPtr tenant = cluster_.node.catalog->find_tenant(timeline);
  return tenant && tenant->state() == proto::TenantRecord::ACTIVE ? tenant : nullptr;
}

void Repairer::queue_tenants(const Inventory& inventory) {
  if (std::string states = encode_node_states(inventory, options_);
      states != node_states_ || Clock::now() >= next_scan_time_) {
    node_states_ = std::move(states);
    next_scan_time_ = Clock::now() + kScanInterval;
    queue_.clear_groups();
    changed_timelines_.merge(degraded_timelines_);
    for (const catalog::TenantPtr& tenant : cluster_.node.catalog->list_tenants())
      changed_timelines_.emplace(tenant->timeline());
  }
  for (const auto& [timeline, traffic] : *cluster_.traffic) {
    if (!traffic.unsuitable_agent_ids.empty()) changed_timelines_.insert(timeline);
  }
  const auto is_live = std::bind_front(&Cluster::is_live, &cluster_);
  for (const TimelineId timeline : std::exchange(changed_timelines_, {})) {
    degraded_timelines_.erase(timeline);
    timelines_without_quorum_.erase(timeline);
    const catalog::TenantPtr tenant = find_active_tenant(timeline);
    if (!tenant) continue;
    queue_.add_tenant(tenant, inventory);
    for (const Group& group : list_groups(tenant)) {
      if (!std::ranges::all_of(group.get_node_ids(), is_live)) degraded_timelines_.insert(timeline);
    }
    if (!consensus::has_quorum(tenant->keepers(), is_live)) timelines_without_quorum_.insert(timeline);
  }
}

void Repairer::start_repairs(Inventory& inventory) {
  for (const auto& [name, job] : running_repairs_) {
    const Group current{find_active_tenant(TimelineId(job.group.tenant->timeline())), job.group.kind,
                        job.group.shard_index};
    const bool is_unstored = job.move && current.tenant &&
                             current.shard_index < current.tenant->shards_size() &&
                             !current.is_changing_keepers() && current.get_node_ids() == job.move->old_nodes;
    if (is_unstored) count_move(current, *job.move, inventory);
  }
  for (const TimePoint deadline = Clock::now() + kPlanningSlice;
       queue_.has_ready_group() && Clock::now() < deadline;) {
    const std::optional<RepairQueue::Job> job = queue_.plan_next_group(inventory);
    if (!job) continue;
    const std::string name = get_job_name(job->group, job->move && job->move->is_failover);
    if (!can_start_job(name, JobClass::kRepair)) {
      // The end of the other job, or of its retry delay, queues the group again.
      queue_.finish_job(*job);
      continue;
    }
    if (job->move) count_move(job->group, *job->move, inventory);
    running_repairs_.emplace(name, *job);
    blocked_until_[name] = TimePoint::max();
    ++running_counts_[JobClass::kRepair];
    spawn(cluster_.node.executor, run_repair(name));
  }
}

Task<> Repairer::run_repair(std::string name) {
  const RepairQueue::Job job = running_repairs_.at(name);
  co_await run_job(name, JobClass::kRepair, run_move(job.group, job.move));
  running_repairs_.erase(name);
  queue_.finish_job(job);
  queue_changed_.notify_all();
}

void Repairer::report_change(TimelineId timeline) {
  changed_timelines_.insert(timeline);
  queue_changed_.notify_all();
}

void Repairer::start_balancing(const std::vector<catalog::TenantPtr>& tenants, Inventory& inventory) {
  // A tenant finishes its moves before others begin theirs, so that its nodes stay in one cell.
  for (const TimelineId timeline : std::exchange(moving_timelines_, {})) {
    const catalog::TenantPtr tenant = cluster_.node.catalog->find_tenant(timeline);
    if (tenant && tenant->state() == proto::TenantRecord::ACTIVE) start_balancing_moves(tenant, inventory);
  }
  for (size_t count = 0; count < std::min(tenants.size(), kBalancedTenantsPerRound); ++count) {
    if (is_balancing_limit_reached()) return;
    start_balancing_moves(tenants[next_balancing_index_++ % tenants.size()], inventory);
  }
}

void Repairer::start_balancing_moves(const catalog::TenantPtr& tenant, Inventory& inventory) {
  const TimelineId timeline(tenant->timeline());
  if (moving_timelines_.contains(timeline)) return;
  // The inventory counts this record, which includes the moves started so far.
  catalog::TenantPtr planned_tenant = tenant;
  for (const Group& group : list_groups(tenant)) {
    if (group.is_changing_keepers() || !can_start_job(get_job_name(group, false), JobClass::kBalancing))
      continue;
    const Group planned_group{planned_tenant, group.kind, group.shard_index};
    const std::optional<Move> move = plan_balancing(planned_group, inventory, options_);
    if (!move) continue;
    moving_timelines_.insert(timeline);
    count_move(planned_group, *move, inventory);
    start_job(get_job_name(group, false), JobClass::kBalancing, run_move(group, move));
    if (group.kind != GroupKind::kPageServers || is_balancing_limit_reached()) return;
    planned_tenant =
        std::make_shared<const proto::TenantRecord>(preview_move(planned_group, *move, inventory));
  }
}

bool Repairer::is_balancing_limit_reached() {
  return running_counts_[JobClass::kBalancing] >= (options_.max_concurrent_moves + 1) / 2;
}

Task<Status> Repairer::run_move(Group group, std::optional<Move> move) {
  const Status status = co_await complete_move(group, std::move(move));
  spawn(cluster_.node.executor, report_change_after(TimelineId(group.tenant->timeline()),
                                                    status.ok() ? 0s : kRetryDelay + kRoundInterval));
  co_return status;
}

Task<> Repairer::report_change_after(TimelineId timeline, Duration delay) {
  co_await sleep_for(delay);
  report_change(timeline);
}

Task<Status> Repairer::complete_move(Group group, std::optional<Move> move) {
  if (move) CO_RETURN_IF_ERROR(co_await execute_move(&cluster_, group, *move));
  if (group.kind == GroupKind::kKeepers) {
    CO_RETURN_IF_ERROR(co_await finish_keeper_change(&cluster_, group.tenant, options_.failover_timeout));
  }
  // The next plan must start from the result of this move. A refresh would make etcd count every key.
  for (const TimePoint deadline = Clock::now() + kWatchTimeout; Clock::now() < deadline;
       co_await sleep_for(kPlanningDelay)) {
    const catalog::TenantPtr current = find_active_tenant(TimelineId(group.tenant->timeline()));
    if (!current || has_completed_move(group, current)) co_return OkStatus();
  }
  co_return co_await cluster_.refresh_catalog();
}

bool Repairer::can_start_job(const std::string& name, JobClass job_class) const {
  const auto delay = blocked_until_.find(name);
  if ((delay != blocked_until_.end() && delay->second > Clock::now()) || running_repairs_.contains(name))
    return false;
  const auto running_count = running_counts_.find(job_class);
  const size_t max_count =
      job_class == JobClass::kBalancing ? options_.max_concurrent_moves : kMaxCleanupCount;
  return job_class == JobClass::kRepair || running_count == running_counts_.end() ||
         running_count->second < max_count;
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
