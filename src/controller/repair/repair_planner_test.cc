#include "controller/repair/repair_planner.h"

#include <cmath>
#include <random>
#include <set>

#include "common/testing.h"
#include "controller/placement/placement.h"
#include "controller/repair/repair_queue.h"

namespace baton::controller {
namespace {

using testing::ElementsAre;

constexpr NodeHealth kDead{.is_live = false, .duration = 1h};
constexpr NodeHealth kRecentlyDown{.is_live = false, .duration = 10s};

class PlanningTest : public testing::Test {
 protected:
  /// Adds nodes ROLE-N, in three zones by rotation. With shares_hosts_, nodes with equal N share a host.
  void add_nodes(const std::string& role, int count, uint64_t capacity_bytes = 0) {
    for (int added_count = 0; added_count < count; ++added_count) {
      const int index = node_counts_[role]++;
      auto record = std::make_shared<proto::NodeRecord>();
      record->set_role(role);
      record->set_capacity_bytes(capacity_bytes);
      record->mutable_node()->set_id(fmt::format("{}-{}", role, index + 1));
      record->mutable_node()->set_zone(std::to_string(index % 3));
      record->mutable_node()->set_address(fmt::format("{}{}:1", shares_hosts_ ? "host" : role, index));
      health_[record->node().id()] = {.duration = 1h};
      records_[record->node().id()] = record;
    }
  }

  void add_nodes_of_each_role(int count) {
    for (const char* role : {kKeeper, kPageServer, kAgent}) add_nodes(role, count);
  }

  Inventory make_inventory() {
    std::vector<catalog::NodePtr> nodes;
    nodes.reserve(records_.size());
    for (const auto& [id, record] : records_) nodes.push_back(record);
    Inventory inventory(nodes, [&](const std::string& id) { return health_.at(id); }, traffic_);
    for (const auto& tenant : tenants_) inventory.count_assignments(*tenant);
    return inventory;
  }

  void create_tenants(int count, uint32_t shard_count = 1) {
    Inventory inventory = make_inventory();
    for (int index = 0; index < count; ++index) {
      const auto tenant = tenants_.emplace_back(std::make_shared<proto::TenantRecord>());
      tenant->set_timeline(tenants_.size() * 0x9e3779b97f4a7c15);
      ASSERT_OK(place_tenant(inventory, shard_count, *tenant));
    }
  }

  bool apply_next_move(const std::shared_ptr<proto::TenantRecord>& tenant, decltype(plan_repair)* plan_move,
                       Inventory& inventory) {
    for (const Group& group : list_groups(tenant)) {
      const std::optional<Move> move = plan_move(group, inventory, options_);
      if (!move) continue;
      inventory.count_assignments(*tenant, -1);
      *tenant = preview_move(group, *move, inventory);
      if (move->is_swap) (*traffic_)[TimelineId(tenant->timeline())].primary_agent_id = tenant->agents(0);
      inventory.count_assignments(*tenant);
      return true;
    }
    return false;
  }

  /// Applies moves until none is planned, and returns their number.
  int run_planner(decltype(plan_repair)* plan_move) {
    Inventory inventory = make_inventory();
    int move_count = 0;
    for (int previous_count = -1; previous_count < move_count && move_count < 100'000;) {
      previous_count = move_count;
      for (const auto& tenant : tenants_) {
        while (apply_next_move(tenant, plan_move, inventory)) ++move_count;
      }
    }
    return move_count;
  }

  void expect_distinct_zones() {
    const Inventory inventory = make_inventory();
    for (const auto& tenant : tenants_) {
      for (const Group& group : list_groups(tenant)) {
        for (const std::string& id : group.get_node_ids()) {
          ASSERT_EQ(inventory.count_in_zone(group.get_node_ids(), records_.at(id)->node().zone()), 1) << id;
        }
      }
    }
  }

  std::optional<Move> plan_first_tenant(GroupKind kind) {
    return plan_repair({tenants_.front(), kind}, make_inventory(), {});
  }
  int64_t get_load(const std::string& node_id) { return make_inventory().get_node(node_id).load; }

  /// Returns the greatest load of a node of `role`, divided by the mean.
  double get_imbalance(const std::string& role) {
    const Inventory inventory = make_inventory();
    int64_t max_load = 0;
    int64_t total_load = 0;
    for (const auto& [id, record] : records_) {
      if (record->role() != role) continue;
      max_load = std::max(max_load, inventory.get_node(id).load);
      total_load += inventory.get_node(id).load;
    }
    return static_cast<double>(max_load * node_counts_[role]) / static_cast<double>(total_load);
  }

  /// Returns how many different sets of hosts the tenants have, counting only nodes of `role` if it is given.
  size_t count_host_sets(const std::string& role = "") {
    const Inventory inventory = make_inventory();
    std::set<std::set<size_t>> host_sets;
    for (const auto& tenant : tenants_) {
      std::set<size_t> hosts;
      visit_assignments(*tenant, [&](const std::string& id, bool) {
        if (role.empty() || inventory.get_node(id).role == role)
          hosts.insert(inventory.get_node(id).host_index);
      });
      host_sets.insert(hosts);
    }
    return host_sets.size();
  }

  /// The tenant of rank r gets 1/r of the first one's rates, on its best candidate.
  void set_zipf_traffic(double wal_bytes_per_second, double transactions_per_second) {
    for (size_t index = 0; index < tenants_.size(); ++index) {
      const auto rank = static_cast<double>(index + 1);
      (*traffic_)[TimelineId(tenants_[index]->timeline())] = {
          wal_bytes_per_second / rank, transactions_per_second / rank, tenants_[index]->agents(0)};
    }
  }

  bool shares_hosts_ = true;
  RepairOptions options_;
  std::shared_ptr<TrafficMap> traffic_ = std::make_shared<TrafficMap>();
  std::map<std::string, int> node_counts_;
  std::map<std::string, std::shared_ptr<proto::NodeRecord>> records_;
  std::map<std::string, NodeHealth> health_;
  std::vector<std::shared_ptr<proto::TenantRecord>> tenants_;
};

TEST_F(PlanningTest, PlacementSpansZonesAndFollowsCapacity) {
  add_nodes_of_each_role(6);
  for (const auto& [id, record] : records_) record->set_capacity_bytes(id.back() <= '3' ? 300 : 100);

  create_tenants(400);

  expect_distinct_zones();
  EXPECT_NEAR(get_load("keeper-1"), 300, 10);
  EXPECT_NEAR(get_load("keeper-4"), 100, 10);
  EXPECT_NEAR(get_load("pageserver-2"), 200, 10);
}

TEST_F(PlanningTest, PlacementUsesDeadKeeperOnlyWithoutSpare) {
  add_nodes_of_each_role(3);
  health_["keeper-1"] = kRecentlyDown;
  create_tenants(1);
  add_nodes(kKeeper, 1);
  create_tenants(1);

  EXPECT_THAT(list_ids(tenants_[0]->keepers().members()), ElementsAre("keeper-1", "keeper-2", "keeper-3"));
  EXPECT_THAT(list_ids(tenants_[1]->keepers().members()), ElementsAre("keeper-2", "keeper-3", "keeper-4"));
}

TEST_F(PlanningTest, ShardsOfOneTenantSpreadOverPageServers) {
  add_nodes_of_each_role(6);
  create_tenants(1, 3);

  for (int index = 1; index <= 6; ++index) EXPECT_EQ(get_load(fmt::format("pageserver-{}", index)), 1);
}

TEST_F(PlanningTest, KeeperIsReplacedOnlyAfterDeadTimeoutWithSpareAndQuorum) {
  add_nodes_of_each_role(3);
  create_tenants(1);
  health_["keeper-1"] = kDead;
  EXPECT_FALSE(plan_first_tenant(GroupKind::kKeepers));

  add_nodes(kKeeper, 1);
  EXPECT_THAT(plan_first_tenant(GroupKind::kKeepers)->new_nodes,
              ElementsAre("keeper-2", "keeper-3", "keeper-4"));

  health_["keeper-2"] = kRecentlyDown;
  EXPECT_FALSE(plan_first_tenant(GroupKind::kKeepers));
  health_["keeper-1"] = {};
  EXPECT_FALSE(plan_first_tenant(GroupKind::kKeepers));
}

TEST_F(PlanningTest, FollowerBecomesOwnerBeforeDeadTimeout) {
  add_nodes_of_each_role(2);
  create_tenants(1);
  health_["pageserver-1"] = kRecentlyDown;

  const Move move = plan_first_tenant(GroupKind::kPageServers).value();

  EXPECT_THAT(move.new_nodes, ElementsAre("pageserver-2", "pageserver-1"));
  EXPECT_TRUE(move.is_failover);
}

TEST_F(PlanningTest, GroupWithoutLiveNodeGetsSpareBeforeDeadTimeout) {
  add_nodes_of_each_role(2);
  create_tenants(1);
  add_nodes(kPageServer, 1);
  health_["pageserver-1"] = health_["pageserver-2"] = kRecentlyDown;

  EXPECT_THAT(plan_first_tenant(GroupKind::kPageServers)->new_nodes,
              ElementsAre("pageserver-3", "pageserver-1"));
}

TEST_F(PlanningTest, DrainWithoutSpareShrinksPageServersButNotKeepers) {
  add_nodes_of_each_role(2);
  create_tenants(1);
  records_["keeper-1"]->set_is_draining(true);
  records_["pageserver-1"]->set_is_draining(true);

  EXPECT_FALSE(plan_first_tenant(GroupKind::kKeepers));
  EXPECT_THAT(plan_first_tenant(GroupKind::kPageServers)->new_nodes, ElementsAre("pageserver-2"));
}

TEST_F(PlanningTest, DrainingAgentIsACandidateWhileNoOtherIsLive) {
  add_nodes_of_each_role(2);
  create_tenants(1);
  records_["agent-1"]->set_is_draining(true);
  EXPECT_EQ(run_planner(plan_repair), 1);

  health_["agent-2"] = kRecentlyDown;
  EXPECT_EQ(run_planner(plan_repair), 1);
  EXPECT_THAT(tenants_.front()->agents(), ElementsAre("agent-1", "agent-2"));

  health_["agent-2"] = {.duration = 1h};
  EXPECT_EQ(run_planner(plan_repair), 1);
  EXPECT_THAT(tenants_.front()->agents(), ElementsAre("agent-2"));
}

TEST_F(PlanningTest, AddedNodesTakeLoadWithFewMoves) {
  add_nodes_of_each_role(3);
  create_tenants(300);
  EXPECT_EQ(run_planner(plan_balancing), 0);
  add_nodes_of_each_role(3);

  const int move_count = run_planner(plan_balancing);

  expect_distinct_zones();
  for (const auto& [id, record] : records_)
    EXPECT_NEAR(get_load(id), record->role() == kPageServer ? 100 : 150, 20) << id;
  // Half of the 2,400 assignments have to move, and some ranks.
  EXPECT_LT(move_count, 1500);
}

TEST_F(PlanningTest, KeepersOfOneZoneMoveOnceThreeZonesAreLive) {
  add_nodes_of_each_role(9);
  for (const int number : {2, 3, 5, 6, 8, 9}) health_[fmt::format("keeper-{}", number)] = kDead;
  create_tenants(10);

  health_["keeper-2"] = {.duration = 1h};
  EXPECT_EQ(run_planner(plan_repair), 0);
  health_["keeper-3"] = {.duration = 1h};
  EXPECT_EQ(run_planner(plan_repair), 20);
  expect_distinct_zones();
}

TEST_F(PlanningTest, ZoneSpreadIsRestoredAfterZoneReturns) {
  add_nodes_of_each_role(6);
  create_tenants(100);
  const auto live_health = health_;
  for (const auto& [id, record] : records_) {
    if (record->node().zone() == "0") health_[id] = kDead;
  }

  run_planner(plan_repair);
  for (const auto& [id, health] : health_) EXPECT_EQ(get_load(id) > 0, health.is_live) << id;

  health_ = live_health;
  run_planner(plan_repair);
  for (const auto& tenant : tenants_) {
    std::set<std::string> zones;
    for (const auto& keeper : tenant->keepers().members()) zones.insert(keeper.zone());
    ASSERT_EQ(zones.size(), 3);
  }
  run_planner(plan_balancing);
  expect_distinct_zones();
}

TEST_F(PlanningTest, TenantsOfSharedHostsFormCellsOfThreeHosts) {
  add_nodes_of_each_role(99);
  create_tenants(400);

  EXPECT_EQ(count_host_sets(), 33);
  EXPECT_LT(get_imbalance(kKeeper), 1.1);
  run_planner(plan_balancing);
  EXPECT_EQ(count_host_sets(), 33);
}

TEST_F(PlanningTest, DedicatedKeepersFormFewQuorums) {
  shares_hosts_ = false;
  add_nodes(kKeeper, 9);
  add_nodes(kAgent, 24);
  add_nodes(kPageServer, 51);
  create_tenants(3000);

  EXPECT_EQ(count_host_sets(kKeeper), 3);
  for (const char* role : {kKeeper, kPageServer, kAgent}) EXPECT_LT(get_imbalance(role), 1.25) << role;
}

TEST_F(PlanningTest, AddedHostsFormACell) {
  add_nodes_of_each_role(30);
  create_tenants(1000);
  add_nodes_of_each_role(3);

  run_planner(plan_balancing);

  EXPECT_GT(get_load("keeper-33"), 70);
  EXPECT_LT(count_host_sets(kKeeper), 25);
}

TEST_F(PlanningTest, DeadHostsRepairsSpreadOverItsZone) {
  add_nodes_of_each_role(30);
  create_tenants(1000);
  health_["keeper-1"] = kDead;

  run_planner(plan_repair);

  expect_distinct_zones();
  EXPECT_LT(get_imbalance(kKeeper), 1.35);
}

TEST_F(PlanningTest, BalancingEvensOutZipfDistributedSizes) {
  constexpr uint64_t kDiskBytes = 1000 * kGiB;
  add_nodes(kKeeper, 3);
  add_nodes(kAgent, 3);
  add_nodes(kPageServer, 12, kDiskBytes);
  create_tenants(600);
  for (size_t index = 0; index < tenants_.size(); ++index)
    tenants_[index]->set_size_bytes(650 * kGiB / (index + 1));
  const auto get_max_stored_bytes = [&] {
    std::map<std::string, uint64_t> stored_bytes;
    for (const auto& tenant : tenants_) {
      for (const std::string& id : tenant->shards(0).pageservers()) stored_bytes[id] += tenant->size_bytes();
    }
    return std::ranges::max_element(stored_bytes, {}, [](const auto& entry) { return entry.second; })->second;
  };
  ASSERT_GT(get_max_stored_bytes(), kDiskBytes);

  EXPECT_LT(run_planner(plan_balancing), 600);

  expect_distinct_zones();
  EXPECT_LT(get_max_stored_bytes(), kDiskBytes);
}

TEST_F(PlanningTest, BalancingEvensOutZipfDistributedWalRates) {
  add_nodes_of_each_role(18);
  create_tenants(300);
  set_zipf_traffic(80 * kMiB, 0);
  ASSERT_GT(get_imbalance(kKeeper), 1.5);

  run_planner(plan_balancing);

  EXPECT_LT(get_imbalance(kKeeper), 1.25);
  EXPECT_LT(get_imbalance(kPageServer), 1.5);
}

TEST_F(PlanningTest, FluctuatingLightTrafficMovesNothing) {
  add_nodes_of_each_role(30);
  create_tenants(120);
  run_planner(plan_balancing);
  for (const auto& tenant : tenants_) {
    const double speed =
        1 + 0.05 * static_cast<double>(make_inventory().get_node(tenant->agents(0)).host_index % 11);
    (*traffic_)[TimelineId(tenant->timeline())] = {speed * 200 * kKiB, speed * 300, tenant->agents(0)};
  }

  EXPECT_EQ(run_planner(plan_balancing), 0);
}

TEST_F(PlanningTest, NewTenantsAvoidTheNodesOfABusyTenant) {
  add_nodes_of_each_role(6);
  create_tenants(1);
  set_zipf_traffic(40 * kMiB, 75'000);
  const int64_t keeper_load = get_load(tenants_[0]->keepers().members(0).id());
  const int64_t agent_load = get_load(tenants_[0]->agents(0));

  create_tenants(100);

  EXPECT_EQ(get_load(tenants_[0]->keepers().members(0).id()), keeper_load);
  EXPECT_EQ(get_load(tenants_[0]->agents(0)), agent_load);
}

TEST_F(PlanningTest, BusyPrimariesMoveToAddedAgentsOnlyIfEnabled) {
  add_nodes_of_each_role(3);
  create_tenants(30);
  set_zipf_traffic(0, 75'000);
  add_nodes(kAgent, 3);

  options_.balances_primaries = false;
  run_planner(plan_balancing);
  for (const auto& tenant : tenants_)
    EXPECT_THAT(tenant->agents(),
                testing::Contains(traffic_->at(TimelineId(tenant->timeline())).primary_agent_id));
  EXPECT_GT(get_imbalance(kAgent), 2);

  options_.balances_primaries = true;
  run_planner(plan_balancing);
  EXPECT_LT(get_load(traffic_->at(TimelineId(tenants_[0]->timeline())).primary_agent_id), 3010);
}

TEST_F(PlanningTest, ForgedRatesWeighAtMostOneNode) {
  add_nodes_of_each_role(3);
  create_tenants(1);
  set_zipf_traffic(INFINITY, NAN);

  EXPECT_EQ(get_load("keeper-1"), 4001);
  EXPECT_EQ(get_load(tenants_[0]->agents(0)), 1);
}

TEST_F(PlanningTest, MovesAReplicaOnceThePrimaryHasStayedOnItsAgent) {
  add_nodes_of_each_role(3);
  create_tenants(1);
  proto::TenantRecord& tenant = *tenants_.front();
  ASSERT_OK(place_replicas(make_inventory(), 1, tenant));
  TenantTraffic& traffic = (*traffic_)[TimelineId(tenant.timeline())];
  traffic.primary_agent_id = tenant.replica_agents(0);
  run_planner(plan_balancing);
  EXPECT_EQ(tenant.replica_agents(0), traffic.primary_agent_id);

  traffic.primary_duration = options_.balance_delay;
  run_planner(plan_balancing);
  EXPECT_NE(tenant.replica_agents(0), traffic.primary_agent_id);
}

TEST_F(PlanningTest, ReplacesAnUnsuitableCandidateOnlyWithASuitableAgent) {
  add_nodes_of_each_role(3);
  create_tenants(1);
  add_nodes(kAgent, 1);
  (*traffic_)[TimelineId(tenants_[0]->timeline())].unsuitable_agent_ids = {"agent-1", "agent-4"};
  EXPECT_EQ(run_planner(plan_repair), 0);
  add_nodes(kAgent, 1);
  EXPECT_EQ(run_planner(plan_repair), 1);
  run_planner(plan_balancing);
  EXPECT_THAT(tenants_[0]->agents(), testing::UnorderedElementsAre("agent-2", "agent-3", "agent-5"));
}

TEST_F(PlanningTest, UpgradeAgentBecomesACandidateAlthoughItIsUnsuitable) {
  add_nodes_of_each_role(3);
  create_tenants(1);
  add_nodes(kAgent, 1);
  (*traffic_)[TimelineId(tenants_[0]->timeline())].unsuitable_agent_ids = {"agent-4"};
  (*tenants_[0]->mutable_settings())["baton.upgrade_agent"] = "agent-4";
  EXPECT_EQ(run_planner(plan_repair), 1);
  EXPECT_EQ(tenants_[0]->agents(0), "agent-4");
}

class RepairQueueTest : public PlanningTest {
 protected:
  /// Starts every permitted job, finishes a random one, and repeats that. Returns the jobs in their order of
  /// start.
  std::vector<RepairQueue::Job> run_queue(uint32_t seed) {
    std::map<TimelineId, std::shared_ptr<proto::TenantRecord>> tenants;
    RepairQueue queue(options_, [&](TimelineId timeline) { return tenants.at(timeline); });
    Inventory inventory = make_inventory();
    for (const auto& tenant : tenants_) {
      tenants.emplace(tenant->timeline(), tenant);
      queue.add_tenant(tenant, inventory);
    }
    std::minstd_rand random(seed);
    std::vector<RepairQueue::Job> started_jobs;
    std::vector<RepairQueue::Job> running_jobs;
    std::map<std::string, size_t> copy_counts;
    while (queue.has_ready_group() || !running_jobs.empty()) {
      if (!queue.has_ready_group()) {
        std::swap(running_jobs[random() % running_jobs.size()], running_jobs.back());
        const RepairQueue::Job job = std::move(running_jobs.back());
        running_jobs.pop_back();
        for (const std::string& node_id : job.move->new_nodes)
          copy_counts[node_id] -= job.move->is_failover ? 0 : 1;
        *tenants.at(TimelineId(job.group.tenant->timeline())) = preview_move(job.group, *job.move, inventory);
        queue.finish_job(job);
        queue.add_tenant(job.group.tenant, inventory);
        continue;
      }
      const std::optional<RepairQueue::Job> job = queue.plan_next_group(inventory);
      ++plan_count_;
      if (!job) continue;
      if (std::ranges::any_of(running_jobs, [&](const auto& other) {
            return other.group.tenant == job->group.tenant && other.group.kind == job->group.kind;
          })) {
        queue.finish_job(*job);
        continue;
      }
      for (const std::string& node_id : job->move->new_nodes)
        EXPECT_LE(copy_counts[node_id] += job->move->is_failover ? 0 : 1, options_.max_concurrent_moves);
      inventory.count_assignments(*job->group.tenant, -1);
      inventory.count_assignments(preview_move(job->group, *job->move, inventory));
      started_jobs.push_back(*job);
      running_jobs.push_back(*job);
      max_running_count_ = std::max(max_running_count_, running_jobs.size());
    }
    EXPECT_EQ(queue.count_waiting_groups(), 0);
    return started_jobs;
  }

  size_t plan_count_ = 0;
  size_t max_running_count_ = 0;
};

TEST_F(RepairQueueTest, RandomFailuresAreRepairedCompletelyWithinTheLimits) {
  add_nodes_of_each_role(9);
  create_tenants(100);
  for (uint32_t seed = 1; seed <= 30; ++seed) {
    std::mt19937 random(seed);
    options_.max_concurrent_moves = 1 + seed % 4;
    for (auto& [node_id, health] : health_)
      health = random() % 6 == 0 ? kDead
                                 : NodeHealth{.duration = 1h, .slow_duration = random() % 6 == 0 ? 1h : 0h};
    run_queue(seed);
    ASSERT_EQ(run_planner(plan_repair), 0) << "seed=" << seed;
  }
}

TEST_F(RepairQueueTest, FailoversPrecedeActiveTenantsAndThosePrecedeSuspendedOnes) {
  add_nodes_of_each_role(3);
  create_tenants(60);
  add_nodes_of_each_role(1);
  (*traffic_)[TimelineId(tenants_[30]->timeline())].transactions_per_second = 1;
  health_["keeper-1"] = kDead;
  health_["pageserver-1"] = kRecentlyDown;

  const std::vector<RepairQueue::Job> jobs = run_queue(1);

  const auto is_failover = [](const RepairQueue::Job& job) { return job.move->is_failover; };
  ASSERT_TRUE(is_failover(jobs.front()) && std::ranges::is_partitioned(jobs, is_failover));
  EXPECT_EQ(std::ranges::partition_point(jobs, is_failover)->group.tenant, tenants_[30]);
}

TEST_F(RepairQueueTest, ZoneLossOnThreeHundredMachinesNeedsFewPlansPerMove) {
  shares_hosts_ = true;
  add_nodes_of_each_role(300);
  create_tenants(3'000);
  for (const auto& [node_id, record] : records_) {
    if (record->node().zone() == "0") health_[node_id] = kDead;
  }

  const size_t move_count = run_queue(1).size();

  EXPECT_GT(move_count, 7'500);
  EXPECT_LT(plan_count_, 8 * move_count);
  EXPECT_GT(max_running_count_, 256);
}

}  // namespace
}  // namespace baton::controller
