#include "controller/operation/state_machine.h"

#include <gtest/gtest.h>

namespace baton::controller {
namespace {

TEST(StateMachineTest, DeletionChecksTheLogOfAPendingSuccessorBeforeItDiscardsThat) {
  Records records;
  records.operation.mutable_deletion();
  proto::TenantRecord& tenant = records.tenant.emplace();
  tenant.set_state(proto::TenantRecord::ACTIVE);
  tenant.set_retention_seconds(60);
  tenant.mutable_pending_successor()->set_timeline(2);

  EXPECT_EQ(std::get<Effect>(get_next_action(records, {})), Effect::kCheckLogIsUnused);
}

TEST(StateMachineTest, PendingRetentionAppliesExactlyAtTheEndOfItsDelay) {
  Records records;
  proto::TenantRecord& tenant = records.tenant.emplace();
  tenant.set_state(proto::TenantRecord::ACTIVE);
  tenant.set_retention_seconds(600);
  tenant.set_pending_retention_seconds(60);
  tenant.set_pending_retention_at_us(kDestructionDelay.count());
  EXPECT_FALSE(derive_operation(tenant, kDestructionDelay.count() - 1).has_value());

  Observations observations{.time_us = kDestructionDelay.count()};
  records.operation = derive_operation(tenant, observations.time_us).value();
  Action action = get_next_action(records, observations);
  for (; std::holds_alternative<Effect>(action); action = get_next_action(records, observations))
    ASSERT_TRUE(observations.results.emplace(std::get<Effect>(action), OkStatus()).second);

  const proto::TenantRecord& result = std::get<Transition>(action).tenant.value();
  EXPECT_EQ(result.retention_seconds(), 60);
  EXPECT_FALSE(derive_operation(result, observations.time_us).has_value());
}

}  // namespace
}  // namespace baton::controller
