#include "controller/operation/state_machine.h"

#include <gtest/gtest.h>

#include "controller/tenant/retention.h"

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

  Observations observations{.time_us = kDestructionDelay.count(),
                            .clocks = {.earliest_us = kDestructionDelay.count()}};
  records.operation = derive_operation(tenant, observations.time_us).value();
  Action action = get_next_action(records, observations);
  for (; std::holds_alternative<Effect>(action); action = get_next_action(records, observations))
    ASSERT_TRUE(observations.results.emplace(std::get<Effect>(action), OkStatus()).second);

  const proto::TenantRecord& result = std::get<Transition>(action).tenant.value();
  EXPECT_EQ(result.retention_seconds(), 60);
  EXPECT_FALSE(derive_operation(result, observations.time_us).has_value());
}

TEST(StateMachineTest, DeletionStoresTheSettingsOnce) {
  constexpr size_t kValueBytes = 300'000;
  Records records;
  records.operation.mutable_deletion()->set_purges_history(true);
  records.operation.mutable_actor()->set_is_admin(true);
  proto::TenantRecord& tenant = records.tenant.emplace();
  tenant.set_state(proto::TenantRecord::ACTIVE);
  (*tenant.mutable_settings())["app.key"] = std::string(kValueBytes, 'x');
  *tenant.mutable_previous_settings() = tenant.settings();

  const Transition transition = std::get<Transition>(get_next_action(records, {}));
  EXPECT_TRUE(transition.operation.is_committed());
  EXPECT_LT(transition.operation.ByteSizeLong() + transition.deletions.at(0).ByteSizeLong(), 2 * kValueBytes);
}

TEST(RetentionTest, MinimumRetentionEndsWithTheTenant) {
  proto::TenantRecord former;
  former.set_timeline(1);
  former.set_state(proto::TenantRecord::DELETING);
  former.set_retention_seconds(5);
  former.mutable_history_end()->set_time_us(1);
  proto::TenantRecord last = former;
  last.set_timeline(2);
  last.add_former_timelines(1);
  former.set_min_retention_seconds(3600);

  EXPECT_TRUE(assess_retention({make_deletion(former)}, {}, 1min / 1us).at(0).is_retained);
  EXPECT_FALSE(assess_retention({make_deletion(former)}, {}, 2h / 1us).at(0).is_retained);
  EXPECT_FALSE(
      assess_retention({make_deletion(former), make_deletion(last)}, {}, 1min / 1us).at(0).is_retained);
}

TEST(StateMachineTest, CancellationSaysWhetherTheChangeIsStored) {
  Records records;
  records.operation.mutable_update();
  records.operation.set_abort_reason("it was ended");
  EXPECT_EQ(std::get<Transition>(get_next_action(records, {})).operation.error_message(), "it was ended");
  records.operation.set_is_committed(true);
  records.operation.set_step(proto::Operation::COMMITTED);
  EXPECT_EQ(std::get<Transition>(get_next_action(records, {})).operation.error_message(),
            "the change is stored, but it was ended");
}

}  // namespace
}  // namespace baton::controller
