#include "controller/repair/repair_queue.h"

namespace baton::controller {
namespace {

/// Bounds the load on etcd, for the failovers and for the copying jobs of each kind of group.
constexpr size_t kMaxFleetJobCount = 128;
constexpr std::string_view kFleetLimitPrefix = "/fleet/";

std::vector<std::string> list_limit_names(const Group& group, const std::optional<Move>& move) {
  if (move && move->is_failover) {
    // The failovers of one tenant's shards compete for its record.
    return {fmt::format("{}failover", kFleetLimitPrefix), fmt::format("/{}", group.tenant->timeline())};
  }
  // The remaining nodes count too, because they are the sources of the copy.
  NodeIds names = move ? move->new_nodes : list_ids(group.tenant->keeper_change().target());
  names.push_back(fmt::format("{}{}", kFleetLimitPrefix, static_cast<int>(group.kind)));
  return names;
}

}  // namespace

void RepairQueue::add_tenant(const catalog::TenantPtr& tenant, const Inventory& inventory) {
  const TenantTraffic& traffic = inventory.get_traffic(*tenant);
  const bool is_active = !traffic.primary_agent_id.empty() || traffic.transactions_per_second > 0;
  for (const Group& group : list_groups(tenant)) {
    Entry entry{is_active ? Urgency::kActiveTenant : Urgency::kSuspendedTenant,
                count_tolerated_failures(group, inventory),
                {TimelineId(tenant->timeline()), group.kind, group.shard_index}};
    if (!queued_groups_.insert(entry.key).second) continue;
    const bool has_lost_owner = group.kind == GroupKind::kPageServers &&
                                !inventory.get_node(group.get_node_ids().front()).health.is_live;
    if (has_lost_owner || group.kind == GroupKind::kReplicaAgents || entry.tolerated_failure_count < 0) {
      entry.urgency = Urgency::kFailover;
    } else if (group.is_changing_keepers()) {
      entry.urgency = Urgency::kBegunChange;
    }
    ready_entries_.emplace(entry, "");
  }
}

void RepairQueue::clear_groups() {
  queued_groups_.clear();
  ready_entries_.clear();
  std::erase_if(limits_, [](const auto& limit) { return limit.second.running_count == 0; });
  for (auto& [name, limit] : limits_) limit.waiting_entries.clear();
}

std::optional<RepairQueue::Job> RepairQueue::plan_next_group(const Inventory& inventory) {
  const auto entry = ready_entries_.extract(ready_entries_.begin());
  std::optional<Job> job = make_job(entry.key().key, inventory);
  const std::vector<std::string> names = job ? job->limit_names : std::vector<std::string>();
  const auto reached_name =
      std::ranges::find_if(names, std::bind_front(&RepairQueue::is_limit_reached, this));
  if (reached_name != names.end()) {
    limits_[*reached_name].waiting_entries.insert(entry.key());
    job.reset();
  } else {
    queued_groups_.erase(entry.key().key);
    for (const std::string& name : names) ++limits_[name].running_count;
  }
  // The group may no longer need the limit that it has waited for.
  if (!entry.mapped().empty()) release_waiting_group(entry.mapped());
  return job;
}

void RepairQueue::finish_job(const Job& job) {
  for (const std::string& name : job.limit_names) {
    --limits_[name].running_count;
    release_waiting_group(name);
  }
}

std::optional<RepairQueue::Job> RepairQueue::make_job(const GroupKey& key, const Inventory& inventory) const {
  const auto& [timeline, kind, shard_index] = key;
  const Group group{find_tenant_(timeline), kind, shard_index};
  if (!group.tenant || shard_index >= group.tenant->shards_size()) return std::nullopt;
  const std::optional<Move> move =
      group.is_changing_keepers() ? std::nullopt : plan_repair(group, inventory, options_);
  if (!move && !group.is_changing_keepers()) return std::nullopt;
  return Job{group, move, list_limit_names(group, move)};
}

bool RepairQueue::is_limit_reached(const std::string& name) {
  return limits_[name].running_count >=
         (name.starts_with(kFleetLimitPrefix) ? kMaxFleetJobCount : options_.max_concurrent_moves);
}

void RepairQueue::release_waiting_group(const std::string& name) {
  absl::btree_set<Entry>& entries = limits_[name].waiting_entries;
  if (!entries.empty() && !is_limit_reached(name))
    ready_entries_.emplace(entries.extract(entries.begin()).value(), name);
}

}  // namespace baton::controller
