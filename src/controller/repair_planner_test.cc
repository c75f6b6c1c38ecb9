#include "controller/repair_planner.h"

#include "common/testing.h"
#include "controller/placement.h"

namespace baton::controller {
namespace {

using testing::ElementsAre;

constexpr NodeHealth kDead{.is_live = false, .duration = 1h};
constexpr NodeHealth kRecentlyDown{.is_live = false, .duration = 10s};

class PlanningTest : public testing::Test {
 protected:
  /// Adds nodes ROLE-N, in three zones by rotation.
  void add_nodes(const std::string& role, int count, uint64_t capacity_bytes = 0) {
    for (int added_count = 0; added_count < count; ++added_count) {
      const int index = node_counts_[role]++;
      auto record = std::make_shared<proto::NodeRecord>();
      record->set_role(role);
      record->set_capacity_bytes(capacity_bytes);
      record->mutable_node()->set_id(fmt::format("{}-{}", role, index + 1));
      record->mutable_node()->set_zone(std::to_string(index % 3));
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
    Inventory inventory(nodes, [&](const std::string& id) { return health_.at(id); });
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

  void apply_move(proto::TenantRecord& tenant, GroupKind kind, const NodeIds& node_ids) {
    if (kind == GroupKind::kAgents) tenant.mutable_agents()->Assign(node_ids.begin(), node_ids.end());
    if (kind == GroupKind::kPageServers)
      tenant.mutable_shards(0)->mutable_pageservers()->Assign(node_ids.begin(), node_ids.end());
    if (kind != GroupKind::kKeepers) return;
    tenant.mutable_keepers()->clear_members();
    for (const std::string& id : node_ids) *tenant.mutable_keepers()->add_members() = records_.at(id)->node();
  }

  /// Applies moves until none is planned, and returns their number.
  int run_planner(decltype(plan_repair)* plan_move) {
    Inventory inventory = make_inventory();
    int move_count = 0;
    for (int previous_count = -1; previous_count < move_count && move_count < 100'000;) {
      previous_count = move_count;
      for (const auto& tenant : tenants_) {
        for (const Group& group : list_groups(tenant)) {
          const std::optional<Move> move = plan_move(group, inventory, {});
          if (!move) continue;
          inventory.count_assignments(*tenant, -1);
          apply_move(*tenant, group.kind, move->new_nodes);
          inventory.count_assignments(*tenant);
          ++move_count;
        }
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
  int count_assignments(const std::string& node_id) {
    return make_inventory().get_node(node_id).assignment_count;
  }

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
  EXPECT_NEAR(count_assignments("keeper-1"), 300, 1);
  EXPECT_NEAR(count_assignments("keeper-4"), 100, 1);
  EXPECT_NEAR(count_assignments("pageserver-2"), 200, 2);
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

  for (int index = 1; index <= 6; ++index)
    EXPECT_EQ(count_assignments(fmt::format("pageserver-{}", index)), 1);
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

TEST_F(PlanningTest, AddedNodesTakeLoadWithFewMoves) {
  add_nodes_of_each_role(3);
  create_tenants(300);
  EXPECT_EQ(run_planner(plan_balancing), 0);
  add_nodes_of_each_role(3);

  const int move_count = run_planner(plan_balancing);

  expect_distinct_zones();
  for (const auto& [id, record] : records_)
    EXPECT_NEAR(count_assignments(id), record->role() == kPageServer ? 100 : 150, 15) << id;
  // Half of the 2,400 assignments have to move, and some ranks.
  EXPECT_LT(move_count, 1500);
}

TEST_F(PlanningTest, ZoneSpreadIsRestoredAfterZoneReturns) {
  add_nodes_of_each_role(6);
  create_tenants(100);
  const auto live_health = health_;
  for (const auto& [id, record] : records_) {
    if (record->node().zone() == "0") health_[id] = kDead;
  }

  run_planner(plan_repair);
  for (const auto& [id, health] : health_) EXPECT_EQ(count_assignments(id) > 0, health.is_live) << id;

  health_ = live_health;
  run_planner(plan_balancing);
  expect_distinct_zones();
}

}  // namespace
}  // namespace baton::controller
