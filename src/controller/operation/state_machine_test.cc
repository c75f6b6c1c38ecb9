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

}  // namespace
}  // namespace baton::controller
